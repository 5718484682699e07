package kv

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log"

	"github.com/dgraph-io/badger/v4"
	"github.com/dgraph-io/badger/v4/pb"
	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"
)

// StateMachine keeps each partition under the key prefix "NAME/". Its partitions stay in their group for ever.
type StateMachine struct{ Node *Node }

// ClassifyRecords reports whether the database's first key, if it has one, is or is not of a StateMachine. A state machine
// that starts on another one's database deletes those records.
func ClassifyRecords(database *badger.DB) (hasPlainKey, hasOtherKey bool, err error) {
	err = database.View(func(transaction *badger.Txn) error {
		return VisitItems(transaction, nil, nil, nil, func(key []byte, _ *badger.Item) (bool, error) {
			name, _, hasSeparator := bytes.Cut(key, []byte("/"))
			hasPlainKey = hasSeparator && CheckPartitionName(string(name)) == nil
			hasOtherKey = !hasPlainKey
			return false, nil
		})
	})
	return hasPlainKey, hasOtherKey, err
}

// Write implements Partitions.
func (m StateMachine) Write(ctx context.Context, write Write) error {
	_, err := m.Node.Propose(ctx, write.Encode())
	return err
}

// Read implements Partitions.
func (m StateMachine) Read(ctx context.Context, partition string, read ReadFunc) error {
	restoreCount := m.Node.restoreCount.Load()
	if err := m.Node.ConfirmLeader(ctx); err != nil {
		return err
	}
	return m.viewRecords(restoreCount, func(transaction *badger.Txn) error { return read(transaction, []byte(partition+"/")) })
}

// viewRecords calls read, unless a Restore has replaced the records since Node.restoreCount was restoreCount.
func (m StateMachine) viewRecords(restoreCount uint64, read func(*badger.Txn) error) error {
	m.Node.restoreMutex.RLock()
	defer m.Node.restoreMutex.RUnlock()
	if m.Node.restoreCount.Load() != restoreCount {
		return errors.New("a received snapshot has replaced the records")
	}
	return m.Node.Database.View(read)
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
	restoreCount := m.Node.restoreCount.Load()
	return SnapshotFunc(func(output io.Writer) error {
		return m.viewRecords(restoreCount, func(transaction *badger.Txn) error { return writeBackup(transaction, output) })
	}), nil
}

// writeBackup writes every record in the format of DB.Load. DB.Backup would omit those that it fails to read.
func writeBackup(transaction *badger.Txn, output io.Writer) error {
	return VisitItems(transaction, nil, nil, nil, func(key []byte, item *badger.Item) (bool, error) {
		entry := &pb.KV{Key: key, Version: item.Version()}
		if err := VisitValue(item, func(value []byte) { entry.Value = bytes.Clone(value) }); err != nil {
			return false, err
		}
		list := &pb.KVList{Kv: []*pb.KV{entry}}
		length := binary.LittleEndian.AppendUint64(nil, uint64(proto.Size(list)))
		encoded, err := proto.MarshalOptions{}.MarshalAppend(length, list)
		if err == nil {
			_, err = output.Write(encoded)
		}
		return true, err
	})
}

// Restore implements raft.FSM.
func (m StateMachine) Restore(snapshot io.ReadCloser) error {
	const maxPendingWrites = 16
	m.Node.restoreMutex.Lock()
	defer m.Node.restoreMutex.Unlock()
	m.Node.restoreCount.Add(1)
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
