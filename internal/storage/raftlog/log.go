// Package raftlog is the durable Raft log of one replica. It implements raft.Storage.
//
// A Log owns its directory. The log is one stream of checksummed records, addressed by an offset
// that only rises and stored in segment files that are named after the offsets they hold. A manifest
// file has the snapshot and the offset at which replay starts.
//
// Append and SetMetadata are each atomic, visible on return and durable after the next Sync. Power
// loss keeps a prefix of them. Reset and Truncate are atomic and durable on return. After a failed
// write or sync of the stream every later mutation fails. All methods are safe for concurrent use,
// and readers never wait for a write or a sync.
package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

var (
	// ErrCorrupt reports damage to data that is known to have been durable.
	ErrCorrupt = errors.New("raft log is corrupt")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("raft log is closed")
)

// Log is a Raft log. Lock order: manifestMutex, appendMutex, the writer's locks; mutex is a leaf.
type Log struct {
	segments *segmentSet
	writer   *writer
	// damage is nil unless the log is from OpenDamaged.
	damage *damage

	// manifestMutex serializes Reset, Truncate and Close, and guards isClosed.
	manifestMutex sync.Mutex
	isClosed      bool
	// appendMutex keeps the order of records equal to the order of updates to the fields below.
	appendMutex sync.Mutex

	// mutex guards the fields below. It is never held during I/O or encoding.
	mutex sync.RWMutex
	// snapshot, hardState and metadata are replaced, never modified.
	snapshot  *raftpb.Snapshot
	hardState *raftpb.HardState
	metadata  []byte
	index     entryIndex
	cache     tailCache
}

// Append adds entries, replacing those from the same index on, and sets hardState unless it is nil
// or empty. It ignores entries at or below the snapshot index. The caller must not modify the
// entries afterwards.
func (l *Log) Append(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	if err := l.bufferEntries(hardState, entries); err != nil {
		return err
	}
	err := l.writer.flushIfFull()
	l.trimCache()
	return err
}

func (l *Log) bufferEntries(hardState *raftpb.HardState, entries []*raftpb.Entry) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	entries, err := l.selectNewEntries(entries)
	if err != nil {
		return err
	}
	records := make([]record, 0, len(entries)+1)
	for _, entry := range entries {
		records = append(records, record{kind: kindEntry, message: entry})
	}
	hasHardState := !raft.IsEmptyHardState(hardState)
	if hasHardState {
		hardState = proto.CloneOf(hardState)
		records = append(records, record{kind: kindHardState, message: hardState})
		if len(entries) == 0 {
			records = append(records, newEndRecord(l.GetLastPosition()))
		}
	}
	if err := l.writer.appendBatch(records); err != nil {
		return err
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, entry := range entries {
		offset, sizeBytes := records[i].offset, records[i].sizeBytes
		l.index.addEntry(entry.GetIndex(), entry.GetTerm(), offset, sizeBytes)
		l.cache.addEntry(newCachedEntry(entry, offset+sizeBytes, sizeBytes-headerBytes))
	}
	if hasHardState {
		l.hardState = hardState
	}
	return nil
}

// selectNewEntries checks that entries leave no gap, and returns those after the snapshot.
func (l *Log) selectNewEntries(entries []*raftpb.Entry) ([]*raftpb.Entry, error) {
	if len(entries) == 0 {
		return nil, nil
	}
	firstIndex := entries[0].GetIndex()
	for i, entry := range entries {
		if expected := firstIndex + uint64(i); entry.GetIndex() != expected {
			return nil, fmt.Errorf("append: entries[%d] has index %d, expected %d", i, entry.GetIndex(), expected)
		}
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if firstIndex > l.index.lastIndex+1 {
		return nil, fmt.Errorf("append: index %d leaves a gap after last index %d", firstIndex, l.index.lastIndex)
	}
	if snapshotIndex := l.getSnapshotIndex(); firstIndex <= snapshotIndex {
		entries = entries[min(snapshotIndex+1-firstIndex, uint64(len(entries))):]
	}
	return entries, nil
}

func (l *Log) trimCache() {
	writtenOffset := l.writer.writtenOffset.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cache.evictWhile(func(oldest cachedEntry) bool {
		return l.cache.sizeBytes > l.segments.limits.cacheBytes && oldest.endOffset <= writtenOffset
	})
}

// Sync makes every earlier Append and SetMetadata durable. It does no I/O if they already are.
func (l *Log) Sync() error {
	return l.writer.syncAll()
}

// GetSyncedOffset returns the stream offset through which the log is durable. It never falls, also across Open.
func (l *Log) GetSyncedOffset() uint64 { return l.writer.syncedOffset.Load() }

// SetSyncObserver calls observe with the synced offset now, and after each sync before any caller learns of that sync.
// An error of observe is a failed sync.
func (l *Log) SetSyncObserver(observe func(syncedOffset uint64) error) error {
	l.writer.syncMutex.Lock()
	defer l.writer.syncMutex.Unlock()
	l.writer.observeSync = observe
	return l.segments.recordFailure(observe(l.GetSyncedOffset()))
}

// SetMetadata replaces a small opaque record, which survives Reset and Truncate.
func (l *Log) SetMetadata(data []byte) error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	data = bytes.Clone(data)
	records := []record{{kind: kindMetadata, data: data}, newEndRecord(l.GetLastPosition())}
	if err := l.writer.appendBatch(records); err != nil {
		return err
	}
	l.mutex.Lock()
	l.metadata = data
	l.mutex.Unlock()
	return l.writer.flushIfFull()
}

// GetMetadata returns a copy of the last record given to SetMetadata, or nil if that is empty.
func (l *Log) GetMetadata() []byte {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return append([]byte(nil), l.metadata...)
}

// GetSizeBytes returns the stored size of the entries held. It is 0 if there are none; otherwise
// each truncation or overwrite boundary can contribute an error below 32 KiB.
func (l *Log) GetSizeBytes() uint64 {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.index.sizeBytes
}

// Close syncs the log and closes its files. It returns the log's permanent failure, if there is one.
func (l *Log) Close() error {
	l.manifestMutex.Lock()
	defer l.manifestMutex.Unlock()
	if l.isClosed {
		return nil
	}
	l.isClosed = true
	if l.damage != nil {
		return l.segments.closeSegments()
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	err := l.writer.syncAll()
	if err == nil {
		// Without a later record, damage to the last synced batches would look like a torn tail. The padding puts
		// that record in another block. Its own loss is harmless, so the sync observer does not learn of it.
		records := []record{{kind: kindClose, data: zeros[:blockBytes]}, newEndRecord(l.GetLastPosition())}
		err = errors.Join(l.SetSyncObserver(func(uint64) error { return nil }), l.writer.appendBatch(records),
			l.writer.syncAll())
	}
	l.writer.stop()
	return errors.Join(err, l.segments.closeSegments())
}
