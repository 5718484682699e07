package partition

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	tableSuffix = ".sst"
	// maxDamagedRunBytes bounds the consecutive damaged tables that form one range. They then share the syncs of one
	// Restore, which matters when a disk has damaged thousands.
	maxDamagedRunBytes = 256 << 20
)

// damagedTables holds the numbers of the table files in which a read has failed. It is not stored: after a restart,
// the scrub or another read finds the damage again.
type damagedTables struct {
	mutex       sync.Mutex
	fileNumbers map[uint64]failedOffsets
	// foundAt is when the latest of them was found.
	foundAt time.Time
	// isRangeRepairFailing is the latest argument of SetRangeRepairFailing.
	isRangeRepairFailing atomic.Bool
}

// Damage lists the parts of a store that its damaged tables make unreadable. The rest of the store is exact.
type Damage struct {
	// Ranges holds the key ranges of the damaged tables of records.
	Ranges keyrange.Set
	// IncludesMetadata is true if a table of the change index or of the state is damaged.
	IncludesMetadata bool
}

// findDamagedPath returns the path of the file that caused a read error, or "" if the error names none.
func findDamagedPath(err error) string {
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return info.Path
	}
	if pathError, isPathError := errors.AsType[*os.PathError](err); isPathError {
		return pathError.Path
	}
	return ""
}

// markFileDamaged records damage to the file at path. It returns ErrRangeDamaged if the file is a table.
// Otherwise the whole store is damaged, and it returns ErrDamaged. Pebble reads tables in the background from the
// moment that it opens, so this can run before the store has its state.
func (s *Store) markFileDamaged(path string, cause error) error {
	name, isTable := strings.CutSuffix(s.engine.fs.PathBase(path), tableSuffix)
	fileNumber, err := strconv.ParseUint(name, 10, 64)
	if !isTable || err != nil {
		s.markDamaged(cause)
		return ErrDamaged
	}
	s.damagedTables.mutex.Lock()
	defer s.damagedTables.mutex.Unlock()
	if s.damagedTables.fileNumbers == nil {
		s.damagedTables.fileNumbers = map[uint64]failedOffsets{}
	}
	if s.damagedTables.fileNumbers[fileNumber] == nil {
		s.damagedTables.fileNumbers[fileNumber], s.damagedTables.foundAt = failedOffsets{}, time.Now()
		s.logger.Error("a table is damaged", "path", path, "error", cause.Error())
	}
	offset := int64(wholeFileOffset)
	if failure, isLocated := errors.AsType[*tableReadError](cause); isLocated {
		offset = failure.location.offset
	}
	s.damagedTables.fileNumbers[fileNumber].addOffset(offset)
	return ErrRangeDamaged
}

func (s *Store) isTableDamaged(fileNumber uint64) bool {
	s.damagedTables.mutex.Lock()
	defer s.damagedTables.mutex.Unlock()
	return s.damagedTables.fileNumbers[fileNumber] != nil
}

// GetDamagedTableCount returns the number of table files that were found damaged. ListDamage subtracts those
// that the store no longer uses.
func (s *Store) GetDamagedTableCount() int {
	s.damagedTables.mutex.Lock()
	defer s.damagedTables.mutex.Unlock()
	return len(s.damagedTables.fileNumbers)
}

// SetRangeRepairFailing records whether the attempts to repair the damaged tables keep failing. A move to this store
// waits for its range repairs until they do.
func (s *Store) SetRangeRepairFailing(isFailing bool) {
	s.damagedTables.isRangeRepairFailing.Store(isFailing)
}

// GetDamageTime returns when a table was last found damaged, or the zero time.
func (s *Store) GetDamageTime() time.Time {
	s.damagedTables.mutex.Lock()
	defer s.damagedTables.mutex.Unlock()
	return s.damagedTables.foundAt
}

// ListDamage returns the damage that is known now.
func (s *Store) ListDamage() (Damage, error) {
	s.damagedTables.mutex.Lock()
	fileNumbers := maps.Clone(s.damagedTables.fileNumbers)
	s.damagedTables.mutex.Unlock()
	tables, err := s.listTables()
	if err != nil {
		return Damage{}, err
	}
	var damage Damage
	isLive := map[uint64]bool{}
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey)
	})
	// runStart is the first key of the consecutive damaged tables so far, and runBytes their size.
	var runStart []byte
	var runBytes uint64
	for _, table := range tables {
		if fileNumbers[uint64(table.BackingSSTNum)] == nil {
			runBytes = 0
			continue
		}
		isLive[uint64(table.BackingSSTNum)] = true
		// splitTablesAtData keeps records and metadata in separate tables.
		if bytes.Compare(table.Smallest.UserKey, dataLowerBound) < 0 {
			damage.IncludesMetadata = true
			continue
		}
		// A range repair has cut a virtual table, and may have replaced the keys on either side of it already.
		if runBytes == 0 || runBytes >= maxDamagedRunBytes || table.Virtual {
			runStart, runBytes = decodeDataKey(table.Smallest.UserKey), 0
		}
		if !table.Virtual {
			runBytes += table.Size
		}
		damage.Ranges = append(damage.Ranges,
			&clusterpb.KeyRange{Start: runStart, End: decodeDataKey(getTableUpperBound(table.TableInfo))})
	}
	damage.Ranges = keyrange.Add(nil, damage.Ranges...)
	s.damagedTables.mutex.Lock()
	defer s.damagedTables.mutex.Unlock()
	maps.DeleteFunc(s.damagedTables.fileNumbers, func(number uint64, _ failedOffsets) bool {
		return fileNumbers[number] != nil && !isLive[number]
	})
	return damage, nil
}

// listTables returns the live tables of every level. It reads no file.
func (s *Store) listTables(options ...pebble.SSTablesOption) ([]pebble.SSTableInfo, error) {
	if err := s.acquire(); err != nil {
		return nil, err
	}
	defer s.release()
	levels, err := s.database.SSTables(options...)
	return slices.Concat(levels...), err
}

// getNextKey returns the lowest key above key.
func getNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }
