package kv

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"

	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// The term and the vote are one item: a checksum, and a JSON object of Raft's keys and values. With separate items, a
// damaged key would look like a node that has never voted.
const (
	electionStateKey = "ElectionState"
	// supersededValue replaces the term of an earlier release, which must not stand in for a lost election state. It is
	// shorter than a term, so that release cannot start with it.
	supersededValue = "-"
	// hashicorp/raft stores its vote under these keys.
	voteTermKey, voteCandidateKey = "LastVoteTerm", "LastVoteCand"
)

var errDamagedElectionState = errors.New("the stored term and vote are missing or do not match their checksum")

func (s LogStore) readElectionState() (state map[string][]byte, err error) {
	encoded, err := s.BoltStore.Get([]byte(electionStateKey))
	if err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return nil, err
	}
	if len(encoded) < crc32.Size || binary.BigEndian.Uint32(encoded) != crc32.ChecksumIEEE(encoded[crc32.Size:]) {
		return nil, fmt.Errorf("%w. %s", errDamagedElectionState, replacementSteps)
	}
	err = json.Unmarshal(encoded[crc32.Size:], &state)
	return state, err
}

func (s LogStore) writeElectionState(state map[string][]byte) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	checksum := binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(encoded))
	return s.BoltStore.Set([]byte(electionStateKey), append(checksum, encoded...))
}

// initializeElectionState verifies the election state. For a new log, or one of an earlier release, it first creates it.
func (s LogStore) initializeElectionState() error {
	earlierState := map[string][]byte{}
	for _, key := range []string{string(currentTermKey), voteTermKey, voteCandidateKey} {
		if value, err := s.BoltStore.Get([]byte(key)); err == nil {
			earlierState[key] = value
		} else if !errors.Is(err, raftboltdb.ErrKeyNotFound) {
			return err
		}
	}
	isSuperseded := string(earlierState[string(currentTermKey)]) == supersededValue
	if _, err := s.BoltStore.Get([]byte(electionStateKey)); errors.Is(err, raftboltdb.ErrKeyNotFound) && !isSuperseded {
		if err := s.writeElectionState(earlierState); err != nil {
			return err
		}
	}
	if _, err := s.readElectionState(); err != nil || isSuperseded {
		return err
	}
	return s.BoltStore.Set(currentTermKey, []byte(supersededValue))
}

// Set implements raft.StableStore.
func (s LogStore) Set(key, value []byte) error {
	return s.setValues(map[string][]byte{string(key): value})
}

// abstainThroughTerm enters term with a vote for no member, because a lost part of the log can hold a vote in it.
func (s LogStore) abstainThroughTerm(term uint64) error {
	encoded := binary.BigEndian.AppendUint64(nil, term)
	return s.setValues(map[string][]byte{string(currentTermKey): encoded, voteTermKey: encoded, voteCandidateKey: []byte("-")})
}

func (s LogStore) setValues(values map[string][]byte) error {
	s.electionStateMutex.Lock()
	defer s.electionStateMutex.Unlock()
	state, err := s.readElectionState()
	if err != nil {
		return err
	}
	maps.Copy(state, values)
	return s.writeElectionState(state)
}

// Get implements raft.StableStore.
func (s LogStore) Get(key []byte) ([]byte, error) {
	state, err := s.readElectionState()
	value, isPresent := state[string(key)]
	if err == nil && !isPresent {
		err = raftboltdb.ErrKeyNotFound
	}
	return value, err
}

// SetUint64 implements raft.StableStore. Each number that Raft stores is a term.
func (s LogStore) SetUint64(key []byte, value uint64) error {
	if err := s.Set(key, binary.BigEndian.AppendUint64(nil, value)); err != nil {
		return err
	}
	return s.marker.raiseState(syncedState{Term: value})
}

// GetUint64 implements raft.StableStore.
func (s LogStore) GetUint64(key []byte) (value uint64, err error) {
	encoded, err := s.Get(key)
	if err == nil {
		_, err = binary.Decode(encoded, binary.BigEndian, &value)
	}
	return value, err
}
