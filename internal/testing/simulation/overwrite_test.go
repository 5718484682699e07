package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	overwriteRecordBytes    = 256 << 10
	overwriteBytesPerSecond = 30e6
)

// startOverwrites writes uniformly drawn large records of the first partition until stop is called.
func (s *simulation) startOverwrites() (stop func()) {
	return s.startOverwritesAtInterval(getDuration(overwriteRecordBytes, overwriteBytesPerSecond))
}

func (s *simulation) startOverwritesAtInterval(meanInterval time.Duration) (stop func()) {
	model, isStopped := s.models[0], false
	var issue func()
	issue = func() {
		if isStopped {
			return
		}
		s.schedule(s.drawDuration(0, 2*meanInterval), issue)
		if leader := model.owner.getLeader(); leader != nil {
			s.sendWrite(leader, model, []record{{key: 2 * s.random.IntN(model.keyCount/2), value: s.allocateID()}})
		}
	}
	issue()
	return func() { isStopped = true }
}

func TestMoveConvergesUnderOverwrites(t *testing.T) {
	cases := map[string]struct {
		sizeBytes      uint64
		bytesPerSecond float64
		// injectFault runs once the coverage is full.
		injectFault func(*simulation, *moveRecord)
	}{
		"long copy": {20 * gigabyte, 400e6, func(*simulation, *moveRecord) {}},
		// Export and download in series would carry 25 MB/s.
		"slow nodes": {200e6, 50e6, func(*simulation, *moveRecord) {}},
		"source follower that applies late": {200e6, 100e6, func(_ *simulation, move *moveRecord) {
			for _, follower := range move.source.listFollowers() {
				follower.applyDelay = 3 * time.Second
			}
		}},
		"crashes with batches in flight": {2 * gigabyte, 200e6, func(s *simulation, move *moveRecord) {
			for _, crashed := range []*node{move.source.listFollowers()[0], move.destination.getLeader()} {
				crashed.crashProcess(true)
				s.schedule(time.Second, crashed.startProcess)
			}
		}},
	}
	for _, name := range listKeys(cases) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test, config := cases[name], newConfig(1, 0)
			config.bytesPerSecond = test.bytesPerSecond
			config.partitions = []partitionShape{
				{
					keyCount: 2 * int(test.sizeBytes/overwriteRecordBytes), largeRecordBytes: overwriteRecordBytes,
					smallRecordBytes: 100,
				},
			}
			s := runScenario(t, config, 20*time.Millisecond, func(s *simulation) {
				defer s.startOverwrites()()
				startedAt, move := s.now, s.startFirstMove(&bulkmoverpb.MoveOptions{})
				s.waitUntil("the coverage is full", 5*time.Minute,
					func() bool { return keyrange.IsFull(move.getIncomingState().GetCoverage()) })
				copiedAt := s.now
				test.injectFault(s, move)
				s.waitForCommit(move, 30*time.Second)
				t.Logf("the copy took %s and the catch-up %s", copiedAt-startedAt, s.now-copiedAt)
				if copyDuration := copiedAt - startedAt; copyDuration > time.Minute/2 &&
					s.now-copiedAt > 3*time.Second {
					s.failf("the catch-up took %s: the backlog grew during the copy of %s",
						s.now-copiedAt, copyDuration)
				}
				s.runFor(time.Second)
				for _, n := range s.nodes {
					n.applyDelay = 0
				}
			})
			checkWriteGap(t, s)
		})
	}
}

// Half of the uniform writes during a steady copy precede their key's chunk.
func TestSlowCopyOmitsWritesThatPrecedeTheirChunk(t *testing.T) {
	for _, kind := range []string{"move", "repair"} {
		t.Run(kind, func(t *testing.T) {
			config := newConfig(1, 0)
			config.bytesPerSecond, config.changeIndexLimit = 80e6, 100_000
			config.partitions = []partitionShape{
				{keyCount: 32000, largeRecordBytes: overwriteRecordBytes, smallRecordBytes: 100},
			}
			runScenario(t, config, time.Hour, func(s *simulation) {
				s.runFor(checkpointInterval + time.Second)
				defer s.startOverwrites()()
				startedAt := s.now
				if kind == "move" {
					s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{}), 5*time.Minute)
				} else {
					s.models[0].owner.listFollowers()[0].wipeDisk()()
					s.waitUntil("the repair has finished", 5*time.Minute,
						func() bool { return s.counts["repair finished"] > 0 })
				}
				writeCount := (s.now - startedAt).Seconds() * overwriteBytesPerSecond / overwriteRecordBytes
				omittedShare := float64(s.counts["write omitted from a change batch"]) / writeCount
				t.Logf("the %s took %s and omitted %.2f of the writes", kind, s.now-startedAt, omittedShare)
				if rejectedCount := s.counts["change batch rejected"]; omittedShare < 0.35 || rejectedCount > 0 {
					s.failf("%.2f of the writes were omitted and %d batches rejected, expected at least 0.35 and none",
						omittedShare, rejectedCount)
				}
			})
		})
	}
}

func TestCatchUpUsesTheSourceLeaderOnlyIfItsFollowersApplyLate(t *testing.T) {
	for _, applyDelay := range []time.Duration{0, 3 * time.Second} {
		runScenario(t, newOverwriteConfig(), requestInterval, func(s *simulation) {
			defer s.startOverwrites()()
			move := s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
			s.runFor(10 * time.Second)
			for _, follower := range move.source.listFollowers() {
				follower.applyDelay = applyDelay
				defer func() { follower.applyDelay = 0 }()
			}
			countsByLeadership := map[bool]int{}
			s.interceptCall = func(to *node, request proto.Message, _ func()) bool {
				if asExport(request).GetChanges() != nil {
					countsByLeadership[to.isLeader()]++
				}
				return false
			}
			s.runFor(20 * time.Second)
			if isLeaderUsed := countsByLeadership[true] >
				countsByLeadership[false]/10; isLeaderUsed != (applyDelay > 0) {
				s.failf("with an apply delay of %s, the batches by their exporter's leadership are %v",
					applyDelay, countsByLeadership)
			}
			move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.HoldCutover = false })
			s.waitForCommit(move, 30*time.Second)
		})
	}
}
