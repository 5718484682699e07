package origin

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// clockTickDuration exceeds the resolution of creation times.
const clockTickDuration = 20 * time.Millisecond

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireChanges(t *testing.T, record *Record, expected Changes) {
	t.Helper()
	if actual, err := record.DetectChanges(); actual != expected || err != nil {
		t.Fatalf("%s has the changes %+v with error %v; expected %+v", record.Path, actual, err, expected)
	}
}

func TestCopyIsDetectedUntilItIsRecorded(t *testing.T) {
	for _, hasSubject := range []bool{false, true} {
		newRecord := func(directory string) *Record {
			record := &Record{Path: filepath.Join(directory, "origin")}
			if hasSubject {
				record.SubjectPath = filepath.Join(directory, "log")
			}
			return record
		}
		original, copied, renamed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "renamed")
		requireNoError(t, os.WriteFile(filepath.Join(original, "log"), nil, 0o600))
		requireChanges(t, newRecord(original), Changes{})
		requireNoError(t, newRecord(original).Write())
		time.Sleep(clockTickDuration)
		requireNoError(t, os.CopyFS(copied, os.DirFS(original)))
		requireNoError(t, os.Rename(original, renamed))
		requireNoError(t, os.Chmod(newRecord(renamed).Path, 0o400))

		requireChanges(t, newRecord(renamed), Changes{})
		requireChanges(t, newRecord(copied), Changes{IsCopied: true})
		requireNoError(t, newRecord(copied).Write())
		requireChanges(t, newRecord(copied), Changes{})
	}
}

func TestRestoreOverTheExistingFileIsDetected(t *testing.T) {
	record := &Record{Path: filepath.Join(t.TempDir(), "origin")}
	requireNoError(t, record.Write())
	backup, err := os.ReadFile(record.Path)
	requireNoError(t, err)
	time.Sleep(clockTickDuration)
	requireNoError(t, record.Write())
	requireNoError(t, os.WriteFile(record.Path, backup, 0o600))
	requireChanges(t, record, Changes{IsCopied: true})
}

func TestInodeNumberReplacesOnlyAMissingCreationTime(t *testing.T) {
	for _, test := range []struct {
		status          unix.Statx_t
		expectsInodeUse bool
	}{
		{unix.Statx_t{Mask: unix.STATX_BTIME, Btime: unix.StatxTimestamp{Sec: 5}}, false},
		{unix.Statx_t{Mask: unix.STATX_BTIME}, true},
		{unix.Statx_t{Btime: unix.StatxTimestamp{Sec: 5}}, true},
	} {
		other := test.status
		other.Ino++
		if usesInode := encodeFileID(&test.status) != encodeFileID(&other); usesInode != test.expectsInodeUse {
			t.Errorf("the ID of %+v depends on the inode number: %t; expected %t", test.status, usesInode, test.expectsInodeUse)
		}
	}
}

func FuzzCompareContent(f *testing.F) {
	id, machineHash := fileID{1}, []byte("machine")
	for content, expected := range map[string]Changes{
		string(id[:]) + "machine":           {},
		string(id[:]):                       {},
		string(make([]byte, len(id))):       {},
		string(id[:]) + "other":             {IsOnOtherMachine: true},
		"\x02" + string(id[1:]) + "machine": {IsCopied: true},
		"":                                  {IsCopied: true},
	} {
		if actual := compareContent([]byte(content), id, machineHash); actual != expected {
			f.Errorf("content %q has the changes %+v; expected %+v", content, actual, expected)
		}
		f.Add([]byte(content))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if !compareContent(content, id, machineHash).IsCopied &&
			!bytes.HasPrefix(content, id[:]) && !bytes.HasPrefix(content, make([]byte, len(id))) {
			t.Errorf("content %q of another file does not count as a copy", content)
		}
	})
}
