package repository

import (
	"errors"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestFullBackupSharesNoFileWithRunningBackup(t *testing.T) {
	for _, test := range []struct {
		duration                   time.Duration
		isFirstRunAlive, isResumed bool
	}{{0, false, false}, {minIdleDuration, true, false}, {minIdleDuration, false, true}} {
		ctx, target := t.Context(), newMemoryLocation()
		chunk, content := buildChunk(t, newRecords(3), &clusterpb.KeyRange{})
		first, full := NewRun(target, testPartition, ""), NewRun(target, testPartition, "")
		ranges := []*clusterpb.BackupRange{{
			Bounds: chunk.Range, Summary: chunk.Summary, Files: []*clusterpb.BackupFile{first.DescribeFile(chunk.File, chunk.Range, chunk.Summary)},
		}}
		requireNoError(t, errors.Join(first.PutFile(ctx, chunk.File, content), first.SaveCheckpoint(ctx, ranges)))
		base, err := full.Begin(ctx, true, func(text string) { t.Errorf("unexpected notice: %s", text) })
		requireNoError(t, err)
		full.fullStart.listedAt = time.Now().Add(-test.duration)
		if target.clockOffset += test.duration; test.isFirstRunAlive {
			requireNoError(t, first.SaveCheckpoint(ctx, ranges))
		}
		manifest, err := full.Finish(ctx, nil, base.Ranges)
		requireNoError(t, err)
		if runID := manifest.Ranges[0].Files[0].RunId; (runID == first.header.Id) != test.isResumed {
			t.Errorf("with %+v, backup %s has a file of run %s", test, manifest.Id, runID)
		}
		requireReadable(t, target, manifest)
	}
}
