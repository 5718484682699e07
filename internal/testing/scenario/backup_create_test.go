package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
)

const pairCount = 8

// pairWriters each write a rising number to two keys in one batch. The keys are in the first and the last chunk.
type pairWriters struct {
	acknowledged [pairCount]atomic.Int64
	stop         func()
}

func formatPairKeys(pair int) [][]byte {
	return [][]byte{fmt.Appendf(nil, "a/%d", pair), fmt.Appendf(nil, "z/%d", pair)}
}

func (c *testCluster) startPairWriters(name string) *pairWriters {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	writers := &pairWriters{stop: func() { cancel(); running.Wait() }}
	c.t.Cleanup(writers.stop)
	for pair := range pairCount {
		running.Go(func() {
			for number, keys := int64(1), formatPairKeys(pair); ctx.Err() == nil; number++ {
				value := strconv.AppendInt(nil, number, 10)
				if c.client.Batch(ctx, name, []*bulkmoverpb.Mutation{{Key: keys[0], Value: value}, {Key: keys[1], Value: value}}) == nil {
					writers.acknowledged[pair].Store(number)
				}
			}
		})
	}
	c.waitUntil(func() error { return checkCondition(writers.acknowledged[0].Load() > 0, "no pair is written") })
	return writers
}

// checkBackup requires that a backup of name restores with each pair whole, and at least as new as at its start.
func (w *pairWriters) checkBackup(target *backupTarget, name, restoredName string) *backup.CreateResult {
	c := target.cluster
	c.t.Helper()
	var minNumbers [pairCount]int64
	for pair := range pairCount {
		minNumbers[pair] = w.acknowledged[pair].Load()
	}
	result := target.createBackup(name)
	c.requireNoError(target.tryRestore(result.Manifest, restoredName, destinationGroup))
	for pair, minNumber := range minNumbers {
		values, err := c.client.MultiGet(c.newContext(), restoredName, formatPairKeys(pair))
		c.requireNoError(err)
		if number, _ := strconv.ParseInt(string(values[0].Value), 10, 64); number < minNumber || string(values[0].Value) != string(values[1].Value) {
			c.t.Fatalf("pair %d of %q is %q and %q; expected one number of at least %d", pair, restoredName, values[0].Value, values[1].Value, minNumber)
		}
	}
	return result
}

