package simulation

import (
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// The result of each write is about as large as its record, so the files of the changes exceed max-rate.
func TestMoveCompletesUnderSmallWritesJustBelowItsRateLimit(t *testing.T) {
	t.Parallel()
	const recordBytes, writesPerSecond = 24, 200
	config := newConfig(1, 0)
	config.generationSize = storemachine.GenerationSize
	config.partitions = []partitionShape{{keyCount: 4000, largeRecordBytes: recordBytes, smallRecordBytes: recordBytes}}
	runScenario(t, config, time.Hour, func(s *simulation) {
		defer s.startOverwritesAtInterval(time.Second / writesPerSecond)()
		move := s.startFirstMove(&bulkmoverpb.MoveOptions{MaxRate: recordBytes * writesPerSecond * 11 / 10})
		s.waitForCommit(move, 3*time.Minute)
		s.requireEvents("write result exported")
	})
}
