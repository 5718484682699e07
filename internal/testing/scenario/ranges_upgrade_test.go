package scenario

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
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

func TestKnownIssueWriteIDAppliesInTwoRangesBeforeTheFinalization(t *testing.T) {
	previousBinary := getReleaseBinary(t, previousrelease.Fourth)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	c.switchBinary(c.TerminateNode, binaryPath, listInitialMembers(sourceGroup)...)
	id := c.newWriteID("")
	for _, key := range []string{"a/3", "x/3"} {
		_, err := c.putWithID(id, key)
		c.requireNoError(err)
	}
	_, isFound, err := c.client.Get(c.newContext(), "p", []byte("x/3"))
	c.requireNoError(err)
	knownissue.ExpectFailure(t, checkCondition(!isFound, "both attempts of one write ID have applied"))
}

func TestKnownIssueNodeOfTheFourthReleaseForwardsAMultiGetAsTwoReads(t *testing.T) {
	previousBinary := getReleaseBinary(t, previousrelease.Fourth)
	t.Parallel()
	c := startClusterWithBinary(t, previousBinary, t.TempDir())
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	service := c.newPlainKVClient(listInitialMembers(controlGroup)[0])
	// The reads continue until one is wrong.
	ctx, stop := context.WithTimeout(t.Context(), *stepTimeout)
	defer stop()
	var writer errgroup.Group
	c.requireNoError(c.writeOrderedKeys(0))
	writer.Go(func() (err error) {
		for counter := 1; ctx.Err() == nil && err == nil; counter++ {
			err = c.writeOrderedKeys(counter)
		}
		return err
	})
	var violation error
	for violation == nil && ctx.Err() == nil {
		violation = c.readOrderedKeys(service)
	}
	stop()
	c.requireNoError(writer.Wait())
	knownissue.ExpectFailure(t, violation)
}