func TestBackupHasOneVersionAcrossLeaderKillAndMove(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("pairs", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	writers, leader := c.startPairWriters(records.partition), c.getLeader(sourceGroup)
	target.runAtFile(5, func() { c.applyToNodes(c.KillNode, leader) })
	writers.checkBackup(target, records.partition, "after-kill")
	c.applyToNodes(c.StartNode, leader)
	if result := writers.checkBackup(target, records.partition, "incremental"); !result.IsIncremental {
		t.Fatalf("the backup after a leader change is not incremental: %s", target.notices)
	}

	// The source keeps its copy, which still exports.
	target = c.newBackupTarget()
	target.runAtFile(5, func() {
		c.waitForCompletion(c.startMove(records.partition, destinationGroup, &bulkmoverpb.MoveOptions{KeepSourceMs: 600_000}))
	})
	writers.checkBackup(target, records.partition, "after-move")
	target.requireNotice("it has moved")
}

func TestIncrementalBackupsFollowChangesMovesAndRecreation(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	first, firstRecords := target.createBackup("p"), &recordSet{values: maps.Clone(records.values)}
	records.putRandomRecords(0, smallKeyCount, 200)
	records.deleteRecords(1, smallKeyCount, 200)
	records.putRecord("past the last chunk", "")
	second := target.createBackup("p")
	if !second.IsIncremental || second.WrittenBytes > first.WrittenBytes/20 || target.notices != "" {
		t.Fatalf("the second backup wrote %d bytes and the first %d: %s", second.WrittenBytes, first.WrittenBytes, target.notices)
	}
	if version, expected := repository.GetSummary(second.Manifest).Version, c.getPartition("p").Version; version != expected {
		t.Fatalf("the backup has version %d; expected %d", version, expected)
	}
	target.checkRestore(second.Manifest, "second", sourceGroup, records)
	target.checkRestore(first.Manifest, "first", destinationGroup, firstRecords)

	// A reverse move returns to the store of the earlier backups.
	id := c.startMove("p", destinationGroup, &bulkmoverpb.MoveOptions{KeepSourceMs: 600_000})
	c.waitForCompletion(id)
	records.deleteRecords(2, smallKeyCount, 3)
	c.runCommand("move reverse %d", id)
	target.checkRestore(target.createBackup("p").Manifest, "moved", sourceGroup, records)
	target.requireNotice("it has moved")

	c.runCommand("partition drop p --yes")
	records = c.newRecordSet("p", sourceGroup)
	target.checkRestore(target.createBackup("p").Manifest, "recreated", sourceGroup, records)
	target.requireNotice("created again")
}

func TestBackupCopiesInFullOnceChangesAreTrimmed(t *testing.T) {
	c := startCluster(t, "--change-index-size", "256KiB")
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	target.createBackup("p")
	records.deleteRecords(0, smallKeyCount, 2)
	records.deleteRecords(smallKeyCount, 20*smallKeyCount, 1)
	result := target.createBackup("p")
	if target.requireNotice("no longer listed"); result.IsIncremental {
		t.Fatal("the backup is incremental")
	}
	target.checkRestore(result.Manifest, "restored", destinationGroup, records)
}

func TestHoldKeepsMoreChangesThanRepairsNeed(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	target.createBackup("p")
	// These 8 MiB of keys are twice what the change index of a small store otherwise has.
	for batchIndex := range 16 {
		var mutations []*bulkmoverpb.Mutation
		for index := range 64 {
			mutations = append(mutations, &bulkmoverpb.Mutation{Key: fmt.Appendf(nil, "%8192d", 64*batchIndex+index), Delete: true})
		}
		records.applyMutations(mutations...)
	}
	if result := target.createBackup("p"); !result.IsIncremental {
		t.Fatalf("the backup is not incremental: %s", target.notices)
	}
}

func TestInterruptedBackupResumes(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	fullBytes := c.newBackupTarget().createBackup("p").WrittenBytes
	errFull := errors.New("the location is full")
	target.setFileHook(func(_ context.Context, accessCount int64) error {
		if accessCount > int64(fullBytes/chunkBytes*3/4) {
			return errFull
		}
		return nil
	})
	if _, err := target.tryBackup("p"); !errors.Is(err, errFull) {
		t.Fatalf("the backup returned %v; expected %v", err, errFull)
	}
	if entries, err := repository.ListBackups(c.newContext(), target, ""); err != nil || len(entries) > 0 {
		t.Fatalf("the location lists %v after a failed backup: %v", entries, err)
	}
	records.deleteRecords(0, smallKeyCount, 100)
	target.setFileHook(nil)
	result := target.createBackup("p")
	if result.WrittenBytes > fullBytes*3/4 {
		t.Fatalf("the resumed backup wrote %d of %d bytes", result.WrittenBytes, fullBytes)
	}
	target.checkRestore(result.Manifest, "restored", destinationGroup, records)
}

func TestBackupAndRestoreObeyRateLimit(t *testing.T) {
	c := startCluster(t)
	records, target := c.newRecordSet("p", sourceGroup), c.newBackupTarget()
	records.putRandomRecords(0, smallKeyCount, 1)
	const limitedDuration = 2 * time.Second
	maxRate, startedAt := c.getPartition("p").LogicalBytes/uint64(limitedDuration.Seconds()), time.Now()
	result, err := target.backups.Create(c.newContext(), "p", target, backup.CreateOptions{MaxBytesPerSecond: maxRate})
	c.requireNoError(err)
	createdAt := time.Now()
	_, err = target.backups.Restore(c.newContext(), target, result.Manifest,
		backup.RestoreOptions{Name: "restored", Group: destinationGroup, MaxBytesPerSecond: maxRate})
	c.requireNoError(err)
	if createDuration, restoreDuration := createdAt.Sub(startedAt), time.Since(createdAt); min(createDuration, restoreDuration) < limitedDuration*3/4 {
		t.Fatalf("the backup took %v and the restore %v; expected about %v for each", createDuration, restoreDuration, limitedDuration)
	}
}
