package scenario

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// putCompressibleRecords writes keyCount records of valueBytes, of which only randomBytes do not compress.
func (s *recordSet) putCompressibleRecords(keyCount, randomBytes int) {
	s.applyToRange(0, keyCount, 1, func(key []byte) *bulkmoverpb.Mutation {
		value := slices.Concat(s.newRandomValue(randomBytes), bytes.Repeat([]byte{1}, valueBytes-randomBytes))
		return &bulkmoverpb.Mutation{Key: key, Value: value}
	})
}

func (c *testCluster) waitForEqualDigests(id uint64, name string) {
	c.t.Helper()
	digest := c.getPartition(name).Digest
	c.waitForProgress(id, "digest "+digest, func(progress *bulkmoverpb.MoveProgress) bool {
		return progress.DestinationDigest == digest
	})
}

// A slow machine only lengthens each transfer, and the test requires a minimum duration.
func TestMaxRateHoldsForChunksAndChanges(t *testing.T) {
	const maxRate, keyCount = 1 << 20, 3 << 10
	c := startCluster(t, "--log-retention", "64MiB")
	records := c.newRecordSet("moving", sourceGroup)
	options := &bulkmoverpb.MoveOptions{MaxRate: maxRate, Paused: true, HoldCutover: true}
	records.putCompressibleRecords(keyCount, valueBytes/4)
	id := c.startMove(records.partition, destinationGroup, options)
	requireLimitedTransfer := func(description string) {
		const minDuration = keyCount * valueBytes * time.Second / maxRate * 9 / 10
		startedAt := time.Now()
		c.runCommand("move resume %d", id)
		c.waitForEqualDigests(id, records.partition)
		if duration := time.Since(startedAt); duration < minDuration {
			t.Errorf("%s took %v; expected at least %v", description, duration, minDuration)
		}
		c.runCommand("move pause %d", id)
		c.waitForState(id, statePaused)
	}
	requireLimitedTransfer("the chunks")
	records.putCompressibleRecords(keyCount, valueBytes/4)
	requireLimitedTransfer("a staged change batch")
	records.putCompressibleRecords(keyCount, 8)
	requireLimitedTransfer("an inline change batch")
	c.finishMove(id)
	records.checkRecords(destinationGroup)
}

// The partition is one file, so each limit must reach a download in progress.
func TestChangedMaxRateAppliesToDownloadsInProgress(t *testing.T) {
	const recordBytes, initialRate, loweredRate = 4 << 20, 100_000, 1000
	c := startCluster(t, "--log-retention", "64MiB")
	records := c.newRecordSet("moving", sourceGroup)
	records.putRecord("large", string(records.newRandomValue(recordBytes)))
	id := c.startMove(records.partition, destinationGroup, &bulkmoverpb.MoveOptions{MaxRate: initialRate})
	c.waitForCopiedBytes(id, 1)

	c.runCommand("move set-rate %d %d", id, loweredRate)
	c.waitForProgress(id, fmt.Sprintf("a rate near %d", loweredRate), func(progress *bulkmoverpb.MoveProgress) bool {
		return progress.Rate > 0 && progress.Rate < 2*loweredRate && progress.CopiedBytes < recordBytes/2
	})
	// The rest would take over half an hour at the lowered rate.
	c.runCommand("move set-rate %d 100MB/s", id)
	c.waitForCompletion(id)
	records.checkRecords(destinationGroup)
}

func TestTableCountDoesNotDependOnTheRate(t *testing.T) {
	const chunkCount, largeChunkBytes, durationSeconds = 4, 2 << 20, 8
	c := startCluster(t, "--chunk-size", fmt.Sprint(largeChunkBytes), "--log-retention", "64MiB")
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, chunkCount*largeChunkBytes/valueBytes, 1)
	options := &bulkmoverpb.MoveOptions{MaxRate: chunkCount * largeChunkBytes / durationSeconds}
	id := c.startMove(records.partition, destinationGroup, options)
	c.waitForCompletion(id)

	// A table of the store's state alone is smaller than any chunk.
	const maxStateTableBytes = 16 << 10
	tables := slices.DeleteFunc(c.listFiles(c.getLeader(destinationGroup), "stores/*/*.sst"), func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() <= maxStateTableBytes
	})
	if len(tables) == 0 || len(tables) > chunkCount+2 {
		t.Errorf("the destination has %d tables of records; expected about %d", len(tables), chunkCount)
	}
	records.checkRecords(destinationGroup)
}

func TestReverseMoveReportsTheProgressOfItsChanges(t *testing.T) {
	const keyCount, changedKeyCount, maxRate = 16 << 10, 4 << 10, 200_000
	c := startCluster(t, "--chunk-size", "4MiB", "--log-retention", "64MiB")
	records := c.newRecordSet("moving", sourceGroup)
	records.putRandomRecords(0, keyCount, 1)
	id := c.completeKeptMove(records.partition)
	// The changes that a cancelled reverse move has sent are not part of the next one.
	records.putRandomRecords(0, changedKeyCount, 1)
	c.cancelReverseMove(id)
	records.putRandomRecords(0, changedKeyCount, 1)

	const changedBytes = changedKeyCount * valueBytes
	c.requireReverseEstimate(id, false, changedBytes, changedBytes*11/10)
	reverse := c.startReverseMove(id, &bulkmoverpb.MoveOptions{MaxRate: maxRate, HoldCutover: true}, false)
	progress := c.waitForProgress(reverse.Id, "a time left", func(progress *bulkmoverpb.MoveProgress) bool {
		if progress.State == stateReady {
			t.Fatalf("the move is ready before it has reported a time left: %v", progress)
		}
		return progress.EstimateTimeLeftMs() > 0 && progress.CopiedBytes > changedBytes/4
	})
	minTimeLeftMs := (progress.TotalBytes - progress.CopiedBytes) * 1000 / maxRate * 8 / 10
	if !progress.SendsOnlyChanges || progress.TotalBytes < changedBytes || progress.TotalBytes > changedBytes*11/10 ||
		progress.EstimateTimeLeftMs() < minTimeLeftMs {
		t.Errorf("the progress is {%v}; expected about %d bytes of changes, and at least %d ms left",
			progress, changedBytes, minTimeLeftMs)
	}

	// A new mover continues the count.
	c.runCommand("move set-rate %d 0", reverse.Id)
	c.waitForEqualDigests(reverse.Id, records.partition)
	c.runCommand("leader transfer %d --to %d", destinationGroup, c.getFollower(destinationGroup))
	records.putRandomRecords(0, changedKeyCount, 1)
	c.waitForEqualDigests(reverse.Id, records.partition)
	c.waitForProgress(reverse.Id, "both rounds of changes", func(progress *bulkmoverpb.MoveProgress) bool {
		return progress.CopiedBytes == progress.TotalBytes && progress.CopiedBytes/changedBytes == 2
	})
	c.finishMove(reverse.Id)
	records.checkRecords(sourceGroup)
}
