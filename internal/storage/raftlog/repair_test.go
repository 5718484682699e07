package raftlog

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"
)

// writeRepairableLog writes and closes a log of 40 entries in term, with hard states and metadata between them.
func writeRepairableLog(t *testing.T, term uint64) (fs *vfs.MemFS, description string) {
	fs = vfs.NewCrashableMem()
	l := openTestLog(t, fs)
	for index := uint64(1); index <= 40; index++ {
		entry := &raftpb.Entry{Index: new(index), Term: &term, Data: bytes.Repeat([]byte{byte(index)}, 500)}
		requireNoError(t, l.Append(&raftpb.HardState{Term: &term, Commit: new(index)}, []*raftpb.Entry{entry}))
		requireNoError(t, errors.Join(l.SetMetadata([]byte{byte(index)}), l.Sync()))
	}
	description = describeLog(t, l)
	requireNoError(t, l.Close())
	return fs, description
}

func openDamagedTestLog(t *testing.T, fs vfs.FS) *Log {
	t.Helper()
	l, err := OpenDamaged(fs, testDirectory)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, l.Close()) })
	if gaps := l.ListGaps(); len(gaps) != 1 {
		t.Fatalf("the log has the gaps %v, expected one", gaps)
	}
	return l
}

func repairFromPeer(l, peer *Log) error {
	return l.RepairGap(l.ListGaps()[0], func(low, high uint64, neighbors []Position) ([]*raftpb.Entry, error) {
		return peer.ReadIntactEntries(low, high, 1000, neighbors)
	})
}

func TestDamageIsRepairedFromAnotherDamagedLog(t *testing.T) {
	original, expected := writeRepairableLog(t, 1)
	paths := listSegments(t, original)
	peerDisk := original.CrashClone(vfs.CrashCloneCfg{})
	flipByte(t, peerDisk, paths[0], 1000)
	peer := openDamagedTestLog(t, peerDisk)
	requireRepair := func(disk *vfs.MemFS, fs vfs.FS) {
		t.Helper()
		requireNoError(t, repairFromPeer(openDamagedTestLog(t, fs), peer))
		if actual := describeLog(t, openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))); actual != expected {
			t.Fatalf("the repaired log is %s, expected %s", actual, expected)
		}
	}
	// These offsets cover the header and the payload of each kind of record.
	for offset := int64(0); offset < 600; offset += 5 {
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		flipByte(t, disk, paths[1], offset)
		requireRepair(disk, disk)
	}
	disk := original.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, disk.Remove(paths[1]))
	requireRepair(disk, disk)
	requireRepair(disk, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Path == paths[1] && operation.Offset == 0 {
			return syscall.EIO
		}
		return nil
	})))
}

func TestRepairRefusesWhatItCannotVerify(t *testing.T) {
	disk, _ := writeRepairableLog(t, 1)
	intact := openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	otherHistory, _ := writeRepairableLog(t, 2)
	flipByte(t, disk, listSegments(t, disk)[0], 1000)
	l := openDamagedTestLog(t, disk)
	if repairFromPeer(l, openTestLog(t, otherHistory)) == nil {
		t.Error("a log of another term repaired the gap")
	}
	requireNoError(t, l.DiscardDamagedSuffix())
	if _, lastIndex := getBounds(openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))); lastIndex != 1 {
		t.Errorf("the log's prefix ends at index %d, expected 1", lastIndex)
	}

	disk = vfs.NewCrashableMem()
	l = openTestLog(t, disk)
	requireNoError(t, l.Append(&raftpb.HardState{Term: new(uint64(1)), Vote: new(uint64(7))}, nil))
	appendSyncedEntry(t, l, nil)
	requireNoError(t, errors.Join(l.SetMetadata([]byte{1}), l.Close()))
	flipByte(t, disk, listSegments(t, disk)[0], headerBytes)
	if repairFromPeer(openDamagedTestLog(t, disk), intact) == nil {
		t.Error("a gap that held the last vote was repaired")
	}
}

func TestUncachedEntriesShareReads(t *testing.T) {
	disk, _ := writeRepairableLog(t, 1)
	readCount := 0
	l := openTestLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".segment") {
			readCount++
		}
		return nil
	})))
	readCount = 0
	if entries, err := l.Entries(1, 41, math.MaxUint64); len(entries) != 40 || readCount != 4 {
		t.Errorf("Entries returned %d entries and %v in %d reads, expected one read for each of 4 segments",
			len(entries), err, readCount)
	}
}
