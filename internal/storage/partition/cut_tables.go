package partition

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// A table that a split has cut keeps its whole file, which the other part's store links too. Once that link is gone, the
// rest of the file is garbage, and Pebble compacts no table for that reason. See journal/split.md.
const (
	cutTableCheckInterval = 3 * time.Second
	// A store rewrites cut tables while their garbage exceeds both maxCutGarbageShare of its size and minCutGarbageBytes.
	maxCutGarbageShare, minCutGarbageBytes = 1.0 / 32, 256 << 10
	// A store has at most two cut tables in each level, so one above maxCutStoreBytes has no such share.
	maxCutStoreBytes = 16 << 30
)

// cutTableState belongs to the goroutine that has set isBusy.
type cutTableState struct {
	isBusy atomic.Bool
	// uncutSplitIndex is the latest StoreState.SplitIndex after which the store has had no cut table.
	uncutSplitIndex uint64
	// attemptedFiles keeps a compaction that fails, or frees nothing, from being repeated.
	attemptedFiles map[string]bool
}

// cutFile is the file of one or more cut tables. firstKey is the lower bound of one.
type cutFile struct {
	path         string
	firstKey     []byte
	garbageBytes int64
}

func (e *Engine) runCutTableRewrites(ctx context.Context) {
	for notify.Sleep(ctx, cutTableCheckInterval) == nil {
		for _, s := range e.listStores() {
			if s.GetState().GetSplitIndex() == 0 || s.isReadOnly || !s.cutTables.isBusy.CompareAndSwap(false, true) {
				continue
			}
			go func() {
				defer s.cutTables.isBusy.Store(false)
				if err := s.rewriteCutTables(); err != nil && s.sweep.ctx.Err() == nil && !errors.Is(err, ErrClosed) {
					s.logger.Warn("rewriting a table that a split has cut failed", "error", s.classifyError(err))
				}
			}()
		}
	}
}

// rewriteCutTables frees the store's cut files, if they have too much garbage.
func (s *Store) rewriteCutTables() error {
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	for s.GetState().SplitIndex != s.cutTables.uncutSplitIndex && s.GetDamagedTableCount() == 0 && s.GetStoredBytes() <= maxCutStoreBytes {
		worst, garbageBytes, err := s.findWorstCutFile()
		if err != nil || float64(garbageBytes) <= max(maxCutGarbageShare*float64(s.GetStoredBytes()), minCutGarbageBytes) {
			return err
		}
		if s.cutTables.attemptedFiles == nil {
			s.cutTables.attemptedFiles = map[string]bool{}
		}
		s.cutTables.attemptedFiles[worst.path] = true
		// Pebble rewrites a table of the bottom level only to merge a key into it. No record has a key of this length.
		absentKey := encodeDataKey(make([]byte, bulkmoverpb.MaxKeyBytes+1))
		copy(absentKey, worst.firstKey)
		if err := s.database.Delete(absentKey, pebble.NoSync); err != nil {
			return err
		}
		if err := s.database.Compact(s.sweep.ctx, absentKey, append(bytes.Clone(absentKey), 0), false); err != nil {
			return err
		}
	}
	return nil
}

// findWorstCutFile considers the cut files of records that no other store links. garbageBytes is their sum.
func (s *Store) findWorstCutFile() (worst cutFile, garbageBytes int64, _ error) {
	splitIndex := s.GetState().SplitIndex
	levels, err := s.database.SSTables(pebble.WithKeyRangeFilter(dataLowerBound, dataUpperBound))
	if err != nil {
		return worst, 0, err
	}
	files := map[string]cutFile{}
	for _, level := range levels {
		for _, table := range level {
			if table.Virtual && bytes.Compare(table.Smallest.UserKey, dataLowerBound) >= 0 {
				path := s.engine.fs.PathJoin(s.directory, table.BackingSSTNum.String()+tableSuffix)
				files[path] = cutFile{path, table.Smallest.UserKey, files[path].garbageBytes - int64(table.Size)}
			}
		}
	}
	if len(files) == 0 {
		s.cutTables.uncutSplitIndex = splitIndex
	}
	for path, file := range files {
		info, err := s.engine.fs.Stat(path)
		if err != nil || s.cutTables.attemptedFiles[path] {
			continue // A compaction can have deleted it.
		}
		if status, isReal := info.Sys().(*syscall.Stat_t); isReal && status.Nlink == 1 {
			file.garbageBytes += info.Size()
			if garbageBytes += max(file.garbageBytes, 0); file.garbageBytes > worst.garbageBytes {
				worst = file
			}
		}
	}
	return worst, garbageBytes, nil
}
