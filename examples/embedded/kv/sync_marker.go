package kv

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
)

// logPosition identifies a log entry.
type logPosition struct{ Term, Index uint64 }

// isBefore is the order by which Raft compares two logs in an election.
func (p logPosition) isBefore(other logPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

func getLaterPosition(first, second logPosition) logPosition {
	if first.isBefore(second) {
		return second
	}
	return first
}

// syncedState is the highest term and log position that a node can have acknowledged.
type syncedState struct {
	Term uint64
	Last logPosition
}

func (s *syncedState) raiseTo(reached syncedState) {
	s.Term, s.Last = max(s.Term, reached.Term), getLaterPosition(s.Last, reached.Last)
}

// markerContent is the content of a syncMarker's file.
type markerContent struct {
	// DirectoryChecksum shows that another directory has been used at the node's address since.
	DirectoryChecksum uint32
	State             syncedState
}

// syncMarker keeps a node's syncedState in a file that survives the process, but neither a reboot nor a backup. The
// state is raised after each sync of the log and before its acknowledgement, and is never lowered.
type syncMarker struct {
	mutex                sync.Mutex
	content              markerContent
	file, persistentFile *os.File
	// groupIdentity follows content in file.
	groupIdentity uint64
	// isComplete is true once content covers all earlier runs of the node. Only then is it written.
	isComplete bool
}

// openFile returns the state that an earlier run has left, or nil if there is none. Unless groupIdentity is nil, it
// discards the state of another group.
func (m *syncMarker) openFile(config Config, groupIdentity *uint64) (*syncedState, error) {
	directory, err := filepath.Abs(config.Directory)
	if err != nil {
		return nil, err
	}
	m.content.DirectoryChecksum = crc32.ChecksumIEEE([]byte(directory))
	if m.file, err = openMarkerFile(config.Self.GetMarkerPath()); err != nil {
		return nil, err
	}
	var stored markerContent
	err = binary.Read(m.file, binary.BigEndian, &stored)
	if errors.Is(err, io.EOF) || err == nil && stored.DirectoryChecksum != m.content.DirectoryChecksum {
		return nil, m.file.Truncate(0)
	}
	if err != nil || groupIdentity == nil {
		return &stored.State, err
	}
	var storedIdentity uint64
	if err := binary.Read(m.file, binary.BigEndian, &storedIdentity); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if storedIdentity != *groupIdentity {
		return nil, m.file.Truncate(0)
	}
	return &stored.State, nil
}

func (m *syncMarker) setGroupIdentity(identity uint64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.groupIdentity = identity
	return m.writeFile()
}

func (m *syncMarker) getState() syncedState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.content.State
}

func (m *syncMarker) raiseState(reached syncedState) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.content.State.raiseTo(reached)
	return m.writeFile()
}

func (m *syncMarker) markComplete() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isComplete = true
	return m.writeFile()
}

func (m *syncMarker) writeFile() error {
	if !m.isComplete {
		return nil
	}
	encoded, err := binary.Append(nil, binary.BigEndian, m.content)
	if err == nil {
		_, err = m.file.WriteAt(binary.BigEndian.AppendUint64(encoded, m.groupIdentity), 0)
	}
	if err == nil {
		_, err = m.persistentFile.WriteAt(appendChecksum(encoded), 0)
	}
	return err
}
