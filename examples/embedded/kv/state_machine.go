package kv

import (
	"context"
	"errors"
	"io"
	"log"

	"github.com/dgraph-io/badger/v4"
	"github.com/hashicorp/raft"
)

// StateMachine keeps each partition under the key prefix "NAME/". Its partitions stay in their group for ever.
type StateMachine struct{ Node *Node }

// Write implements Partitions.
func (m StateMachine) Write(ctx context.Context, write Write) error {
	_, err := m.Node.Propose(ctx, write.Encode())
	return err
}

// Read implements Partitions.
func (m StateMachine) Read(ctx context.Context, partition string, read ReadFunc) error {
	if err := m.Node.ConfirmLeader(ctx); err != nil {
		return err
	}
	return m.Node.Database.View(func(transaction *badger.Txn) error { return read(transaction, []byte(partition+"/")) })
}

// Apply implements raft.FSM. A node that cannot apply an entry exits, because it must not skip one.
func (m StateMachine) Apply(entry *raft.Log) any {
	err := m.Node.Database.Update(func(transaction *badger.Txn) error {
		write, err := DecodeWrite(entry.Data)
		for _, record := range write.Records {
			err = errors.Join(err, WriteRecord(transaction, []byte(write.Partition+"/"), record))
		}
		return err
	})
	if err != nil {
		log.Fatalf("apply log index %d: %v", entry.Index, err)
	}
	return nil
}

// Snapshot implements raft.FSM. The snapshot can include later writes, which is harmless: replaying the log over it
// ends in the same state, and a read waits for that replay.
func (m StateMachine) Snapshot() (raft.FSMSnapshot, error) {
	return SnapshotFunc(func(output io.Writer) error {
		_, err := m.Node.Database.Backup(output, 0)
		return err
	}), nil
}

// Restore implements raft.FSM.
func (m StateMachine) Restore(snapshot io.ReadCloser) error {
	const maxPendingWrites = 16
	if err := m.Node.Database.DropAll(); err != nil {
		return err
	}
	return m.Node.Database.Load(snapshot, maxPendingWrites)
}

// SnapshotFunc is a raft.FSMSnapshot that holds no resource. Raft truncates its log once the function has succeeded.
type SnapshotFunc func(output io.Writer) error

// Persist implements raft.FSMSnapshot. Raft closes sink, or cancels it after an error.
func (f SnapshotFunc) Persist(sink raft.SnapshotSink) error { return f(sink) }

// Release implements raft.FSMSnapshot.
func (SnapshotFunc) Release() {}
