package origin

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// hideCreationTimes emulates a file system without creation times, on which every copy reuses the original's inode number.
func hideCreationTimes(t *testing.T) {
	t.Cleanup(func() { callStatx = unix.Statx })
	callStatx = func(directory int, path string, flags, mask int, status *unix.Statx_t) error {
		err := unix.Statx(directory, path, flags, mask, status)
		status.Mask, status.Ino = status.Mask&^unix.STATX_BTIME, 1
		return err
	}
}

func checkCopyByFileTimes(record *Record, existedAt time.Time, expected bool) error {
	if actual, err := record.DetectCopyByFileTimes(existedAt); actual != expected || err != nil {
		return fmt.Errorf("%s counts as a copy: %t, with error %w; expected %t", filepath.Dir(record.Path), actual, err, expected)
	}
	return nil
}

// newUnrecordedDirectory returns the missing Record of a directory with one file, and a time at which both existed.
func newUnrecordedDirectory(t *testing.T) (record *Record, filePath string, existedAt time.Time) {
	directory := t.TempDir()
	filePath = filepath.Join(directory, "log")
	requireNoError(t, os.WriteFile(filePath, []byte("entries"), 0o600))
	existedAt = time.Now()
	time.Sleep(clockTickDuration)
	return &Record{Path: filepath.Join(directory, "origin")}, filePath, existedAt
}

func copyDirectory(t *testing.T, record *Record) *Record {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Dir(record.Path))))
	return &Record{Path: filepath.Join(directory, filepath.Base(record.Path))}
}

func TestCopyWithoutARecordIsDetected(t *testing.T) {
	original, filePath, existedAt := newUnrecordedDirectory(t)
	copied := copyDirectory(t, original)
	requireNoError(t, os.Chmod(filePath, 0o400))
	requireNoError(t, checkCopyByFileTimes(original, existedAt, false))
	requireNoError(t, checkCopyByFileTimes(original, time.Time{}, false))
	requireNoError(t, checkCopyByFileTimes(copied, existedAt, true))

	requireNoError(t, copied.MarkCopied())
	requireChanges(t, copied, Changes{IsCopied: true})
	requireNoError(t, copied.Write())
	requireChanges(t, copied, Changes{})
	requireNoError(t, checkCopyByFileTimes(copied, existedAt, false))

	// rsync keeps the directory, replaces a changed file, and restores its modification time.
	requireNoError(t, os.Rename(filepath.Join(filepath.Dir(copied.Path), "log"), filePath))
	requireNoError(t, os.Chtimes(filePath, time.Time{}, existedAt))
	requireNoError(t, checkCopyByFileTimes(original, existedAt, true))
}

func TestCopyWithoutCreationTimesIsDetected(t *testing.T) {
	hideCreationTimes(t)
	original, _, existedAt := newUnrecordedDirectory(t)
	requireNoError(t, checkCopyByFileTimes(original, existedAt, true))
	requireNoError(t, original.Write())
	time.Sleep(clockTickDuration)
	copied := copyDirectory(t, original)
	requireChanges(t, copied, Changes{})
	requireNoError(t, checkCopyByFileTimes(original, existedAt, false))
	requireNoError(t, checkCopyByFileTimes(copied, existedAt, true))

	// The fourth release writes only the Record's own file.
	requireNoError(t, os.Remove(original.Path+changeTimeSuffix))
	requireNoError(t, checkCopyByFileTimes(original, existedAt, true))
}

// The result has the times of an original whose mode has changed. See journal/bug-unrecorded-copies.md.
func TestKnownIssueCopyWithoutARecordThatOverwritesEveryFilePasses(t *testing.T) {
	record, filePath, existedAt := newUnrecordedDirectory(t)
	backup, err := os.ReadFile(filePath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filePath, []byte("entries and later entries"), 0o600))
	requireNoError(t, os.WriteFile(filePath, backup, 0o600))
	knownissue.ExpectFailure(t, checkCopyByFileTimes(record, existedAt, true))
}
