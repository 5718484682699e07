package partition

import (
	"context"
	"errors"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

// CheckFiles implements move.FileChecker. It reads each table of the store from the disk, as a scrub pass does. It
// closes the view first, which would otherwise keep every table that a compaction replaces during the hours of the check.
func (v *View) CheckFiles(ctx context.Context, pacer pacing.Pacer) error {
	s := v.store
	if err := s.acquire(); err != nil {
		return err
	}
	defer s.release()
	v.Close()
	tables, err := s.listTables()
	if err != nil {
		return err
	}
	failures, window := map[uint64]error{}, make([]byte, scrubReadBytes)
	for _, table := range tables {
		err := s.engine.checkTableFile(ctx, s.getTablePath(table), window, pacer)
		if errors.Is(err, errCheckInterrupted) {
			return err
		}
		if err != nil {
			failures[uint64(table.BackingSSTNum)] = err
		}
	}
	_, err = s.markLiveFailures(failures)
	return err
}
