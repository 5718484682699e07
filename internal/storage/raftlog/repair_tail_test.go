package raftlog

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// damageStream inverts byteCount bytes of the stream from startOffset on.
func damageStream(t *testing.T, disk vfs.FS, startOffset, byteCount uint64) {
	for _, path := range listSegments(t, disk) {
		start, end, _ := parseSegmentName(disk.PathBase(path))
		for offset := max(start, startOffset); offset < min(end, startOffset+byteCount); offset++ {
			flipByte(t, disk, path, int64(offset-start))
		}
	}
}

func TestDamagedLastRecordsAreRepairedFromAPeer(t *testing.T) {
	original, _ := writeRepairableLog(t, 1)
	peer := openTestLog(t, original.CrashClone(vfs.CrashCloneCfg{}))
	shortPeer := openTestLog(t, original.CrashClone(vfs.CrashCloneCfg{}))
	entries, err := peer.Entries(39, 40, 0)
	requireNoError(t, errors.Join(err, shortPeer.Append(nil, entries)))
	requireRepair := func(offset, byteCount uint64) {
		t.Helper()
		disk := original.CrashClone(vfs.CrashCloneCfg{})
		damageStream(t, disk, offset, byteCount)
		l := openDamagedTestLog(t, disk)
		l.damage.gaps[0] = l.damage.gaps[0].AcceptStateLoss()
		if offset < peer.index.spans[len(peer.index.spans)-1].endOffset && repairFromPeer(l, shortPeer) == nil {
			t.Fatalf("a peer without the last entry repaired offset %d", offset)
		}
		requireNoError(t, repairFromPeer(l, peer))
		if _, lastIndex := getBounds(openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))); lastIndex != 40 {
			t.Fatalf("after the repair of offset %d, the log ends at index %d; expected 40", offset, lastIndex)
		}
	}
	// These cover the last entry, hard state and metadata, and then their whole block.
	endOffset := peer.index.spans[len(peer.index.spans)-1].endOffset
	for offset := endOffset - 530; offset < endOffset+90; offset += 7 {
		requireRepair(offset, 1)
	}
	requireRepair(endOffset-endOffset%blockBytes, blockBytes)
}

func TestDamagedLastEntryIsRepairedWithoutLossOfState(t *testing.T) {
	disk, expected := writeRepairableLog(t, 1)
	peer := openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	damageStream(t, disk, peer.index.spans[len(peer.index.spans)-1].endOffset-1, 1)
	requireNoError(t, repairFromPeer(openDamagedTestLog(t, disk), peer))
	if actual := describeLog(t, openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))); actual != expected {
		t.Fatalf("the repaired log is %s, expected %s", actual, expected)
	}
}

func TestEitherManifestRestoresTheOther(t *testing.T) {
	disk, _ := writeRepairableLog(t, 1)
	l := openTestLog(t, disk)
	requireNoError(t, l.Truncate(newSnapshot(30, 1)))
	expected := describeLog(t, l)
	for _, damageFile := range []func(path string){
		func(path string) { flipByte(t, disk, path, 0) },
		func(path string) { requireNoError(t, disk.Remove(path)) },
	} {
		for _, name := range []string{manifestName, manifestCopyName, manifestName} {
			requireNoError(t, l.Close())
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			damageFile(disk.PathJoin(testDirectory, name))
			if l = openTestLog(t, disk); describeLog(t, l) != expected {
				t.Fatalf("without %s, the log is %s; expected %s", name, describeLog(t, l), expected)
			}
		}
	}
}

func TestLogWithDifferingManifestsOpensOnAFullDisk(t *testing.T) {
	for _, name := range []string{manifestName, manifestCopyName} {
		disk, expected := writeRepairableLog(t, 1)
		flipByte(t, disk, disk.PathJoin(testDirectory, name), 0)
		l := openTestLog(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		})))
		if actual := describeLog(t, l); actual != expected {
			t.Errorf("without %s, the log is %s; expected %s", name, actual, expected)
		}
	}
}
