package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

func TestFollowerForwardsCallsWhileNoClientReachesTheLeader(t *testing.T) {
	c := startCluster(t, "--election-timeout", "2s")
	records := c.newRecordSet("relayed", sourceGroup)
	records.putRecord("before", "value")
	leader := c.getLeader(sourceGroup)
	c.setFaults(faultinject.Faults{BlockClients: true}, leader)
	records.putRandomRecords(0, 100, 1)
	records.checkScan()
	// This client has never been connected to the leader.
	endpoints := []string{c.getNode(listInitialMembers(controlGroup)[0]).Address}
	fresh, err := client.New(endpoints)
	c.requireNoError(err)
	defer fresh.Close()
	if swapped, err := fresh.CompareAndSwap(
		c.newContext(),
		records.partition,
		[]byte("before"),
		[]byte("value"),
		[]byte("value"),
	); !swapped {
		t.Fatalf("the swap failed with error %v", err)
	}
	if c.getFaultStatus(leader).StalledTransferCount == 0 {
		t.Error("the blocked leader stalled no call")
	}
	c.setFaults(faultinject.Faults{}, leader)
	// Without its followers, only a direct call can succeed.
	c.setFaults(faultinject.Faults{BlockClients: true}, listPeers(leader)...)
	records.putRecord("after", "value")
	records.checkScan()
}

// The test logs the write gaps and sets no limit on them, because they depend on the machine.
func TestSerialWriterSeesNoErrorWhileLeadersPause(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("paused", sourceGroup)
	var gaps []time.Duration
	for range 9 {
		records.putRecord("key", "before")
		leader := c.getLeader(sourceGroup)
		c.applyToNodes(c.PauseNode, leader)
		pausedAt := time.Now()
		c.requireNoError(c.client.Put(c.newContext(), records.partition, []byte("key"), []byte("stalled")))
		gaps = append(gaps, time.Since(pausedAt).Round(time.Millisecond))
		records.putRecord("key", "latest")
		// The former leader now receives the first attempt of the stalled write.
		c.applyToNodes(c.ResumeNode, leader)
		c.waitUntilCurrent(sourceGroup)
		records.checkScan()
	}
	slices.Sort(gaps)
	t.Logf("the write gaps are %v", gaps)
}
