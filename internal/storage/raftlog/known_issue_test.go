package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// See journal/bug-damaged-log-discarded-whole.md.
func TestKnownIssueDamagedLastEntryIsNotRepairedFromAPeer(t *testing.T) {
	disk, _ := writeRepairableLog(t, 1)
	peer := openTestLog(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	offset := peer.index.spans[len(peer.index.spans)-1].endOffset - 1
	for _, path := range listSegments(t, disk) {
		if start, end, _ := parseSegmentName(disk.PathBase(path)); start <= offset && offset < end {
			flipByte(t, disk, path, int64(offset-start))
		}
	}
	knownissue.ExpectFailure(t, repairFromPeer(openDamagedTestLog(t, disk), peer))
}

func TestKnownIssueDamagedManifestLosesTheLog(t *testing.T) {
	disk, _ := writeRepairableLog(t, 1)
	flipByte(t, disk, disk.PathJoin(testDirectory, manifestName), 0)
	l, err := OpenDamaged(disk, testDirectory)
	if err == nil {
		requireNoError(t, l.Close())
	}
	knownissue.ExpectFailure(t, err)
}
