package storemachine

import (
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// hasCommittedSummary reports whether a store in state holds exactly what the source of its move committed.
func hasCommittedSummary(state *clusterpb.StoreState, committed *clusterpb.Summary) bool {
	return keyrange.IsFull(state.Coverage) && isSameSummary(state.Summary, committed)
}

func isSameSummary(a, b *clusterpb.Summary) bool {
	return a.HasSameContent(b) && a.GetVersion() == b.GetVersion()
}

// Verdict is the result of comparing a copy's digest with those of the other replicas.
type Verdict int

const (
	// Undecided means that too few replicas have a comparable sample. The previous verdict stays.
	Undecided Verdict = iota
	// Confirmed means that a majority has the copy's digest.
	Confirmed
	// Disputed means that a replica has another digest, and no digest has a majority. The copy may be the
	// correct one, so it is kept, but it serves nothing.
	Disputed
	// Divergent means that a majority has another digest. The copy serves nothing and is repaired.
	Divergent
)

// RequestSample asks for a sample at entry, a SampleDigests command. lastIndex is that of the store's last command
// before it. state is the store's, or nil if it is not usable.
func (m *Machine) RequestSample(entry *clusterpb.LogPosition, lastIndex uint64, state *clusterpb.StoreState) {
	m.sampleEntry, m.sampleIndex = entry, lastIndex
	m.takeSample(state)
}

// takeSample also samples a store that claims a command between sampleIndex and the entry, which no correct one does.
func (m *Machine) takeSample(state *clusterpb.StoreState) {
	index := state.GetAppliedIndex()
	if m.sampleIndex != 0 && m.sampleIndex <= index && index < m.sampleEntry.Index && state.Repair == nil {
		isUnchanged := m.sample.GetAppliedIndex() == index && isSameSummary(m.sample.GetSummary(), state.Summary)
		m.sample = &clusterpb.DigestSample{
			AppliedIndex: index, Summary: state.Summary, Entry: m.sampleEntry,
			IsConfirmed: isUnchanged && m.sample.GetIsConfirmed(),
		}
		m.sampleIndex = 0
	}
}

// areComparable reports whether correct replicas have the same summary in both samples. other may be nil.
func areComparable(own, other *clusterpb.DigestSample) bool {
	return other.GetAppliedIndex() == own.AppliedIndex ||
		own.Entry != nil && other.GetEntry().GetIndex() == own.Entry.Index
}

// GetSample returns the latest sample, or nil.
func (m *Machine) GetSample() *clusterpb.DigestSample { return m.sample }

// CompareSample compares the copy's sample with those of the other members. It returns the new verdict if the
// copy must now serve, stop serving or be repaired, and otherwise Undecided.
func (m *Machine) CompareSample(others []*clusterpb.DigestSample, voterCount int) Verdict {
	if m.sample == nil || m.verdict == Divergent {
		return Undecided
	}
	verdict := CompareSamples(m.sample, others, voterCount)
	if verdict == Confirmed && voterCount > 1 && !m.sample.IsConfirmed {
		m.sample = proto.CloneOf(m.sample) // Callers of GetSample share the earlier one.
		m.sample.IsConfirmed = true
	}
	if verdict == Undecided || verdict == m.verdict || verdict == Confirmed && !m.IsDisputed() {
		return Undecided
	}
	m.verdict = verdict
	return verdict
}

// IsDisputed reports whether the copy must serve nothing because of its digest.
func (m *Machine) IsDisputed() bool { return m.verdict == Disputed || m.verdict == Divergent }

// EndDispute ends the dispute of a store that is no longer sampled, because the group does not own its partition. An
// activation compares its digest again.
func (m *Machine) EndDispute() {
	if m.verdict == Disputed {
		m.sample, m.verdict = nil, Confirmed
	}
}

// IsDigestRefuted reports whether the repair in progress began because a majority, or the source of a move, had
// another digest than the copy.
func (m *Machine) IsDigestRefuted() bool { return m.isDigestRefuted }

// CompareSamples returns the verdict on a copy's own sample, given the other members' samples of the same
// store. Those that are not comparable do not count.
//
// A learner's sample counts like a voter's, so that a replacement node can end a dispute in a group that has
// lost a member. Two digests can then each have a majority of voterCount, which is a dispute too.
func CompareSamples(own *clusterpb.DigestSample, others []*clusterpb.DigestSample, voterCount int) Verdict {
	countMatches := func(summary *clusterpb.Summary) (matchCount int) {
		for _, other := range others {
			if areComparable(own, other) && isSameSummary(other.GetSummary(), summary) {
				matchCount++
			}
		}
		return matchCount
	}
	// differentCount is the size of the largest set of replicas that share one other digest.
	sameCount, differentCount := 1+countMatches(own.Summary), 0
	for _, other := range others {
		if !isSameSummary(other.GetSummary(), own.Summary) {
			differentCount = max(differentCount, countMatches(other.GetSummary()))
		}
	}
	switch {
	case sameCount > max(voterCount/2, differentCount):
		return Confirmed
	case differentCount > max(voterCount/2, sameCount):
		return Divergent
	case differentCount > 0:
		return resolveDispute(own, others)
	default:
		return Undecided
	}
}

// resolveDispute decides between samples of which none has a majority now, if exactly one side has had one. That says
// nothing about a sample of another applied index.
func resolveDispute(own *clusterpb.DigestSample, others []*clusterpb.DigestSample) Verdict {
	for _, other := range others {
		if areComparable(own, other) && !isSameSummary(other.GetSummary(), own.Summary) &&
			(other.GetAppliedIndex() != own.AppliedIndex || other.GetIsConfirmed() == own.IsConfirmed) {
			return Disputed
		}
	}
	if own.IsConfirmed {
		return Confirmed
	}
	return Divergent
}
