package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/storemachine"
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
		if next.header, next.command, next.configurationChange, err = decodeRaftEntry(entry); err != nil {
			return fmt.Errorf("apply log index %d: %w", entry.GetIndex(), err)
		}
	}
	for now := time.Now(); len(decoded) > 0; {
		term := decoded[0].GetTerm()
		if term > l.appliedTerm {
			l.failPendingProposals(func(pending *proposal) bool { return pending.term < term }, l.NewNotLeaderError())
		}
		// Consecutive writes share one lock, because each Lock waits until every blocked reader has run.
		l.catalogMutex.Lock()
		var last decodedEntry
		var isAccepted bool
		for len(decoded) > 0 && decoded[0].GetTerm() == term {
			last, decoded = decoded[0], decoded[1:]
			isAccepted = l.applyEntryLocked(last, now)
			if last.command.GetWrite() == nil {
				break
			}
		}
		l.catalogMutex.Unlock()
		if isAccepted && last.command.GetWrite() == nil {
			l.announceCommand(last.command, last.configurationChange)
		}
	}
	return nil
}

func (l *loop) applyEntryLocked(entry decodedEntry, now time.Time) (isAccepted bool) {
	sizeBytes := len(entry.GetData())
	l.appliedIndex, l.appliedTerm = entry.GetIndex(), entry.GetTerm()
	l.appliedBytes += uint64(sizeBytes)
	if entry.command.GetWrite() == nil {
		l.lastNonWriteIndex = l.appliedIndex
	}
	if entry.header.term != entry.GetTerm() {
		return false
	}
	defer delete(l.pending, entry.header.proposalID)
	return l.applyCommandLocked(entry.command, sizeBytes, l.pending[entry.header.proposalID], now)
}

// announceCommand tells the followers, raft and local waiters of an accepted command other than a write.
func (l *loop) announceCommand(command *clusterpb.Command, configurationChange *raftpb.ConfChangeV2) {
	defer l.changed.Broadcast()
	l.sendEmptyAppends()
	l.peers.observeMembers(l.catalog.GetMembers(), l.appliedIndex)
	if configurationChange != nil {
		l.raw.ApplyConfChange(configurationChange)
		// A restart must not undo the change: the only replica that knows it is committed can be lost.
		l.appender.requestSync()
		change := command.GetChangeMember()
		l.logger.Info("membership changed", "action", change.Action.String(), "member", change.NodeId)
	}
}

// applyCommandLocked applies the command at appliedIndex, and completes waiter, which may be nil.
func (l *loop) applyCommandLocked(
	command *clusterpb.Command, sizeBytes int, waiter *proposal, now time.Time,
) (isAccepted bool) {
	effect, err := l.catalog.Apply(l.appliedIndex, command)
	if err != nil {
		waiter.complete(Result{}, err)
		return false
	}
	if effect.RemovedStoreID != 0 {
		l.copies.Remove(effect.RemovedStoreID)
	}
	if command.GetSampleDigests() != nil {
		l.copies.RequestSamples(l.catalog.GetOwnedLastIndexes())
	}
	result := Result{Index: l.appliedIndex, StoreID: effect.StoreID}
	entry := storemachine.Entry{
		Index: l.appliedIndex, Command: command, SizeBytes: int32(sizeBytes),
		RetainChanges: now.UnixMilli() < effect.RetainChangesUntilUnixMs,
	}
	if waiter != nil && command.GetWrite() != nil {
		entry.Done = func(write storemachine.WriteResult, err error) {
			result.Write = write
			waiter.complete(result, err)
		}
	}
	if effect.IsStoreCommand {
		l.copies.Enqueue(effect.StoreID, entry)
	}
	if waiter != nil && entry.Done == nil {
		result.StoreLastIndex = l.catalog.GetStore(effect.StoreID).GetLastIndex()
		waiter.complete(result, nil)
	}
	return true
}

// restoreSnapshot replaces the catalog with a snapshot that is durable in the log.
func (r *Replica) restoreSnapshot(snapshot *raftpb.Snapshot) error {
	restored, err := catalog.Decode(snapshot.GetData())
	if err != nil {
		return err
	}
	r.catalogMutex.Lock()
	r.catalog, r.appliedIndex, r.appliedTerm =
		restored, snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
	r.lastNonWriteIndex = r.appliedIndex
	r.peers.observeMembers(restored.GetMembers(), r.appliedIndex)
	r.copies.Restore(restored.GetLastIndexes())
	r.catalogMutex.Unlock()
	r.changed.Broadcast()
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
