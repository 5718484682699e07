package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
)

// startBackedUpCluster returns a backup of the partition "p" in sourceGroup.
func startBackedUpCluster(t *testing.T) (*testCluster, *backupTarget, *recordSet, *repository.Manifest) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	return c, target, records, target.createBackup("p").Manifest
}

var errUnreadable = errors.New("the location is unreadable")

// interruptRestore runs a restore whose file accessCount cannot be read, while the others can.
func (b *backupTarget) interruptRestore(manifest *repository.Manifest, options backup.RestoreOptions, accessCount int64) {
	b.cluster.t.Helper()
	b.setFileHook(func(_ context.Context, count int64) error {
		if count == accessCount {
			return errUnreadable
		}
		return nil
	})
	defer b.setFileHook(nil)
	if _, err := b.backups.Restore(b.cluster.newContext(), b, manifest, options); !errors.Is(err, errUnreadable) {
		b.cluster.t.Fatalf("the restore returned %v; expected %v", err, errUnreadable)
	}
	b.cluster.requireAbsent(options.Name)
}

func TestFailedFileInterruptsRestoreWhichResumes(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	fileCount := int64(len(manifest.Ranges[0].Files))
	for _, accessCount := range []int64{1, fileCount / 2, fileCount} {
		name := fmt.Sprint("restored", accessCount)
		target.interruptRestore(manifest, backup.RestoreOptions{Name: name, Group: destinationGroup}, accessCount)
		target.checkRestore(manifest, name, destinationGroup, records)
	}
	if readCount := target.accessCount.Load(); readCount > fileCount/2 {
		t.Fatalf("the restore that failed at its last file read %d of %d files again", readCount, fileCount)
	}
	if err := target.tryRestore(manifest, "p", destinationGroup); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Fatalf("a restore over an existing partition returned %v", err)
	}
	records.checkRecords(sourceGroup)
	c.waitForCleanUp(destinationGroup, 3)
}

func TestRestoreWithoutAGroupChoosesOneOrResumes(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	// The source group has the only partition, so a new choice would be the other.
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "resumed", Group: sourceGroup}, 20)
	for _, name := range []string{"resumed", "chosen"} {
		restored, err := target.backups.Restore(c.newContext(), target, manifest, backup.RestoreOptions{Name: name})
		if err != nil || name == "resumed" && restored.Group != sourceGroup {
			t.Fatalf("the restore of %q returned {%v} and %v; expected that a resumed one stays in group %d", name, restored, err, sourceGroup)
		}
		(&recordSet{cluster: c, partition: name, values: records.values}).checkRecords(restored.Group)
	}
}

func TestUnfinishedRestoreLeavesNothing(t *testing.T) {
	c, target, _, manifest := startBackedUpCluster(t)
	for _, name := range []string{"dropped", "replaced"} {
		target.interruptRestore(manifest, backup.RestoreOptions{Name: name, Group: destinationGroup}, 20)
	}
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "expired", Group: destinationGroup, ResumeTimeout: backup.MinResumeTimeout}, 20)
	c.runCommand("partition drop dropped --yes")
	c.newRecordSet("replaced", sourceGroup).checkRecords(sourceGroup)

	// The manifest agrees with itself, but not with the records.
	altered := proto.CloneOf(manifest)
	altered.Ranges[0].Summary.DigestLow++
	altered.Ranges[0].Files[0].Summary.DigestLow++
	if err := target.tryRestore(altered, "altered", destinationGroup); !errors.Is(err, repository.ErrDamaged) || !strings.Contains(err.Error(), "digest") {
		t.Fatalf("the restore of a backup with another digest returned %v", err)
	}
	// A chunk has keys outside its range.
	altered = proto.CloneOf(manifest)
	files := altered.Ranges[0].Files
	files[3].File, files[4].File = files[4].File, files[3].File
	if err := target.tryRestore(altered, "altered", destinationGroup); !errors.Is(err, repository.ErrDamaged) {
		t.Fatalf("the restore of a backup with exchanged files returned %v", err)
	}
	c.requireAbsent("altered")
	c.waitForCleanUp(destinationGroup, 0)
}

