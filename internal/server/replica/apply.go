package replica

import (
	"bytes"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

type decodedEntry struct {
	*raftpb.Entry
	header              entryHeader
	command             *clusterpb.Command
	configurationChange *raftpb.ConfChangeV2
}

// applyEntries applies committed entries to the catalog, and enqueues the store commands.
func (l *loop) applyEntries(entries []*raftpb.Entry) (err error) {
	decoded := make([]decodedEntry, len(entries))
	for index, entry := range entries {
		next := &decoded[index]
		next.Entry = entry
		if next.header, next.command = l.findProposedWrite(entry); next.command != nil {
			l.activity.MarkActive()
			continue
		}
		if next.header, next.command, next.configurationChange, err = decodeRaftEntry(entry); err != nil {
			return fmt.Errorf("apply log index %d: %w", entry.GetIndex(), err)
		}
		if next.command.GetSampleDigests() == nil {
			l.activity.MarkActive()
		}
	}
	for len(decoded) > 0 {
		term := decoded[0].GetTerm()
		isNewTerm := term > l.appliedTerm
		if isNewTerm {
			l.failPendingProposals(func(pending *proposal) bool { return pending.term < term }, l.NewNotLeaderError())
		}
		// Consecutive writes share one lock, because each Lock waits until every blocked reader has run.
		count := 1
		for count < len(decoded) && decoded[count-1].command.GetWrite() != nil && decoded[count].GetTerm() == term {
			count++
		}
		if last := decoded[count-1]; l.applyBatch(decoded[:count]) {
			l.announceCommand(last.command, last.configurationChange)
		} else if isNewTerm {
			l.peers.observeMembers(l.GetMembers(), l.getAppliedPosition())
		}
		decoded = decoded[count:]
	}
	return nil
}

// findProposedWrite returns the command of entry without decoding it, if that is a write of this replica. Otherwise it is nil.
func (l *loop) findProposedWrite(entry *raftpb.Entry) (entryHeader, *clusterpb.Command) {
	if data := entry.GetData(); len(l.pending) > 0 && len(data) >= entryHeaderBytes {
		header := decodeEntryHeader(data)
		if proposed := l.pending[header.proposalID]; proposed != nil && proposed.write != nil && bytes.Equal(proposed.data, data) {
			return header, proposed.write
		}
	}
	return entryHeader{}, nil
}

// applyBatch applies entries of one term, of which only the last may be no write. It reports whether that is an
// accepted command other than a write.
func (l *loop) applyBatch(entries []decodedEntry) (needsAnnouncement bool) {
	l.appliedMutex.Lock()
	defer l.appliedMutex.Unlock()
	batch := make([]move.Entry, len(entries))
	for position, entry := range entries {
		l.appliedIndex, l.appliedTerm = entry.GetIndex(), entry.GetTerm()
		l.appliedBytes += uint64(len(entry.GetData()))
		next := &batch[position]
		next.Index, next.Term, next.SizeBytes = entry.GetIndex(), entry.GetTerm(), len(entry.GetData())
		if entry.header.term != entry.GetTerm() {
			continue
		}
		waiter := l.pending[entry.header.proposalID]
		delete(l.pending, entry.header.proposalID)
		next.Command = entry.command
		if entry.command.GetWrite() == nil {
			next.Done = func(result move.Result, err error) {
				needsAnnouncement = err == nil
				waiter.complete(result, err)
			}
		} else if waiter != nil {
			next.Done = waiter.complete
		}
	}
	l.moves.Apply(batch...)
	return needsAnnouncement
}

// announceCommand tells the followers, raft and local waiters of an accepted command other than a write.
func (l *loop) announceCommand(command *clusterpb.Command, configurationChange *raftpb.ConfChangeV2) {
	defer l.moves.NotifyChange()
	l.sendEmptyAppends()
	l.peers.observeMembers(l.GetMembers(), l.getAppliedPosition())
	if configurationChange != nil {
		l.raw.ApplyConfChange(configurationChange)
		// A restart must not undo the change: the only replica that knows it is committed can be lost.
		l.appender.requestSync()
		change := command.GetChangeMember()
		l.logger.Info("membership changed", "action", change.Action.String(), "member", change.NodeId,
			"is_replay", l.appliedIndex <= l.replayedIndex)
	}
}

// getAppliedPosition requires appliedMutex outside the Raft loop.
func (r *Replica) getAppliedPosition() *clusterpb.LogPosition {
	return &clusterpb.LogPosition{Index: r.appliedIndex, Term: r.appliedTerm}
}

// installSnapshot replaces the catalog with a snapshot that is durable in the log.
func (r *Replica) installSnapshot(snapshot *raftpb.Snapshot) error {
	restored, err := catalog.Decode(snapshot.GetData())
	if err != nil {
		return err
	}
	r.appliedMutex.Lock()
	defer r.appliedMutex.Unlock()
	r.appliedIndex, r.appliedTerm = snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
	r.peers.observeMembers(restored.GetMembers(), r.getAppliedPosition())
	r.moves.Restore(restored, r.appliedIndex)
	return nil
}

// newSnapshot returns the Raft snapshot of a catalog whose last entry has index and term.
func newSnapshot(current *catalog.Catalog, index, term uint64) (*raftpb.Snapshot, error) {
	configuration := &raftpb.ConfState{}
	for _, member := range current.GetMembers() {
		if member.Voter {
			configuration.Voters = append(configuration.Voters, member.ReplicaId)
		} else if member.ReplicaId != 0 {
			configuration.Learners = append(configuration.Learners, member.ReplicaId)
		}
	}
	data, err := current.Encode()
	return &raftpb.Snapshot{
		Data: data, Metadata: &raftpb.SnapshotMetadata{ConfState: configuration, Index: &index, Term: &term},
	}, err
}
