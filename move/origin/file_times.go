package origin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"
)

// changeTimeSuffix names the file that holds the change time of a Record's own file, on a file system without creation times.
const changeTimeSuffix = ".ctime"

// fileStatus has a zero createdAt and modifiedAt on a file system without creation times.
type fileStatus struct {
	id                               fileID
	createdAt, modifiedAt, changedAt time.Time
}

func (s fileStatus) encodeChangeTime() []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(s.changedAt.UnixNano()))
}

// DetectCopyByFileTimes finds copies that DetectChanges misses: those without a Record, and those on a file system without
// creation times. existedAt is a time at which the directory is known to have existed, or zero.
//
// An original counts as a copy too if it has no creation times, and either its Record was written by an earlier release or
// that file's owner or mode has changed. So call this only for a directory that nothing else proves current.
func (r *Record) DetectCopyByFileTimes(existedAt time.Time) (isCopied bool, _ error) {
	if r == nil {
		return false, nil
	}
	status, err := readFileStatus(r.Path)
	if errors.Is(err, os.ErrNotExist) {
		return detectUnrecordedCopy(filepath.Dir(r.Path), existedAt)
	}
	if err != nil || !status.createdAt.IsZero() {
		return false, err
	}
	// A copy can reuse an inode number, but no program can set a change time.
	recorded, err := os.ReadFile(r.Path + changeTimeSuffix)
	if errors.Is(err, os.ErrNotExist) {
		return true, nil
	}
	return !bytes.Equal(recorded, status.encodeChangeTime()), err
}

// detectUnrecordedCopy looks for times that no original has: a directory that was created after existedAt, or a file that
// was created after its last modification.
func detectUnrecordedCopy(directory string, existedAt time.Time) (isCopied bool, _ error) {
	status, err := readFileStatus(directory)
	if err != nil {
		return false, err
	}
	if status.createdAt.IsZero() || !existedAt.IsZero() && status.createdAt.After(existedAt) {
		return true, nil
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return false, err
	}
	for _, entry := range entries {
		// The host can delete or rename its files meanwhile.
		status, err := readFileStatus(filepath.Join(directory, entry.Name()))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return false, err
		}
		if status.createdAt.After(status.modifiedAt) {
			return true, nil
		}
	}
	return false, nil
}

// MarkCopied durably makes DetectChanges report a copy, until the next Write.
func (r *Record) MarkCopied() error {
	return errors.Join(writeSyncedFile(r.Path, nil), r.syncDirectory())
}

// writeChangeTime follows the last change to the Record's file. An interrupted call makes the original count as a copy.
func (r *Record) writeChangeTime() error {
	status, err := readFileStatus(r.Path)
	if err != nil || !status.createdAt.IsZero() {
		return err
	}
	return writeSyncedFile(r.Path+changeTimeSuffix, status.encodeChangeTime())
}

func writeSyncedFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
