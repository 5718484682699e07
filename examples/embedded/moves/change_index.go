package moves

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"

	"github.com/dgraph-io/badger/v4"

	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

// The change index has one item for each log index that wrote a key. Its value is a list of records, each with a
// written key and, as its value, the size of the written value.
const (
	// The smaller limit lets a follower repair after a short absence. The larger one applies during a move.
	changeIndexBytes, retainedChangeIndexBytes = 4 << 20, 1 << 30
	// trimBytes is how far below its limit a trim leaves the change index.
	trimBytes = 256 << 10
)

func encodeIndex(index uint64) []byte { return binary.BigEndian.AppendUint64(nil, index) }

// recordChanges lists the keys of records at the applied index. The records of a repair belong to no log index.
func (m mutation) recordChanges(records []kv.Record) error {
	if len(records) == 0 || m.next.Repair != nil {
		return nil
	}
	var encoded []byte
	for _, record := range records {
		size := binary.BigEndian.AppendUint32(nil, uint32(len(record.Value)))
		encoded = kv.AppendRecord(encoded, kv.Record{Key: record.Key, Value: size})
	}
	m.next.ChangeIndexAddedBytes += uint64(len(encoded))
	change := kv.Record{Key: encodeIndex(m.next.AppliedIndex), Value: encoded}
	return kv.WriteRecord(m.transaction, newPrefix(m.id, changeTag), change)
}

// trimChangeIndex raises the floor of a change index that is over its limit.
func (m mutation) trimChangeIndex() error {
	state, limitBytes := m.next, uint64(changeIndexBytes)
	if m.retainsChanges.Load() {
		limitBytes = retainedChangeIndexBytes
	}
	if state.ChangeIndexAddedBytes-state.ChangeIndexTrimmedBytes <= limitBytes {
		return nil
	}
	prefix, start := newPrefix(m.id, changeTag), encodeIndex(state.ChangeIndexFloor+1)
	return kv.VisitItems(m.transaction, prefix, start, nil, func(key []byte, item *badger.Item) (bool, error) {
		state.ChangeIndexFloor = binary.BigEndian.Uint64(key)
		err := kv.VisitValue(item, func(value []byte) { state.ChangeIndexTrimmedBytes += uint64(len(value)) })
		return state.ChangeIndexAddedBytes-state.ChangeIndexTrimmedBytes > limitBytes-trimBytes, markDamage(err)
	})
}

// deleteTrimmedChanges deletes the items in (from, through]. Nothing reads them, so a failure costs only space.
func (s *store) deleteTrimmedChanges(from, through uint64) {
	if from == through {
		return
	}
	prefix, start, end := newPrefix(s.id, changeTag), encodeIndex(from+1), encodeIndex(through+1)
	if err := deleteKeys(context.Background(), s.database, s.flushMutex, prefix, start, end, pacing.Unlimited{}); err != nil {
		slog.Error("deleting trimmed changes failed", "store", s.id, "error", err)
	}
}

// scanChanges is a storemachine.ChangeScanner.
func (v *view) scanChanges(from, through uint64, visit func(index uint64, key []byte, valueBytes int) bool) error {
	prefix, start, end := newPrefix(v.id, changeTag), encodeIndex(from+1), encodeIndex(through+1)
	return kv.VisitItems(v.transaction, prefix, start, end, func(index []byte, item *badger.Item) (bool, error) {
		var encoded []byte
		if err := kv.VisitValue(item, func(value []byte) { encoded = bytes.Clone(value) }); err != nil {
			return false, err
		}
		records, err := kv.DecodeRecords(encoded)
		for _, record := range records {
			if !visit(binary.BigEndian.Uint64(index), record.Key, int(binary.BigEndian.Uint32(record.Value))) {
				return false, nil
			}
		}
		return true, err
	})
}
