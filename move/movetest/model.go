package movetest

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// records maps keys to values.
type records map[string][]byte

func (r records) selectRanges(ranges ...*clusterpb.KeyRange) records {
	selected := maps.Clone(r)
	maps.DeleteFunc(selected, func(key string, _ []byte) bool { return !keyrange.ContainsKey(ranges, []byte(key)) })
	return selected
}

func (r records) computeSummary() *clusterpb.Summary {
	summary := &clusterpb.Summary{}
	for key, value := range r {
		digest.HashRecord([]byte(key), value).AddTo(summary)
	}
	return summary
}

// requireEqual fails the check at the first key whose value differs from that in expected.
func (r records) requireEqual(expected records, operation string) {
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		if value, isFound := r[key]; !isFound || string(value) != string(expected[key]) {
			failf("after %s, key %.40q has the value %.16x (found: %t), expected %.16x",
				operation, key, value, isFound, expected[key])
		}
	}
	for key := range r {
		if _, isExpected := expected[key]; !isExpected {
			failf("after %s, key %.40q has a value, expected none", operation, key)
		}
	}
}

// indexedMutations is one entry of a change index.
type indexedMutations struct {
	index     uint64
	mutations []*messagepb.Mutation
}

// model is what a correct store holds. Its change index is never trimmed.
type model struct {
	state       *clusterpb.StoreState
	records     records
	changeIndex []indexedMutations
}

func newModel() *model {
	return &model{state: &clusterpb.StoreState{Summary: &clusterpb.Summary{}}, records: records{}}
}

func (m *model) takeSnapshot() *model {
	return &model{storemachine.CopyState(m.state), maps.Clone(m.records), slices.Clone(m.changeIndex)}
}

func (m *model) applyWrite(index uint64, write *clusterpb.Write) storemachine.WriteResult {
	result, _, err := storemachine.ApplyWrite(m.state, index, write, true, nil)
	requireSuccess(err, "apply a write to the model")
	m.applyMutations(write.Mutations)
	return result
}

func (m *model) applyMutations(mutations []*messagepb.Mutation) {
	for _, mutation := range mutations {
		if previous, isFound := m.records[string(mutation.Key)]; isFound {
			digest.HashRecord(mutation.Key, previous).SubtractFrom(m.state.Summary)
			delete(m.records, string(mutation.Key))
		}
		if !mutation.Delete {
			digest.HashRecord(mutation.Key, mutation.Value).AddTo(m.state.Summary)
			m.records[string(mutation.Key)] = mutation.Value
		}
	}
	if m.state.Repair == nil {
		m.changeIndex = append(m.changeIndex, indexedMutations{m.state.AppliedIndex, mutations})
	}
}

// export is a host's transfer, with the content that its opaque files must have.
type export struct {
	transfer *clusterpb.Transfer
	chunks   map[*clusterpb.Chunk]records
	changes  []*messagepb.Mutation
}

func (m *model) applyTransfer(index uint64, received export) {
	accepted, state := storemachine.PlanTransfer(m.state, received.transfer)
	m.state, state.AppliedIndex = state, index
	for _, chunk := range accepted.Chunks {
		maps.Copy(m.records, received.chunks[chunk])
	}
	if accepted.Changes != nil {
		requireSuccess(storemachine.ApplyChanges(state, accepted.Changes, nil, nil), "apply changes to the model")
		m.applyMutations(slices.DeleteFunc(slices.Clone(received.changes), func(mutation *messagepb.Mutation) bool {
			return !keyrange.ContainsKey(state.Coverage, mutation.Key)
		}))
	}
}

// scanChanges is a storemachine.ChangeScanner.
func (m *model) scanChanges(from, through uint64, visit func(index uint64, key []byte, valueBytes int) bool) error {
	for _, entry := range m.changeIndex {
		for _, mutation := range entry.mutations {
			if entry.index > from && entry.index <= through && !visit(entry.index, mutation.Key, len(mutation.Value)) {
				return nil
			}
		}
	}
	return nil
}

// buildChangeBatch returns the batch for request, without a File, and the content of its file.
func (m *model) buildChangeBatch(
	request *clusterpb.ExportRequest_Changes, maxBytes int,
) (batch *clusterpb.ChangeBatch, content []*messagepb.Mutation) {
	buildFile := func(batch *clusterpb.ChangeBatch, keys []string, remainingBytes int) error {
		content, batch.LogicalBytes = nil, 0
		for _, key := range keys {
			value, isFound := m.records[key]
			if remainingBytes -= len(key) + len(value) + storemachine.RecordOverheadBytes; remainingBytes < 0 {
				return storemachine.ErrValuesGrew
			}
			batch.LogicalBytes += uint64(len(key) + len(value))
			content = append(content, &messagepb.Mutation{Key: []byte(key), Value: value, Delete: !isFound})
		}
		return nil
	}
	batch, err := storemachine.BuildChangeBatch(m.state, request, maxBytes, m.scanChanges, buildFile)
	requireSuccess(err, "export changes from the model")
	return batch, content
}

// generateKey returns one of 340 short keys. Many are prefixes of others, or have the lowest or highest byte.
func generateKey(random *rand.Rand) []byte {
	key := make([]byte, 1+random.IntN(4))
	for position := range key {
		key[position] = []byte{0x00, 0x01, 'k', 0xff}[random.IntN(4)]
	}
	return key
}

// generateBytes returns data that does not compress.
func generateBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, 0, length+8)
	for len(data) < length {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data[:length]
}

// generateWrite returns puts and deletions, among which a key can repeat and a value can be empty.
func generateWrite(random *rand.Rand) *clusterpb.Write {
	write := &clusterpb.Write{}
	for range 1 + random.IntN(8) {
		mutation := &messagepb.Mutation{Key: generateKey(random), Delete: random.IntN(4) == 0}
		if !mutation.Delete {
			mutation.Value = generateBytes(random, []int{0, 1, 40, 300, 300, 9000}[random.IntN(6)])
		}
		write.Mutations = append(write.Mutations, mutation)
	}
	return write
}
