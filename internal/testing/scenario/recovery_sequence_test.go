package scenario

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 2, "the number of seeds of TestRecoveriesUnderMovesMixNoHistories")

// sourceBackup is a copy of the disks of memberIDs.
type sourceBackup struct {
	directory  string
	memberIDs  []uint64
	values     map[string]string
	creationID uint64
}

// recoverySequence replaces the nodes of the source group, and restores or rebuilds it as docs/lost-quorum.md says.
type recoverySequence struct {
	*testCluster
	random   *rand.Rand
	resident *recordSet
	// memberIDs[0] is never replaced, because a restore needs one node that the control group knows.
	memberIDs []uint64
	backups   []sourceBackup
}

func (s *recoverySequence) writeRecords() {
	for range 8 {
		s.resident.putRecord(fmt.Sprint(s.random.IntN(20)), fmt.Sprint(s.random.Uint64()))
	}
}

func (s *recoverySequence) stopMembers() {
	s.waitUntilCurrent(sourceGroup)
	s.waitUntilRecorded(s.memberIDs...)
	s.applyToNodes(s.KillNode, s.memberIDs...)
}

func (s *recoverySequence) takeBackup() {
	backup := sourceBackup{
		s.t.TempDir(), slices.Clone(s.memberIDs), maps.Clone(s.resident.values), s.getPartition("resident").CreationId,
	}
	s.checkReplicas("resident", sourceGroup)
	s.stopMembers()
	for _, id := range s.memberIDs {
		s.requireNoError(os.CopyFS(filepath.Join(backup.directory, fmt.Sprint(id)), os.DirFS(s.getNode(id).DataDirectory)))
	}
	s.backups = append(s.backups, backup)
	s.applyToNodes(s.StartNode, s.memberIDs...)
	s.waitUntilCurrent(sourceGroup)
}

// restoreBackup returns the nodes that are down with disks of the abandoned history.
func (s *recoverySequence) restoreBackup(backup sourceBackup) (abandonedIDs []uint64) {
	restoredIDs := backup.memberIDs
	if s.random.IntN(2) == 0 && s.memberIDs[2] == restoredIDs[2] {
		restoredIDs = restoredIDs[:2]
	}
	abandonedIDs = slices.DeleteFunc(s.memberIDs, func(id uint64) bool { return slices.Contains(restoredIDs, id) })
	s.t.Logf("restoring nodes %v; nodes %v return later", restoredIDs, abandonedIDs)
	s.memberIDs, s.resident.values = slices.Clone(backup.memberIDs), maps.Clone(backup.values)
	for _, id := range restoredIDs {
		s.requireNoError(os.RemoveAll(s.getNode(id).DataDirectory))
		s.requireNoError(os.CopyFS(s.getNode(id).DataDirectory, os.DirFS(filepath.Join(backup.directory, fmt.Sprint(id)))))
	}
	s.applyToNodes(s.StartNode, restoredIDs...)
	s.waitUntilFenced("disk", restoredIDs[0])
	s.acceptSourceRestore()
	return abandonedIDs
}

// returnNodes starts nodes with abandoned disks. It then empties those that are members, and stops the others.
func (s *recoverySequence) returnNodes(ids []uint64) {
	for _, id := range ids {
		s.allowedExits.Store(id, true)
	}
	s.applyToNodes(s.StartNode, ids...)
	if len(ids) > 0 {
		s.writeRecords()
		s.requireSilence("resident", slices.DeleteFunc(slices.Clone(ids),
			func(id uint64) bool { return slices.Contains(s.memberIDs, id) })...)
		s.resident.checkScan()
	}
	for _, id := range ids {
		_ = s.KillNode(id) // A node that is no member can have exited.
		s.waitUntilExited(id)
		s.requireNoError(os.RemoveAll(s.getNode(id).DataDirectory))
		if slices.Contains(s.memberIDs, id) {
			s.applyToNodes(s.StartNode, id)
		}
	}
}

func (s *recoverySequence) runRound(round, rebuildRound int) {
	moved := s.loadPartition(fmt.Sprint("moved-", round), sourceGroup, partitionBytes/20)
	s.writeRecords()
	s.takeBackup()
	stopTraffic := s.startTraffic(moved)
	moveID := s.startReadyMove(moved.Partition, destinationGroup)
	// A rebuild needs nodes whose --peers list exactly the members, and only the initial nodes have that.
	if round > rebuildRound {
		for index := range 1 + s.random.IntN(2) {
			s.memberIDs[index+1] = s.replaceNode(sourceGroup, s.memberIDs[index+1])
		}
	}
	s.finishMove(moveID)
	s.writeRecords()
	creationID, openMoveID := s.getPartition("resident").CreationId, s.startReadyMove("resident", destinationGroup)

	s.stopMembers()
	var backup sourceBackup
	var abandonedIDs []uint64
	if round == rebuildRound {
		s.t.Logf("rebuilding nodes %v", s.memberIDs)
		s.applyToNodes(func(id uint64) error { return os.RemoveAll(s.getNode(id).DataDirectory) }, s.memberIDs...)
		s.applyToNodes(s.StartNode, s.memberIDs...)
		s.rebuildGroup(sourceGroup)
		s.waitUntilCurrent(sourceGroup)
	} else {
		backup = s.backups[s.random.IntN(len(s.backups))]
		abandonedIDs = s.restoreBackup(backup)
	}
	s.waitUntil(func() error {
		_, err := s.admin.CancelMove(s.newContext(), &bulkmoverpb.MoveRequest{Id: openMoveID})
		return checkCondition(client.HasEnded(s.getMove(openMoveID)), "the cancellation ended with %v", err)
	})
	if backup.creationID != creationID {
		_, err := s.admin.DropPartition(s.newContext(), &bulkmoverpb.PartitionRequest{Name: "resident"})
		s.requireNoError(err)
		s.resident = s.newRecordSet("resident", sourceGroup)
	}
	s.writeRecords()
	s.returnNodes(abandonedIDs)

	s.checkReplicas("resident", sourceGroup)
	s.resident.checkRecords(sourceGroup)
	if count := s.getGroupStatus(sourceGroup).PartitionCount; count != 1 {
		s.t.Fatalf("the source group owns %d partitions; expected only the resident one", count)
	}
	stopTraffic()
	s.checkPartition(moved, destinationGroup)
}

func TestRecoveriesUnderMovesMixNoHistories(t *testing.T) {
	t.Parallel()
	const roundCount = 3
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &recoverySequence{
				testCluster: startCluster(t), random: rand.New(rand.NewPCG(seed, 0)), memberIDs: listInitialMembers(sourceGroup),
			}
			s.resident = s.newRecordSet("resident", sourceGroup)
			rebuildRound := s.random.IntN(roundCount - 1)
			for round := range roundCount {
				s.runRound(round, rebuildRound)
			}
		})
	}
}
