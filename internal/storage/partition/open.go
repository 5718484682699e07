package partition

import (
	"context"
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
)

const manifestPrefix = "MANIFEST-"

// inconsistentTablePattern matches the file number of each table that is missing or has another size than the manifest
// lists, in the error of pebble.Open. That error has no type.
var inconsistentTablePattern = regexp.MustCompile(`(?m)^L\d: (\d+): (.*)$`)

func isTableName(name string) bool { return strings.HasSuffix(name, tableSuffix) }

func newStore(engine *Engine, directory string) *Store {
	s := &Store{
		engine:      engine,
		directory:   directory,
		logger:      engine.logger.With("store", directory),
		deferral:    compactionDeferral{deferralPolicy: &engine.deferralPolicy},
		flushErrors: make(chan error, 1),

		writeCheckWorkers: semaphore.NewWeighted(maxPrefetchWorkers),
	}
	s.isReleased = sync.NewCond(&s.mutex)
	s.sweep.ctx, s.sweep.cancel = context.WithCancel(context.Background())
	s.records.cache = engine.recordCache
	s.records.resume()
	return s
}

func openStore(engine *Engine, directory string) (*Store, error) {
	s := newStore(engine, directory)
	_, s.isNewClone = engine.newClones.LoadAndDelete(directory)
	s.loadScrubProgress()
	if err := s.openDatabase(); err != nil {
		return nil, s.classifyError(err)
	}
	err := s.loadState()
	if err == nil {
		err = s.discardNewerScrubProgress()
	}
	if err == nil && !s.isNewClone {
		err = errors.Join(s.unprotectLiveTables(), s.removeIngestFiles(), engine.fs.RemoveAll(s.getPreparedLinksPath()))
	}
	if err == nil {
		err = s.removeUnmergedRecords()
	}
	if err != nil {
		return nil, errors.Join(s.classifyError(err), s.database.Close())
	}
	return s, nil
}

func (s *Store) openDatabase() error {
	// Pebble creates an empty write-ahead log despite DisableWAL. Its replay would triple the memtables. The options
	// file has no checksum, and can only prevent the open.
	if err := s.removeFiles(func(name string) bool {
		return strings.HasSuffix(name, ".log") || strings.HasPrefix(name, "OPTIONS-")
	}); ignoreNotExist(err) != nil {
		return err
	}
	if s.isNewClone {
		return s.openNewClone()
	}
	if err := s.repairMarkers(); err != nil {
		return err
	}
	if err := s.repairManifest(); err != nil {
		return err
	}
	names, err := s.engine.fs.List(s.directory)
	if ignoreNotExist(err) != nil {
		return err
	}
	s.unlistedFiles = newUnlistedFileGuard(s.newTableFS(), names)
	hasCompleteManifests := areManifestsComplete(s.engine.fs, s.directory, names)
	options := s.engine.baseOptions.Clone()
	// Without its marker file, Pebble would create a database over the manifest of these tables.
	options.ErrorIfNotExists = slices.ContainsFunc(names, isTableName)
	options.ReadOnly = s.isReadOnly
	database, err := s.openPebble(options)
	if err != nil && len(names) > 0 && !isResourceError(err) {
		if err = s.prepareDamagedDirectory(options, err); err == nil {
			options.DisableConsistencyCheck = true
			database, err = s.openPebble(options)
		}
	}
	if err != nil {
		return err
	}
	s.setDatabase(database)
	if hasCompleteManifests && len(s.rejectedTables) == 0 && !s.isReadOnly {
		if err := s.RemoveUnlistedFiles(); err != nil {
			s.logger.Warn("removing obsolete files failed; the next start tries again", "error", err)
		}
	}
	return nil
}

// openNewClone omits the checks that take a system call or an allocation for each table. Requests wait for this open.
func (s *Store) openNewClone() error {
	s.unlistedFiles = newUnlistedFileGuard(s.newTableFS(), nil)
	options := s.engine.baseOptions.Clone()
	options.ErrorIfNotExists, options.DisableConsistencyCheck = true, true
	database, err := s.openPebble(options)
	if err == nil {
		s.setDatabase(database)
	}
	return err
}

func (s *Store) newTableFS() vfs.FS {
	return checkedFS{FS: &pooledFS{FS: checkpointFS{s.engine.fs, s}, pool: s.engine.descriptors}, store: s, isPebble: true}
}

func (s *Store) setDatabase(database *pebble.DB) {
	s.database, s.memtables.allocatedBytes = database, getMemtableCounter(database)
	s.memtables.reallocateQueue = newQueueReallocator(database)
}

// openPebble adds the store's own options to a copy of options.
func (s *Store) openPebble(options *pebble.Options) (*pebble.DB, error) {
	scheduler := s.engine.compactions.newScheduler(&s.deferral, &s.sweep)
	fileSystem := &retryFS{FS: outputFS{FS: s.unlistedFiles, scheduler: scheduler}}
	options = options.Clone()
	options.FS = fileSystem
	options.Logger = pebbleLogger{s.logger}
	options.EventListener = s.newEventListener(fileSystem)
	options.Experimental.CompactionScheduler = scheduler
	options.Experimental.SpanPolicyFunc = s.sweep.getTableEnd
	database, err := pebble.Open(s.directory, options)
	if err != nil {
		scheduler.Unregister()
	}
	return database, err
}

// prepareDamagedDirectory follows an open that failed with openErr. If the manifest and the state can be read, the store
// can open without the tables that fail Pebble's check, and only their key ranges need a range repair. Otherwise it changes
// no file, and the error matches ErrDamaged unless the cause is outside the store's files.
func (s *Store) prepareDamagedDirectory(options *pebble.Options, openErr error) error {
	options = options.Clone()
	options.ReadOnly = true
	database, err := s.openPebble(options)
	if err != nil && !isResourceError(err) {
		s.rejectedTables = map[string]error{}
		for _, match := range inconsistentTablePattern.FindAllStringSubmatch(err.Error(), -1) {
			s.rejectedTables[s.engine.fs.PathJoin(s.directory, match[1]+tableSuffix)] = errors.New(match[2])
		}
	}
	if len(s.rejectedTables) > 0 {
		options.DisableConsistencyCheck = true
		database, err = s.openPebble(options)
	}
	switch {
	case errors.Is(err, pebble.ErrDBDoesNotExist) && !options.ErrorIfNotExists:
		return openErr // The creation of a new store has failed.
	case isResourceError(err) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS):
		return err
	case err != nil:
		return newDamagedStoreError(err)
	}
	defer database.Close()
	if _, err := readStoredState(database); err != nil && !s.isReadOnly {
		return err
	}
	// Pebble can neither list nor remove a table that it did not find in the directory, so an empty file replaces it.
	for path, cause := range s.rejectedTables {
		_ = s.markFileDamaged(path, cause)
		if _, err := s.engine.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		file, err := s.engine.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) loadState() error {
	state, err := readStoredState(s.database)
	if err != nil {
		return err
	}
	s.state.Store(state)
	s.durableIndex.Store(state.AppliedIndex)
	return nil
}
