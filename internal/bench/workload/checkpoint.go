package workload

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const checkpointFormatVersion = 1

// checkpoint is the state of a Model.
type checkpoint struct {
	Identity                checkpointIdentity
	LiveKeyCount, LiveBytes int64
	Keys                    []checkpointKey
	Writes                  []checkpointWrite
}

// checkpointIdentity must be equal when a checkpoint is encoded and restored.
type checkpointIdentity struct {
	FormatVersion  int
	Shape          Shape
	Seed, KeyCount uint64
	// PartitionVersion rises with every write to the partition.
	PartitionVersion uint64
}

type checkpointKey struct {
	Index                            uint64
	NextGeneration, HighestConfirmed uint32
}

type checkpointWrite struct {
	Index                 uint64
	Generation, Successor uint32
}

func (m *Model) readIdentity(ctx context.Context, store Store) (checkpointIdentity, error) {
	page, err := scanPage(ctx, store, &bulkmoverpb.ScanRequest{Partition: m.Partition, Limit: 1})
	return checkpointIdentity{checkpointFormatVersion, m.Shape, m.seed, m.KeyCount, page.GetVersion()}, err
}

// EncodeCheckpoint returns the state of a loaded model, for RestoreCheckpoint. No request may be in flight.
func (m *Model) EncodeCheckpoint(ctx context.Context, store Store) ([]byte, error) {
	identity, err := m.readIdentity(ctx, store)
	if err != nil {
		return nil, err
	}
	return m.encodeState(identity)
}

// EncodeState returns the state of a loaded model, for ReplaceState in another process. No request may be in flight.
func (m *Model) EncodeState() ([]byte, error) { return m.encodeState(checkpointIdentity{}) }

func (m *Model) encodeState(identity checkpointIdentity) ([]byte, error) {
	saved := checkpoint{Identity: identity, LiveKeyCount: m.liveKeyCount.Load(), LiveBytes: m.liveBytes.Load()}
	for i := range m.shards {
		for index, state := range m.shards[i].keys {
			saved.Keys = append(saved.Keys, checkpointKey{index, state.nextGeneration, state.highestConfirmed})
		}
		for id, successor := range m.shards[i].successors {
			saved.Writes = append(saved.Writes, checkpointWrite{id.index, id.generation, successor})
		}
	}
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(saved)
	return encoded.Bytes(), err
}

// RestoreCheckpoint replaces Load or Resume on a new model, without a scan. It reports false and changes
// nothing if encoded belongs to another dataset, or if the partition was written after EncodeCheckpoint.
func (m *Model) RestoreCheckpoint(ctx context.Context, store Store, encoded []byte) (bool, error) {
	saved, err := m.decodeCheckpoint(encoded)
	if err != nil {
		return false, err
	}
	if identity, err := m.readIdentity(ctx, store); err != nil || identity != saved.Identity {
		return false, err
	}
	m.adoptCheckpoint(saved)
	return true, nil
}

// ReplaceState takes the result of EncodeState for the same dataset. No request may be in flight.
func (m *Model) ReplaceState(encoded []byte) error {
	saved, err := m.decodeCheckpoint(encoded)
	if err == nil {
		m.adoptCheckpoint(saved)
	}
	return err
}

func (m *Model) decodeCheckpoint(encoded []byte) (saved checkpoint, _ error) {
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&saved); err != nil {
		return saved, fmt.Errorf("decode the model checkpoint of partition %q: %w", m.Partition, err)
	}
	return saved, nil
}

func (m *Model) adoptCheckpoint(saved checkpoint) {
	for index := range m.shards {
		clear(m.shards[index].keys)
		clear(m.shards[index].successors)
	}
	m.liveKeyCount.Store(saved.LiveKeyCount)
	m.liveBytes.Store(saved.LiveBytes)
	for _, key := range saved.Keys {
		m.getShard(key.Index).keys[key.Index] = keyState{key.NextGeneration, key.HighestConfirmed}
	}
	for _, write := range saved.Writes {
		m.getShard(write.Index).successors[writeID{write.Index, write.Generation}] = write.Successor
	}
}
