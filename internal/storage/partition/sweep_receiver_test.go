package partition

import "testing"

func TestSmallStoreSweepsWhileItReceivesChanges(t *testing.T) {
	t.Parallel()
	const liveBytes, obsoleteBytes = 300e6, 150e6
	usage := spaceUsage{tableBytes: liveBytes + obsoleteBytes, liveBytes: liveBytes, obsoleteBytes: obsoleteBytes}
	usage.levelZero.Sublevels, usage.levelZero.TablesSize = minSweepSublevels, obsoleteBytes
	source := newScrubbedSource(t)
	destination := newDestination(source)
	if destination.needsSweep(usage) {
		t.Error("the store sweeps before any change batch")
	}
	destination.receiveTables(source)
	waitUntil(t, "a change batch makes a sweep due", func() bool {
		source.write(newPut(formatKey(0), nil))
		destination.catchUp(source)
		return destination.needsSweep(usage)
	})
}
