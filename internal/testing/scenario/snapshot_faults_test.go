package scenario

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

// openCheckedSnapshot returns a function that scans a new snapshot, and ends the test unless that has the present
// records or returns an error.
func (s *recordSet) openCheckedSnapshot() (scanSnapshot func() error) {
	c, expected := s.cluster, maps.Clone(s.values)
	snapshot, err := c.client.OpenSnapshot(c.newContext(), s.partition)
	c.requireNoError(err)
	c.t.Cleanup(snapshot.Close)
	return func() error {
		c.t.Helper()
		actual := map[string]string{}
		for record, err := range snapshot.ScanAll(c.newContext(), &bulkmoverpb.ScanRequest{}) {
			if err != nil {
				return err
			}
			actual[string(record.Key)] = string(record.Value)
		}
		if !maps.Equal(actual, expected) {
			c.t.Fatalf("the snapshot has %d records, which differ from the %d at its opening", len(actual), len(expected))
		}
		return nil
	}
}

// changeRecords overwrites, deletes and adds records, in more bytes than the log retains.
func (s *recordSet) changeRecords(round int) {
	s.putRandomRecords(0, damageRecordCount+100*round, 1)
	s.putRandomRecords(0, damageRecordCount+100*round, 1)
	s.deleteRecords(round, damageRecordCount, 3)
}

func TestSnapshotOfAKeptCopySurvivesReverseMoves(t *testing.T) {
	c := startCluster(t, "--scrub-interval", "1s")
	records := c.newDamageRecordSet()
	scanSnapshot := records.openCheckedSnapshot()
	moveID := c.completeKeptMove(records.partition)
	records.changeRecords(1)
	c.cancelReverseMove(moveID)
	c.requireNoError(scanSnapshot())
	records.changeRecords(2)
	c.waitForCompletion(c.startReverseMove(moveID, nil, false).Id)
	records.changeRecords(3)
	c.requireNoError(scanSnapshot())
	records.checkRecords(sourceGroup)
}

func TestSnapshotOfAnIsolatedNodeEndsWithItsRepair(t *testing.T) {
	c := startCluster(t)
	records, holderID := c.newDamageRecordSet(), c.getLeader(sourceGroup)
	scanSnapshot := records.openCheckedSnapshot()
	c.setFaults(faultinject.Faults{BlockClients: true}, holderID)
	c.requireNoError(scanSnapshot())

	c.isolateNode(holderID, listPeers(holderID))
	records.changeRecords(1)
	records.changeRecords(2)
	c.waitForTruncation(listPeers(holderID))
	c.requireNoError(scanSnapshot())
	c.setFaults(faultinject.Faults{}, holderID)
	c.waitForLogText(holderID, "repair finished")
	if err := scanSnapshot(); !errors.Is(err, client.ErrSnapshotLost) || !strings.Contains(err.Error(), "repair") {
		t.Fatalf("a scan after the repair returned %v; expected ErrSnapshotLost", err)
	}
}

func TestSnapshotNeverReadsALaterPartitionOfItsName(t *testing.T) {
	c := startCluster(t)
	records := c.newDamageRecordSet()
	scanSnapshot := records.openCheckedSnapshot()
	c.runCommand("partition drop %s --yes", records.partition)
	c.newRecordSet(records.partition, sourceGroup).putRecord("key", "later")
	if err := scanSnapshot(); !errors.Is(err, client.ErrSnapshotLost) {
		t.Fatalf("a scan after the drop returned %v; expected ErrSnapshotLost", err)
	}
}
