package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
)

func TestMultiGetAndWriteIDsOfASplitPartitionPassAnUpgrade(t *testing.T) {
	previousBinary := getReleaseBinary(t, previousrelease.Fourth)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	id := c.newWriteID("m/")
	firstVersion, err := c.putWithID(id, "x/2")
	c.requireNoError(err)

	// The owners of both ranges, then of one, and then of neither return no change token.
	services := []bulkmoverpb.KVClient{bulkmoverpb.NewKVClient(c.newClient())}
	for _, group := range []uint64{controlGroup, sourceGroup, destinationGroup} {
		c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(group)...)
		services = append(services, c.newPlainKVClient(listInitialMembers(group)[0]))
		c.checkMultiGetOrder(services, 20)
		for _, service := range services {
			c.waitUntil(func() error {
				_, err := service.MultiGet(c.newContext(), newMultiGetRequest("a/1 x/1"))
				return err
			})
		}
	}

	c.waitUntil(func() error { return c.tryCommand("cluster finalize-upgrade") })
	if version, err := c.putWithID(id, "x/2"); err != nil || version != firstVersion {
		t.Fatalf("the repeated write returned version %d and %v; expected version %d", version, err, firstVersion)
	}
	c.requireOneApplication(c.newWriteID(""), "after-finalization")
}
