package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	gigabyte = 1e9
	// maxStagingBytes is the applied files that a node keeps, those that it kept before a restart, and
	// a window.
	maxStagingBytes = 2*maxAppliedBytes + windowChunks*transfer.ChunkBytes
)

func getChunkCount(byteCount uint64) int { return int(byteCount/chunkRecordBytes) + 1 }

func startLongTest(t *testing.T) {
	if testing.Short() {
		t.Skip("-short: the test simulates about an hour on one goroutine")
	}
	t.Parallel()
}

func checkFlatResources(t *testing.T, s *simulation, maxLogLength int) {
	t.Helper()
	t.Logf("%s of simulated time; at most %d log entries and %d MiB of staged files on a node",
		s.now.Round(time.Second), s.peakLogLength, s.peakStagingBytes>>20)
	if s.peakLogLength > maxLogLength || s.peakStagingBytes > maxStagingBytes {
		t.Errorf("a node held %d log entries and %d staged bytes; the limits are %d and %d",
			s.peakLogLength, s.peakStagingBytes, maxLogLength, maxStagingBytes)
	}
}

// The source's leader, and with it the mover, is killed after each tenth of the partition.
func TestTwoTerabyteMove(t *testing.T) {
	startLongTest(t)
	const sizeBytes, killCount = 2000 * gigabyte, 9
	chunkCount := getChunkCount(sizeBytes)
	s := runScenario(t, newConfig(1, chunkCount), 100*time.Millisecond, func(s *simulation) {
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
		for tenth := range uint64(killCount) {
			s.waitForCopiedBytes(move, (tenth+1)*sizeBytes/10)
			leader := move.source.getLeader()
			leader.crashProcess(false)
			s.schedule(2*time.Second, leader.startProcess)
		}
		s.waitForCommit(move, time.Hour)
		s.waitForCopiedBytes(move, sizeBytes)
	})
	repeatedCount, gap := s.counts["chunk exported"]-chunkCount, s.models[0].longestWriteGap
	t.Logf("%d chunks, %d exported again; the longest write gap is %s", chunkCount, repeatedCount, gap)
	if s.counts["crash"] != killCount || repeatedCount > killCount*windowChunks || gap >= maxWriteGap {
		t.Errorf("%d crashes, expected %d, each with at most %d repeated chunks and a write gap under %s",
			s.counts["crash"], killCount, windowChunks, maxWriteGap)
	}
	checkFlatResources(t, s, 2*s.logRetention)
}

// A destination follower is down from 50 GB to 550 GB of a 600 GB move, while the other partition of
// its group is written. It returns with the move still running.
func TestFollowerMisses500Gigabytes(t *testing.T) {
	t.Parallel()
	const sizeBytes, missedBytes = 600 * gigabyte, 500 * gigabyte
	interruptions := map[string][]func(follower *node){
		"uninterrupted": nil,
		"interrupted": {
			func(follower *node) { follower.crashProcess(true) },
			func(follower *node) { follower.group.getLeader().crashProcess(false) },
			func(follower *node) { follower.listPeers()[0].pauseProcess() },
			func(follower *node) { follower.crashProcess(false) },
			func(follower *node) {
				follower.schedule(time.Minute, follower.cutLinks([]*node{follower}, follower.nodes, true))
			},
		},
	}
	for _, name := range listKeys(interruptions) {
		t.Run(name, func(t *testing.T) {
			startLongTest(t)
			config := newConfig(1, getChunkCount(sizeBytes))
			config.partitions = append(config.partitions,
				partitionShape{keyCount: 2000, largeRecordBytes: 10 << 20, smallRecordBytes: 1000})
			config.changeIndexLimit = 100_000
			var follower *node
			var heldBytes, earlierBytes uint64
			s := runScenario(t, config, 100*time.Millisecond, func(s *simulation) {
				move := s.startFirstMove(&bulkmoverpb.MoveOptions{})
				getCopiedBytes := func() uint64 { return follower.stores[move.spec.Id].state.Summary.LogicalBytes }
				s.waitForCopiedBytes(move, 50*gigabyte)
				follower = move.destination.listFollowers()[0]
				follower.crashProcess(true)
				heldBytes, earlierBytes = getCopiedBytes(), follower.receivedBytes
				s.waitForCopiedBytes(move, heldBytes+missedBytes)
				if leader := move.destination.getLeader(); leader.snapshot.index <= follower.getLastIndex() {
					s.failf("the log starts after index %d, which %v holds", leader.snapshot.index, follower)
				}
				follower.startProcess()
				for count, interrupt := range interruptions[name] {
					s.pollUntil("the repair has advanced", time.Hour,
						func() bool { return getCopiedBytes() > heldBytes+uint64(count+1)*80*gigabyte })
					if follower.copies[move.spec.Id].repair == nil {
						s.failf("%v is not repairing at interruption %d", follower, count)
					}
					interrupt(follower)
					s.runFor(10 * time.Second)
					for _, n := range s.nodes {
						n.startProcess()
						n.resumeProcess()
					}
				}
				// The cutover does not wait for the repair.
				s.pollUntil("the move and the repair have ended", 2*time.Hour,
					func() bool { return move.hasEnded && follower.isCurrent(follower) })
				s.waitForCommit(move, 0)
				s.requireEvents("snapshot installed", "incremental repair", "repair finished")
			})
			ratio := float64(follower.receivedBytes-earlierBytes) / float64(sizeBytes-heldBytes)
			t.Logf("the follower received %.4f times the %d bytes that it lacked", ratio, sizeBytes-heldBytes)
			// The excess is also held to a tenth of the 500 GB alone, without what moved afterwards.
			if excessBytes := (ratio - 1) * float64(sizeBytes-heldBytes); excessBytes > missedBytes/10 ||
				s.counts["repair from an empty store"] > 0 {
				t.Errorf("%.0f bytes in excess and %d repairs from an empty store",
					excessBytes, s.counts["repair from an empty store"])
			}
			checkFlatResources(t, s, 2*s.logRetention)
		})
	}
}