func TestRestoreSurvivesLeaderKillsAndMovesOn(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	leaders := []uint64{c.getLeader(controlGroup), c.getLeader(destinationGroup)}
	target.runAtFile(12, func() { c.applyToNodes(c.KillNode, leaders...) })
	c.requireNoError(target.tryRestore(manifest, "restored", destinationGroup))
	c.applyToNodes(c.StartNode, leaders...)
	records.partition = "restored"
	records.deleteRecords(0, smallKeyCount, 7)
	c.waitUntilCurrent(destinationGroup)
	c.checkReplicas("restored", destinationGroup)
	c.runMove("restored", sourceGroup)
	records.checkRecords(sourceGroup)
}

func TestRestoredPartitionRefusesWritesOfItsPredecessor(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	service := bulkmoverpb.NewKVClient(c.client)
	position, err := service.GetWritePosition(c.newContext(), &bulkmoverpb.GetWritePositionRequest{Partition: "p"})
	c.requireNoError(err)
	fence, err := service.AdvanceFence(c.newContext(), &bulkmoverpb.AdvanceFenceRequest{Partition: "p"})
	c.requireNoError(err)
	c.runCommand("partition drop p --yes")
	restored := target.checkRestore(manifest, "p", sourceGroup, records)

	mutations := []*bulkmoverpb.Mutation{{Key: []byte("delayed")}}
	for _, delayed := range []*bulkmoverpb.BatchRequest{
		{Partition: "p", Mutations: mutations, Fence: fence.Fence},
		{Partition: "p", Mutations: mutations, WriteId: &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: make([]byte, bulkmoverpb.NonceBytes)}},
	} {
		if _, err := service.Batch(c.newContext(), delayed); err == nil {
			t.Fatalf("the restored partition accepted {%v}", delayed)
		}
	}
	restored.putRecord("new", "value")
	restored.checkRecords(sourceGroup)
	if version, expected := c.getPartition("p").Version, repository.GetSummary(manifest).Version+1; version != expected {
		t.Fatalf("the partition has version %d; expected %d", version, expected)
	}
}

func TestBackupServiceProposesOnlyChunksOfRestore(t *testing.T) {
	c := startCluster(t)
	records := c.newRecordSet("p", sourceGroup)
	records.putRecord("key", "value")
	id := c.startReadyMove("p", destinationGroup)
	leader := clustergrpc.NewBackupClient(c.getConnection(c.getLeader(destinationGroup)))
	for _, command := range []*clusterpb.Command{
		{Kind: &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: "p", Id: id + 1}}},
		{Kind: &clusterpb.Command_Ingest{Ingest: &clusterpb.Ingest{Partition: "p", MoveId: id}}},
	} {
		if _, err := leader.Propose(c.newContext(), command); bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_INVALID {
			t.Fatalf("the proposal of {%v} returned %v", command, err)
		}
	}
	c.finishMove(id)
	records.checkRecords(destinationGroup)
}

// A repeated load sorts again, and its chunks then have other boundaries and another total size.
func TestRestoreResumesFromOtherFilesWithTheSameRecords(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "restored", Group: destinationGroup}, int64(len(manifest.Ranges[0].Files)))
	other, err := target.backups.Create(c.newContext(), "p", target, backup.CreateOptions{IsFull: true, MaxChunkBytes: chunkBytes * 2 / 3})
	c.requireNoError(err)
	target.setFileHook(nil)
	target.checkRestore(other.Manifest, "restored", destinationGroup, records)
	if readCount, fileCount := target.accessCount.Load(), int64(len(other.Manifest.Ranges[0].Files)); readCount > fileCount/2 {
		t.Fatalf("the restore that had failed at its last file read %d of %d files", readCount, fileCount)
	}
}

func TestRestoreOfOtherRecordsReplacesAnInterruptedOne(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "restored", Group: destinationGroup}, 20)
	records.deleteRecords(0, smallKeyCount, 5)
	target.checkRestore(target.createBackup("p").Manifest, "restored", destinationGroup, records)
	c.waitForCleanUp(destinationGroup, 1)
}

// The default timeout would keep this copy for 10 minutes, and delete one with a longer timeout too early.
func TestResumeTimeoutOutlastsItsControlLeader(t *testing.T) {
	c, target, _, manifest := startBackedUpCluster(t)
	leader := c.getLeader(controlGroup)
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "expired", Group: destinationGroup, ResumeTimeout: backup.MinResumeTimeout}, 20)
	c.applyToNodes(c.KillNode, leader)
	c.waitForCleanUp(destinationGroup, 0)
}
