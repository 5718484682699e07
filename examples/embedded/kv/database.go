package kv

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/options"
	"github.com/dgraph-io/badger/v4/y"
	"github.com/klauspost/compress/s2"
)

const (
	// A Badger transaction holds at most 15% of a memtable.
	memtableBytes = 256 << 20
	// Every value stays in the tables. The space of a value log could not be reclaimed, because Badger's
	// RunValueLogGC can bring a deleted key back.
	valueThresholdBytes = MaxValueBytes + 1
	// No block fits in this cache, which Badger requires. A cached block would hide damage from DB.VerifyChecksum.
	blockCacheBytes = 1
)

// restorationSteps replaces a member's database.
const restorationSteps = "While the other members run, delete the subdirectory data, and nothing else, and start the " +
	"node again; it then restores its records"

func exitWithDamage(cause string) {
	log.Fatalf("the database is damaged: %s. %s", cause, restorationSteps)
}

// exitAfterFailedWrite ends a process whose database is intact at its next start.
func exitAfterFailedWrite(cause string) {
	log.Fatalf("%s. No record is lost. If the disk is full, free space and inodes, and start the node again. If the disk "+
		"is faulty: %s", cause, restorationSteps)
}

// CheckCommit takes the error of a commit, and returns it if Badger has written nothing. Any other error ends the
// process: after a failed sync, reads return the transaction's writes, although the disk may lack them.
func CheckCommit(err error) error {
	if err != nil && !errors.Is(err, badger.ErrTxnTooBig) && !errors.Is(err, badger.ErrBlockedWrites) {
		exitAfterFailedWrite(fmt.Sprintf("a commit has failed: %v", err))
	}
	return err
}

// UpdateDatabase is DB.Update with CheckCommit, so an error means that the database is unchanged.
func UpdateDatabase(database *badger.DB, update func(*badger.Txn) error) error {
	var updateError error
	err := database.Update(func(transaction *badger.Txn) error {
		updateError = update(transaction)
		return updateError
	})
	if updateError != nil || errors.Is(err, badger.ErrDBClosed) {
		return err
	}
	return CheckCommit(err)
}

// exitAfterPanic is deferred around reads of tables. Badger panics at some damage. net/http would recover from that,
// and the node would keep leading.
func exitAfterPanic() {
	if cause := recover(); cause != nil {
		exitWithDamage(fmt.Sprintf("a read has panicked: %v", cause))
	}
}

// addRecoverySteps returns the error or the panic of open, with steps. Badger and Raft panic at some damaged files.
func addRecoverySteps(steps string, open func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("%w. If the disk is full, free space. If the cause is a damaged or missing file: %s", err, steps)
		}
	}()
	return open()
}

// fatalDamage is an error that ends the process when it is formatted.
type fatalDamage string

func (cause fatalDamage) Error() string {
	exitWithDamage(string(cause))
	return ""
}

// Badger's reads and compactions take a damaged block for the end of its table, and report nothing. They would then
// return, or keep, older values and fewer records. Badger does format the error first, and that is the only point at
// which a program can intervene. Another use of package s2 in the process must not decode untrusted input.
func init() {
	y.ErrChecksumMismatch = fatalDamage("a checksum does not match")
	s2.ErrCorrupt = fatalDamage("a block cannot be decompressed")
}

// OpenDatabase opens a Badger database in which each commit is durable. It verifies every table.
func OpenDatabase(directory string) (*badger.DB, error) {
	if err := removeEmptyLogFiles(directory); err != nil {
		return nil, err
	}
	settings := badger.DefaultOptions(directory).WithSyncWrites(true).WithDetectConflicts(false).
		WithMemTableSize(memtableBytes).WithValueThreshold(valueThresholdBytes).WithBlockCacheSize(blockCacheBytes).
		WithChecksumVerificationMode(options.OnTableAndBlockRead).WithVerifyValueChecksum(true).
		WithLoggingLevel(badger.WARNING)
	if err := undoUnverifiedCompaction(settings); err != nil {
		return nil, fmt.Errorf("undo a compaction: %w", err)
	}
	logger := &compactionLogger{Logger: settings.Logger, opened: make(chan struct{})}
	database, err := badger.Open(settings.WithLogger(logger))
	if err != nil {
		return nil, err
	}
	logger.database = database
	close(logger.opened)
	return database, nil
}

// removeEmptyLogFiles removes what a crash leaves while Badger creates or deletes a file. Badger cannot open those.
func removeEmptyLogFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension != ".mem" && extension != ".vlog" {
			continue
		}
		info, fileError := entry.Info()
		if fileError == nil && info.Size() == 0 {
			fileError = os.Remove(filepath.Join(directory, entry.Name()))
		}
		err = errors.Join(err, fileError)
	}
	return err
}
