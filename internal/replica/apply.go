package replica

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/partition"
	"github.com/porchester-graph/bulkmover/internal/storecopy"
)

// applyEntries applies committed entries to the catalog, and enqueues the store commands.
func (l *loop) applyEntries(entries []*raftpb.Entry) error {
	now := time.Now()
	for _, entry := range entries {
		if term := entry.GetTerm(); term > l.appliedTerm {
			l.failPendingProposals(func(pending *proposal) bool { return pending.term < term }, l.NewNotLeaderError())
		}
		if err := l.applyEntry(entry, now); err != nil {
			return fmt.Errorf("apply log index %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}

func (l *loop) applyEntry(entry *raftpb.Entry, now time.Time) error {
	header, command, configurationChange, err := decodeRaftEntry(entry)
	if err != nil {
		return err
	}
	sizeBytes := len(entry.GetData())

	l.catalogMutex.Lock()
	l.appliedIndex, l.appliedTerm = entry.GetIndex(), entry.GetTerm()
	l.appliedBytes += uint64(sizeBytes)
	if header.term != entry.GetTerm() {
		l.catalogMutex.Unlock()
		return nil
	}
	isAccepted := l.applyCommandLocked(command, sizeBytes, l.pending[header.proposalID], now)
	l.catalogMutex.Unlock()
	delete(l.pending, header.proposalID)

	if !isAccepted || command.GetWrite() != nil {
		return nil
	}
	defer l.changed.Broadcast()
	l.emptyAppends.flush(l.sendMessage)
	l.peers.observeMembers(l.catalog.GetMembers(), l.appliedIndex)
	if configurationChange != nil {
		l.raw.ApplyConfChange(configurationChange)
		// A restart must not undo the change: the only replica that knows it is committed can be lost.
		l.appender.requestSync()
		change := command.GetChangeMember()
		l.logger.Info("membership changed", "action", change.Action.String(), "member", change.NodeId)
	}
	return nil
}

// applyCommandLocked applies the command at appliedIndex, and completes waiter, which may be nil.
func (l *loop) applyCommandLocked(command *clusterpb.Command, sizeBytes int, waiter *proposal, now time.Time) (isAccepted bool) {
	effect, err := l.catalog.Apply(l.appliedIndex, command)
	if err != nil {
		waiter.complete(Result{}, err)
		return false
	}
	if effect.RemovedStoreID != 0 {
		l.copies.Remove(effect.RemovedStoreID)
	}
	result := Result{Index: l.appliedIndex, StoreID: effect.StoreID}
	entry := storecopy.Entry{
		Index: l.appliedIndex, Command: command, SizeBytes: int32(sizeBytes),
		RetainChanges: now.UnixMilli() < effect.RetainChangesUntilUnixMs,
	}
	if waiter != nil && command.GetWrite() != nil {
		entry.Done = func(write partition.WriteResult, err error) {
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
	r.catalog, r.appliedIndex, r.appliedTerm = restored, snapshot.GetMetadata().GetIndex(), snapshot.GetMetadata().GetTerm()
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
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{ConfState: configuration, Index: &index, Term: &term}}, err
}
