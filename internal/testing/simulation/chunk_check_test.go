package simulation

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The exporter alters a value after it has hashed the record, so every receiver gets that value with a valid checksum.
func TestChunkWithAnAlteredValueIsExportedAgain(t *testing.T) {
	runScenario(t, newConfig(1, 6), requestInterval, func(s *simulation) {
		move, isAltered := s.startFirstMove(&bulkmoverpb.MoveOptions{}), false
		s.holdCalls(func(_ *node, request proto.Message) bool {
			if staging, isStaging := request.(*clusterpb.StageFileRequest); isStaging && !isAltered {
				s.files[getFileID(staging.File)][0].value++
				isAltered = true
			}
			return false
		})
		s.waitForCommit(move, time.Minute)
		if refusalCount := s.counts["chunk refused"]; refusalCount < 2 {
			s.failf("%d receivers refused the chunk; expected a majority", refusalCount)
		}
	})
}
