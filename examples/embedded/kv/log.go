package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// replacementSteps gives a member a log that holds everything that it can have acknowledged.
const replacementSteps = "Run all other members until a write succeeds. Then move this node's directory away, and start " +
	"the node, which copies the log and the records. If the others elect no leader, follow the steps in their logs"

// LogStore adds a checksum to each entry, because Bolt has none. It uses the entry's Extensions for that.
type LogStore struct {
	*raftboltdb.BoltStore
	// endFile holds an index that the log is known to reach.
	endFile *os.File
	// electionStateMutex serializes the calls of setValues.
	electionStateMutex *sync.Mutex
	marker             *syncMarker
	// isEndDeleted is true from a deletion of the last entry until the next append.
	isEndDeleted *atomic.Bool
}

func computeChecksum(entry *raft.Log) []byte {
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(entry.Type)}, entry.Index), entry.Term)
	return binary.BigEndian.AppendUint32(nil, crc32.Update(crc32.ChecksumIEEE(header), crc32.IEEETable, entry.Data))
}

// isEntryIntact verifies the stored entry at index. One of an earlier release has no checksum.
func isEntryIntact(index uint64, entry *raft.Log) bool {
	return entry.Index == index && (len(entry.Extensions) == 0 || bytes.Equal(entry.Extensions, computeChecksum(entry)))
}

// StoreLog implements raft.LogStore.
func (s LogStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

// StoreLogs implements raft.LogStore. After an error, Raft keeps the last index from before the call and before a
// preceding DeleteRange. If that is not the log's, the process ends.
func (s LogStore) StoreLogs(entries []*raft.Log) error {
	stored := make([]*raft.Log, len(entries))
	for index, entry := range entries {
		stored[index] = new(*entry)
		stored[index].Extensions = computeChecksum(entry)
	}
	err := s.BoltStore.StoreLogs(stored)
	if len(entries) == 0 || err != nil && !s.isEndDeleted.Load() {
		return err
	}
	if last := entries[len(entries)-1]; err == nil {
		err = errors.Join(s.recordEnd(last.Index), s.marker.raiseState(syncedState{Last: logPosition{last.Term, last.Index}}))
	}
	if err != nil {
		log.Fatalf("append to the log: %v. If a disk is full, free space and start the node again", err)
	}
	s.isEndDeleted.Store(false)
	return nil
}

// GetLog implements raft.LogStore. It ends the process if the entry is damaged.
func (s LogStore) GetLog(index uint64, entry *raft.Log) error {
	if err := s.BoltStore.GetLog(index, entry); err != nil {
		return err
	}
	if !isEntryIntact(index, entry) {
		log.Fatalf("log entry %d is damaged. %s", index, replacementSteps)
	}
	entry.Extensions = nil
	return nil
}

// discardUnconfirmedEntries deletes the entries through snapshot.Index, except those that lead up to the snapshot's
// own last entry without a gap.
//
// hashicorp/raft keeps a deposed leader's uncommitted entries below a snapshot that it receives, and later sends them
// to others as committed. Its remedy, raft.MonotonicLogStore, deletes the whole log. After a delayed snapshot, that
// includes later entries which the node has acknowledged.
func (s LogStore) discardUnconfirmedEntries(snapshot *raft.SnapshotMeta) error {
	for index := snapshot.Index; index > 0; index-- {
		var entry raft.Log
		err := s.GetLog(index, &entry)
		if errors.Is(err, raft.ErrLogNotFound) || err == nil && index == snapshot.Index && entry.Term != snapshot.Term {
			return s.DeleteRange(0, index)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// logCleaningMachine calls discardUnconfirmedEntries before each Restore: at a start, and for a received snapshot.
type logCleaningMachine struct {
	raft.FSM
	log       LogStore
	snapshots raft.SnapshotStore
	transport *guardedTransport
}

func (m logCleaningMachine) Restore(content io.ReadCloser) error {
	newestFirst, err := m.snapshots.List()
	if len(newestFirst) > 0 {
		err = m.log.discardUnconfirmedEntries(newestFirst[0])
	}
	if err == nil {
		err = m.FSM.Restore(content)
	}
	if err != nil {
		// Raft would continue with a state machine that can have lost its records, and take its next snapshot from that.
		log.Fatalf("restore a snapshot: %v. If the disk is full, free space and start the node again. Otherwise: %s", err, replacementSteps)
	}
	if len(newestFirst) > 0 {
		m.transport.restoredPosition.Store(&logPosition{newestFirst[0].Term, newestFirst[0].Index})
	}
	return nil
}
