package repository

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// finishSuspendedRun suspends a run for minIdleDuration, before Finish or during the write of its manifest. It returns the
// result of the run, and the manifest of a full backup that runs meanwhile if hasFullBackup.
func finishSuspendedRun(t *testing.T, isSuspendedInWrite, hasFullBackup bool) (suspended, full *Manifest, _ error) {
	ctx, target := t.Context(), newMemoryLocation()
	suspend := func() {
		if !hasFullBackup {
			time.Sleep(minIdleDuration)
			return
		}
		run := NewRun(target, testPartition, "cluster")
		base, err := run.Begin(ctx, true, func(text string) { t.Errorf("unexpected notice: %s", text) })
		requireNoError(t, err)
		time.Sleep(minIdleDuration)
		full, err = run.Finish(ctx, nil, base.Ranges)
		requireNoError(t, err)
	}
	run := NewRun(hookedLocation{target, func(operation, name string) (func(location.Object) bool, error) {
		if isSuspendedInWrite && operation == putOperation && strings.HasPrefix(name, finishedDirectory) {
			suspend()
		}
		return nil, nil
	}}, testPartition, "cluster")
	chunk, content := buildChunk(t, newRecords(3), &clusterpb.KeyRange{})
	defer content.Release()
	ranges := []*clusterpb.BackupRange{{
		Bounds: chunk.Range, Summary: chunk.Summary, Files: []*clusterpb.BackupFile{run.DescribeFile(chunk.File, chunk.Range, chunk.Summary)},
	}}
	requireNoError(t, errors.Join(run.PutFile(ctx, chunk.File, content), run.SaveCheckpoint(ctx, ranges)))
	if time.Sleep(time.Second); !isSuspendedInWrite {
		suspend()
		requireNoError(t, run.SaveCheckpoint(ctx, ranges))
	}
	suspended, err := run.Finish(ctx, nil, ranges)
	return suspended, full, err
}

func TestSuspendedRunFinishesOnlyWithoutLaterBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, err := finishSuspendedRun(t, false, false)
		requireNoError(t, err)
		_, full, err := finishSuspendedRun(t, false, true)
		requireErrorText(t, err, full.Id)
	})
}

func TestFullBackupSharesNoFileWithRunSuspendedInManifestWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var violation error
		if suspended, full, err := finishSuspendedRun(t, true, true); err == nil && full.Ranges[0].Files[0].RunId == suspended.Id {
			violation = fmt.Errorf("the full backup %s has a file of backup %s", full.Id, suspended.Id)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
