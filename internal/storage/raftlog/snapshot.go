package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Reset replaces the snapshot and drops every entry. It sets hardState unless that is nil or empty.
func (l *Log) Reset(snapshot *raftpb.Snapshot, hardState *raftpb.HardState) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	m, err := l.resetState(snapshot, hardState)
	if err != nil {
		return fmt.Errorf("reset raft log to index %d: %w", snapshot.GetMetadata().GetIndex(), err)
	}
	return l.releaseSegments(m)
}

func (l *Log) resetState(snapshot *raftpb.Snapshot, hardState *raftpb.HardState) (manifest, error) {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	m := l.captureManifest(proto.CloneOf(snapshot))
	if !raft.IsEmptyHardState(hardState) {
		m.hardState = proto.CloneOf(hardState)
	}
	if err := l.commitManifest(m); err != nil {
		// Either manifest may be the durable one, and later records would be valid after only one.
		return manifest{}, l.segments.recordFailure(err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.snapshot, l.hardState = m.snapshot, m.hardState
	l.dropAllEntries()
	return m, nil
}

// dropAllEntries needs mutex.
func (l *Log) dropAllEntries() {
	l.index = entryIndex{maxSpanBytes: l.segments.limits.spanBytes, lastIndex: l.getSnapshotIndex()}
	l.cache = tailCache{}
}

// Truncate replaces the snapshot and drops the entries up to its index, at which the log must have
// an entry of its term. It does nothing if the current snapshot's index is at least as high.
// Append and Sync continue during its I/O. If it cannot write the manifest, the log remains usable.
func (l *Log) Truncate(snapshot *raftpb.Snapshot) error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	index := snapshot.GetMetadata().GetIndex()
	if firstIndex, _ := l.FirstIndex(); index < firstIndex {
		return nil
	}
	m, err := l.planTruncation(snapshot)
	if err == nil {
		err = l.commitManifest(m)
	}
	if err != nil {
		return fmt.Errorf("truncate raft log through index %d: %w", index, err)
	}

	l.appendMutex.Lock()
	l.mutex.Lock()
	l.snapshot = m.snapshot
	l.index.dropPrefix(index)
	l.cache.evictWhile(func(oldest cachedEntry) bool { return oldest.index <= index })
	l.mutex.Unlock()
	l.appendMutex.Unlock()
	return l.releaseSegments(m)
}

func (l *Log) planTruncation(snapshot *raftpb.Snapshot) (manifest, error) {
	snapshot = proto.CloneOf(snapshot) // before appendMutex, because it can be large
	index, expectedTerm := snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	term, err := l.Term(index)
	if err != nil {
		return manifest{}, err
	}
	if term != expectedTerm {
		return manifest{}, fmt.Errorf("entry has term %d, snapshot has term %d", term, expectedTerm)
	}
	m := l.captureManifest(snapshot)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// No span that outlives the truncation may start before replayOffset, because earlier segments are released.
	if index < l.index.lastIndex {
		m.replayOffset = l.index.spans[l.index.findSpan(index+1)].startOffset
	} else {
		l.index.canExtend = false
	}
	return m, nil
}

// captureManifest returns a manifest that owns snapshot and replays none of the current records.
// It needs appendMutex.
func (l *Log) captureManifest(snapshot *raftpb.Snapshot) manifest {
	offset := l.writer.appendedOffset.Load()
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return manifest{
		seed:         l.writer.seed,
		replayOffset: offset,
		syncedOffset: offset,
		snapshot:     raftpb.EnsureSnapshot(snapshot),
		hardState:    l.hardState,
		metadata:     l.metadata,
	}
}

func (l *Log) commitManifest(m manifest) error {
	if err := l.writer.syncThrough(m.syncedOffset); err != nil {
		return err
	}
	if err := replaceManifest(l.segments.fs, l.segments.directory, m); err != nil {
		return err
	}
	return l.segments.syncDirectory()
}

// releaseSegments releases the segments that the durable manifest m does not need.
func (l *Log) releaseSegments(m manifest) error {
	reserveManifestSpace(l.segments.fs, l.segments.directory, m)
	return l.segments.releaseBefore(m.replayOffset, l.writer.writtenOffset.Load())
}
