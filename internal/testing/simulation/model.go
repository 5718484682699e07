package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// partitionShape sets the modelled sizes. Even keys are large and odd keys are small.
type partitionShape struct {
	keyCount                           int
	largeRecordBytes, smallRecordBytes uint64
	// maxSplitBytes is the size of the ranges of an imprecise SplitRange; 0 if all are precise.
	maxSplitBytes uint64
}

func (p partitionShape) getRecordBytes(key int) uint64 {
	if key%2 == 0 {
		return p.largeRecordBytes
	}
	return p.smallRecordBytes
}

// getInitialValue leaves every other small key absent. Written values stay below 1<<32.
func (p partitionShape) getInitialValue(key int) uint64 {
	if key%4 == 3 {
		return 0
	}
	return 1<<32 + uint64(key)
}

// revision is a key's value from a version or a log index on.
type revision struct{ since, value uint64 }

// keyHistory is in order of since. The key is absent before its first revision.
type keyHistory []revision

func (h keyHistory) countThrough(position uint64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].since > position })
}

func (h keyHistory) getValueAt(position uint64) uint64 {
	if count := h.countThrough(position); count > 0 {
		return h[count-1].value
	}
	return 0
}

// hasValueSince reports whether the key had value at position or was given it later.
func (h keyHistory) hasValueSince(position, value uint64) bool {
	return h.getValueAt(position) == value ||
		slices.ContainsFunc(h[h.countThrough(position):], func(later revision) bool { return later.value == value })
}

// partitionModel is the partition as one sequential register, independent of groups, stores and digests.
type partitionModel struct {
	partitionShape
	name string
	// The model is that of the keys [startKey, endKey). nextRange has the following ones, and is nil for the last range.
	startKey, endKey int
	nextRange        *partitionModel
	// isChangingBounds is true during a split or a merge. mergedInto is nil until the range has ended in a merge.
	isChangingBounds bool
	mergedInto       *partitionModel
	mergeCount       int
	// version counts the committed writes, and histories holds each key's values by version.
	version   uint64
	histories []keyHistory
	// outcomes maps each write that has applied to its outcome, and refused holds those that must not apply.
	outcomes map[*clusterpb.Write]storemachine.Outcome
	refused  map[*clusterpb.Write]bool
	// writePosition is the latest that a response has carried.
	writePosition uint64

	// owner is the group that serves the partition or, in a cutover, served it last.
	owner *group
	epoch uint64
	// moves is in order of ID.
	moves []*moveRecord

	// lastAcknowledgedAt is 0 until a write is acknowledged.
	lastAcknowledgedAt, longestWriteGap time.Duration
}

func (s *simulation) createPartition(shape partitionShape, owner *group) {
	shape.maxSplitBytes = cmp.Or(shape.maxSplitBytes, transfer.ChunkBytes)
	model := &partitionModel{
		partitionShape: shape, name: fmt.Sprintf("p%d", len(s.models)), owner: owner, endKey: shape.keyCount,
		outcomes: map[*clusterpb.Write]storemachine.Outcome{}, refused: map[*clusterpb.Write]bool{},
	}
	for key := range shape.keyCount {
		model.histories = append(model.histories, keyHistory{{0, shape.getInitialValue(key)}})
	}
	s.models = append(s.models, model)
	create := &clusterpb.CreatePartition{Partition: model.name, Id: s.allocateID()}
	owner.getLeader().proposeCommand(&clusterpb.Command{
		Kind: &clusterpb.Command_CreatePartition{CreatePartition: create},
	}, func(proto.Message, error) {})
}

func (s *simulation) findModel(name string) *partitionModel {
	// A delayed command can begin a move of a range that has been merged since.
	models := slices.Concat(s.models, s.mergedModels)
	return models[slices.IndexFunc(models, func(model *partitionModel) bool { return model.name == name })]
}

// recordCommittedWrite applies write to model at most once.
func (s *simulation) recordCommittedWrite(model *partitionModel, write *clusterpb.Write, isStale bool) {
	write = s.getFirstAttempt(write)
	_, hasApplied := model.outcomes[write]
	if hasApplied && write.Partition != model.name {
		s.counts["write repeated at another range"]++
	}
	if hasApplied && isStale && model.mergeCount > 0 {
		s.counts["write repeated after a merge"]++
	}
	switch {
	case model.refused[write] || hasApplied && write.Id == nil:
		s.failf("the write {%v} committed after it was refused, or twice", write)
	case hasApplied && isStale:
		s.counts["write repeated after its eviction"]++
	case hasApplied:
		s.counts["write repeated"]++
	}
	if hasApplied || isStale {
		return
	}
	if !meetsCondition(write, func(key int) uint64 { return model.histories[key].getValueAt(model.version) }) {
		model.outcomes[write] = storemachine.Outcome{Version: model.version}
		return
	}
	model.version++
	model.outcomes[write] = storemachine.Outcome{Applied: true, Version: model.version}
	for _, written := range decodeWrite(write) {
		model.histories[written.key] = append(model.histories[written.key], revision{model.version, written.value})
	}
}

// checkAgainstModel requires that the keys in [start, end) of local hold their values at its version,
// and that this is at least minVersion.
func (s *store) checkAgainstModel(phase string, minVersion uint64, start, end int) {
	version := s.state.Summary.Version
	if version < minVersion || version > s.model.version {
		s.failf("%s: %s is at version %d, expected %d to %d", phase, s.model.name, version, minVersion, s.model.version)
	}
	ownStart, ownEnd := s.getOwnKeys()
	for key := start; key < end; key++ {
		var expected uint64
		if key >= ownStart && key < ownEnd {
			expected = s.model.histories[key].getValueAt(version)
		}
		if s.values[key] != expected || !s.isIngested[key] {
			s.failf("%s: key %d of %s is %d (ingested: %t) at version %d, expected %d",
				phase, key, s.model.name, s.values[key], s.isIngested[key], version, expected)
		}
	}
}
