package storemachine

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// The results of writes do not depend on how they are divided into batches, so these limits can be tuned.
const (
	maxBatchEntries = 1024
	maxBatchBytes   = 4 << 20
)

// Machine is the volatile state of one copy. It is not safe for concurrent use.
type Machine struct {
	// queue holds every command of the store in (requiredIndex, lastIndex], in order, and removed lists the earlier
	// ones that the log can supply. A store whose applied index precedes those needs repair.
	queue                    []Entry
	removed                  replayList
	requiredIndex, lastIndex uint64
	// queuedBytes is the memory of the commands in queue.
	queuedBytes int64

	// flushedIndex is a log index through which the store's commands are durable. It can exceed the store's own
	// durable index, which counts only indexes that touched the store.
	flushedIndex uint64
	// unflushedFiles holds, in order of index, the staged files that a replay of the log would need.
	unflushedFiles []appliedFile

	// sampleIndex is the applied index at which to take the next sample; 0 if none. sampleEntry has requested it.
	// sample is the latest, or nil.
	sampleIndex uint64
	sampleEntry *clusterpb.LogPosition
	sample      *clusterpb.DigestSample
	// verdict is the latest one other than Undecided since the last repair.
	verdict         Verdict
	isDigestRefuted bool
}

// New returns the machine of a copy that needs no command up to lastIndex from the log.
func New(lastIndex uint64) *Machine {
	return &Machine{requiredIndex: lastIndex, lastIndex: lastIndex, removed: replayList{startIndex: lastIndex, endIndex: lastIndex}}
}

// Action is the kind of a Step.
type Action int

const (
	// Wait means that the store has applied every known command.
	Wait Action = iota
	// LoadCommands asks for the commands of Entries from the log. The host calls SetCommand for each, or
	// DropCommands if the log cannot supply it.
	LoadCommands
	// ApplyWrites asks to apply the writes of Entries atomically. The host then calls CompleteWrites.
	ApplyWrites
	// ApplyCommand asks to apply the only entry, which is no write. For an Ingest, the host first fetches the
	// files that it lacks, and afterwards calls RecordIngest.
	ApplyCommand
	// RejectActivation reports that the store lacks the summary of the only entry, an Activate. Repair follows.
	RejectActivation
	// MarkDivergent asks to begin a repair of the store durably, so that it does not serve after a restart.
	// The host then continues as for Repair.
	MarkDivergent
	// Repair asks to stop serving the store, to call StartRepair, and to repair it from the peers.
	Repair
)

// Step is what the host must do next. If that fails, it asks for the next step again.
type Step struct {
	Action  Action
	Entries []Entry
}

// GetNextStep returns the next step of a store in state. The store may serve unless the action is
// MarkDivergent or Repair.
func (m *Machine) GetNextStep(state *clusterpb.StoreState) Step {
	switch {
	case m.verdict == Divergent:
		m.isDigestRefuted = true
		return Step{Action: MarkDivergent}
	case state.Repair != nil || state.AppliedIndex < m.GetReplayIndex():
		return Step{Action: Repair}
	case state.AppliedIndex < m.requiredIndex:
		m.requeueCommands(state.AppliedIndex)
	}
	if m.isDigestRefuted = false; m.verdict == Undecided && state.IsDisputed {
		m.verdict = Disputed // The dispute began before the last start.
	}
	m.RemoveAppliedCommands(state.AppliedIndex)
	m.takeSample(state)
	batch := m.selectBatch()
	switch {
	case len(batch) == 0:
		return Step{Action: Wait}
	case slices.ContainsFunc(batch, func(entry Entry) bool { return entry.Command == nil }):
		return Step{LoadCommands, slices.DeleteFunc(batch, func(entry Entry) bool { return entry.Command != nil })}
	case batch[0].Command.GetWrite() != nil:
		return Step{ApplyWrites, batch}
	}
	activate := batch[0].Command.GetActivate()
	if activate != nil && !hasCommittedSummary(state, activate.Summary) {
		// Reads and writes wait for this index, and the repair accepts only a peer that has applied it.
		m.DropCommands(batch[0].Index)
		m.isDigestRefuted = true
		return Step{RejectActivation, batch}
	}
	return Step{ApplyCommand, batch}
}

// selectBatch returns a copy of the leading entries that are writes or not loaded, or else of the first entry.
// A batch ends at sampleIndex, because only the state after a whole batch can be sampled.
func (m *Machine) selectBatch() []Entry {
	count, sizeBytes := 0, 0
	for count < len(m.queue) && count < maxBatchEntries && sizeBytes < maxBatchBytes {
		entry := &m.queue[count]
		if entry.Command != nil && entry.Command.GetWrite() == nil {
			count = max(count, 1)
			break
		}
		count, sizeBytes = count+1, sizeBytes+int(entry.SizeBytes)
		if entry.Index == m.sampleIndex {
			break
		}
	}
	return slices.Clone(m.queue[:count])
}

// StartRepair forgets all that describes the store's present content, which a repair replaces.
func (m *Machine) StartRepair() {
	m.ReleaseWriters()
	m.flushedIndex, m.unflushedFiles = 0, nil
	m.sample, m.verdict = nil, Undecided
}
