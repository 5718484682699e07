package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestOnlyChunkLeavesAFaultyExporter(t *testing.T) {
	faults := map[string]func(*simulation, *node){
		"a hung export": func(s *simulation, follower *node) {
			s.holdCalls(func(to *node, request proto.Message) bool { return to == follower && asExport(request) != nil })
		},
		"a slow link": func(_ *simulation, follower *node) { follower.sendBytesPerSecond = 500e3 },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(1, 1), time.Hour, func(s *simulation) {
				injectFault(s, s.models[0].owner.listFollowers()[0])
				s.waitForCommit(s.startFirstMove(&bulkmoverpb.MoveOptions{}), 20*time.Second)
			})
		})
	}
}

// pauseWithBacklog returns a paused move that has every chunk, and lacks the writes of 3 s. The writes continue.
func (s *simulation) pauseWithBacklog() (move *moveRecord, stopWrites func()) {
	move = s.startFirstMove(&bulkmoverpb.MoveOptions{HoldCutover: true})
	s.runFor(10 * time.Second)
	move.editOptions(func(options *bulkmoverpb.MoveOptions) { options.Paused, options.HoldCutover = true, false })
	s.runFor(time.Second)
	stopWrites = s.startOverwrites()
	s.runFor(3 * time.Second)
	return move, stopWrites
}

func TestCatchUpAvoidsAFollowerWithAFaultyLink(t *testing.T) {
	for name, bytesPerSecond := range map[string]float64{"cut": 0, "500 kB per second": 500e3, "20 MB per second": 20e6} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newOverwriteConfig(), time.Hour, func(s *simulation) {
				move, stopWrites := s.pauseWithBacklog()
				defer stopWrites()
				followers := move.source.listFollowers()
				if followers[0].sendBytesPerSecond = bytesPerSecond; bytesPerSecond == 0 {
					defer s.cutLinks(followers[:1], move.destination.nodes, true)()
				}
				move.setPaused(false)
				s.waitForCommit(move, 20*time.Second)
			})
		})
	}
}

func TestRepairAvoidsAPeerWithASlowLink(t *testing.T) {
	config := newOverwriteConfig()
	config.changeIndexLimit = 100_000
	runScenario(t, config, time.Hour, func(s *simulation) {
		s.runFor(checkpointInterval + time.Second)
		defer s.startOverwrites()()
		followers := s.models[0].owner.listFollowers()
		followers[0].sendBytesPerSecond = 500e3
		s.missTruncatedWrites(followers[1])
	})
}

// Every exporter looks slow, and the search for a faster one must neither last nor cost much.
func TestOnlyChunkReachesSlowReceivers(t *testing.T) {
	for name, maxRate := range map[string]uint64{"slow disks": 0, "a rate limit": 100e3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, newConfig(1, 1), time.Hour, func(s *simulation) {
				move := s.startFirstMove(&bulkmoverpb.MoveOptions{MaxRate: maxRate})
				for _, n := range move.destination.nodes {
					if maxRate == 0 {
						n.rateDivisor = s.bytesPerSecond / 100e3
					}
				}
				s.waitForCommit(move, getDuration(chunkRecordBytes, 100e3)*3/2)
				if count := s.counts["chunk exported"]; maxRate > 0 && count != 1 {
					s.failf("the chunk was exported %d times under a rate limit, expected once", count)
				}
			})
		})
	}
}
