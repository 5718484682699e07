package scenario

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 2, "the number of seeds of TestSequenceOfRestoresMixesNoHistories")

// groupBackup is a copy of the source group's stopped nodes.
type groupBackup struct {
	directory  string
	values     map[string]string
	replicaIDs map[uint64]uint64
	// lineage has this backup's number, after those of the backups that it descends from.
	lineage []int
}

// restoreSequence is an operator who restores the source group again and again.
type restoreSequence struct {
	*testCluster
	random  *rand.Rand
	backups []groupBackup
	// current describes the running group, and has no directory.
	current groupBackup
}

func (s *restoreSequence) writeValues() {
	// Every other call writes enough to truncate the log.
	valueBytes := []int{0, logRetentionBytes / 4}[s.random.IntN(2)]
	for range 4 + s.random.IntN(12) {
		key, value := fmt.Sprint(s.random.IntN(20)), fmt.Sprint(s.random.Uint64())+strings.Repeat(" ", valueBytes)
		s.requireNoError(s.client.Put(s.newContext(), "resident", []byte(key), []byte(value)))
		s.current.values[key] = value
	}
}

func (s *restoreSequence) checkValuesOnEachLeader() {
	for _, id := range listInitialMembers(sourceGroup) {
		s.runCommand("leader transfer %d --to %d", sourceGroup, id)
		for index := range 20 {
			value, _, err := s.client.Get(s.newContext(), "resident", fmt.Append(nil, index))
			if expected := s.current.values[fmt.Sprint(index)]; err != nil || string(value) != expected {
				s.t.Fatalf("node %d returns %.20q and %v for key %d; expected %.20q", id, value, err, index, expected)
			}
		}
	}
}

func (s *restoreSequence) stopGroup() {
	nodes := listInitialMembers(sourceGroup)
	s.waitUntilCurrent(sourceGroup)
	s.waitUntilRecorded(nodes...)
	for _, id := range nodes {
		s.current.replicaIDs[id] = s.getReplicaStatus(id).ReplicaId
	}
	s.applyToNodes(s.KillNode, nodes...)
}

func (s *restoreSequence) takeBackup() {
	s.stopGroup()
	s.current.lineage = append(s.current.lineage, len(s.backups))
	backup := groupBackup{
		s.t.TempDir(), maps.Clone(s.current.values), maps.Clone(s.current.replicaIDs), slices.Clone(s.current.lineage),
	}
	s.backups = append(s.backups, backup)
	for _, id := range listInitialMembers(sourceGroup) {
		s.requireNoError(os.CopyFS(filepath.Join(backup.directory, fmt.Sprint(id)), os.DirFS(s.getNode(id).DataDirectory)))
		s.applyToNodes(s.StartNode, id)
	}
}

// restoreBackup restores two nodes. The third is restored too, runs with its own disk, or returns with it later.
func (s *restoreSequence) restoreBackup() {
	s.stopGroup()
	number, thirdID := s.random.IntN(len(s.backups)), listInitialMembers(sourceGroup)[s.random.IntN(3)]
	backup, restoredIDs := s.backups[number], listPeers(thirdID)
	thirdRole := []string{"restored", "running", "returning"}[s.random.IntN(3)]
	// The third node's log can go on only with a restored node that is still its member and has not diverged from it.
	if thirdRole == "running" && (!slices.Contains(s.current.lineage, number) ||
		!slices.ContainsFunc(restoredIDs, func(id uint64) bool { return backup.replicaIDs[id] == s.current.replicaIDs[id] })) {
		thirdRole = "returning"
	}
	if thirdRole == "restored" {
		restoredIDs = append(restoredIDs, thirdID)
	}
	s.t.Logf("restoring backup %d of %d; node %d is %s", number, len(s.backups), thirdID, thirdRole)
	if thirdRole == "running" {
		s.applyToNodes(s.StartNode, thirdID)
		s.getReplicaStatus(thirdID)
	} else {
		s.current.values, s.current.lineage = maps.Clone(backup.values), slices.Clone(backup.lineage)
	}
	for _, id := range restoredIDs {
		s.requireNoError(os.RemoveAll(s.getNode(id).DataDirectory))
		s.requireNoError(os.CopyFS(s.getNode(id).DataDirectory, os.DirFS(filepath.Join(backup.directory, fmt.Sprint(id)))))
		if s.random.IntN(2) == 0 {
			s.applyToNodes(s.rebootHost, id)
		}
	}
	s.applyToNodes(s.StartNode, restoredIDs...)
	s.waitUntilFenced("disk", restoredIDs...)
	s.runCommand("group accept-restore %d --yes", sourceGroup)
	s.writeValues()
	if thirdRole != "returning" {
		return
	}
	s.applyToNodes(s.StartNode, thirdID)
	var isDiverged bool
	s.waitUntil(func() error {
		if isDiverged = strings.Contains(s.getReplicaStatus(thirdID).Node.FenceReason, "diverged"); isDiverged {
			return nil
		}
		return s.checkReadiness(thirdID)
	})
	if isDiverged {
		s.applyToNodes(s.destroyNode, thirdID)
		s.applyToNodes(s.StartNode, thirdID)
	}
}

// discardQuarantinedCopies deletes the copies of the moved partitions that the restored disks had.
func (s *restoreSequence) discardQuarantinedCopies() {
	status, err := s.admin.AcceptRestore(s.newContext(), &bulkmoverpb.AcceptRestoreRequest{Group: sourceGroup})
	s.requireNoError(err)
	for _, name := range status.Inventory.GetQuarantinedPartitions() {
		s.runCommand("partition discard-copy %s --group %d --yes", name, sourceGroup)
	}
}

func TestSequenceOfRestoresMixesNoHistories(t *testing.T) {
	t.Parallel()
	for seed := range *restoreSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &restoreSequence{
				testCluster: startCluster(t), random: rand.New(rand.NewPCG(seed, 0)),
				current: groupBackup{values: map[string]string{}, replicaIDs: map[uint64]uint64{}},
			}
			s.newRecordSet("resident", sourceGroup)
			for round := range 3 {
				moved := s.newRecordSet(fmt.Sprint("moved-", round), sourceGroup)
				moved.putRecord("key", "old")
				s.writeValues()
				s.takeBackup()
				s.runMove(moved.partition, destinationGroup)
				moved.putRecord("key", "new")
				for range s.random.IntN(3) {
					id := listInitialMembers(sourceGroup)[s.random.IntN(3)]
					s.waitUntilCurrent(sourceGroup)
					s.applyToNodes(s.destroyNode, id)
					s.applyToNodes(s.StartNode, id)
				}
				s.writeValues()
				s.restoreBackup()
				s.checkReplicas("resident", sourceGroup)
				s.checkValuesOnEachLeader()
				moved.checkRecords(destinationGroup)
				s.discardQuarantinedCopies()
				s.waitForCleanUp(sourceGroup, 1)
			}
		})
	}
}
