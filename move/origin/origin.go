// Package origin detects that a directory has been copied, or has moved to another machine.
//
// A copy can be a backup that lacks acknowledged writes, and no content shows that. The file system does: it gives each
// copied file a new creation time. A Record stores that time and the machine's identity, for a later comparison.
//
// A difference shows that a directory can be old. No result proves that it is current, because a block-level snapshot
// keeps creation times. So a Record that is missing or outdated, as after a run of a program that ignores it, is safe.
package origin

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// fileID is a file's creation time, or its inode number on a file system that stores none. The zero value is unknown.
type fileID [16]byte

// machineIDPaths identify the installed system, and the physical or virtual machine. Only root can read the second.
var machineIDPaths = []string{"/etc/machine-id", "/sys/class/dmi/id/product_uuid"}

// Record is a file that holds a fileID, and then a hash of the machine's IDs. A nil Record stores and detects nothing.
type Record struct {
	// Path is in the directory that the Record protects.
	Path string
	// SubjectPath is the file whose creation time is stored, which the host must never replace. If it is empty, the
	// subject is the Record's own file. Each Write replaces that, so a copy from before the latest Write is detected even
	// if it is restored over the existing files.
	SubjectPath string
}

// Changes are the differences since the latest Write.
type Changes struct {
	// IsCopied is also set if the Record is damaged.
	IsCopied bool
	// IsOnOtherMachine holds for a disk that has moved, and for an image that is restored elsewhere.
	IsOnOtherMachine bool
}

func readMachineHash() []byte {
	hash := sha256.New()
	for _, path := range machineIDPaths {
		id, _ := os.ReadFile(path) // A missing or unreadable file identifies nothing.
		hash.Write(id)
	}
	return hash.Sum(nil)
}

// DetectChanges compares the Record with the present file and machine. A Record that does not exist has no changes.
func (r *Record) DetectChanges() (Changes, error) {
	if r == nil {
		return Changes{}, nil
	}
	content, err := os.ReadFile(r.Path)
	if errors.Is(err, os.ErrNotExist) {
		return Changes{}, nil
	} else if err != nil {
		return Changes{}, err
	}
	subject, err := readFileStatus(cmp.Or(r.SubjectPath, r.Path))
	if err != nil {
		return Changes{}, err
	}
	return compareContent(content, subject.id, readMachineHash()), nil
}

// compareContent also accepts the content of earlier releases, which can have a zero fileID or no machine hash.
func compareContent(content []byte, actualID fileID, machineHash []byte) Changes {
	var recordedID fileID
	if copy(recordedID[:], content) < len(recordedID) {
		return Changes{IsCopied: true}
	}
	recordedHash := content[len(recordedID):]
	return Changes{
		IsCopied:         recordedID != fileID{} && recordedID != actualID,
		IsOnOtherMachine: len(recordedHash) > 0 && !bytes.Equal(recordedHash, machineHash),
	}
}

// Write replaces the Record, atomically and durably. Call it only while the directory is known to be current.
func (r *Record) Write() error {
	if r == nil {
		return nil
	}
	nextPath := r.Path + ".next"
	// A file that an interrupted call has left is in the copies made since, so its creation time must not be reused.
	if err := os.RemoveAll(nextPath); err != nil {
		return err
	}
	err := writeContent(nextPath, cmp.Or(r.SubjectPath, nextPath))
	if err == nil {
		err = os.Rename(nextPath, r.Path)
	}
	if err == nil {
		err = r.writeChangeTime()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", r.Path, err)
	}
	return r.syncDirectory()
}

func (r *Record) syncDirectory() error {
	directory, err := os.Open(filepath.Dir(r.Path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func writeContent(path, subjectPath string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	subject, err := readFileStatus(subjectPath)
	if err == nil {
		_, err = file.Write(append(subject.id[:], readMachineHash()...))
	}
	return errors.Join(err, file.Sync(), file.Close())
}
