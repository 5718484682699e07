package moves

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dgraph-io/badger/v4"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/storemachine"

	"example.com/embedded/kv"
)

// formatVersion is that of a store's keys and values. Only a store of version 1 can gain a surplus: see checkRecords.
const formatVersion = 2

// store implements move.Store. It is one copy of one partition.
type store struct {
	database   *badger.DB
	flushMutex *sync.RWMutex
	readBack   *member.ReadBack
	id         uint64
	// state is that of the latest committed mutation.
	state          atomic.Pointer[clusterpb.StoreState]
	retainsChanges atomic.Bool
}

// mutation is one atomic change of a store's records, change index and state.
type mutation struct {
	*store
	transaction *badger.Txn
	next        *clusterpb.StoreState
	// snapshot holds the records before the mutation, and writtenHashes the present hash of each key that it writes.
	snapshot      *badger.Txn
	writtenHashes map[string]digest.Record
}

// updateDatabase commits a transaction, but not during prepareFiles.
func updateDatabase(database *badger.DB, flushMutex *sync.RWMutex, update func(*badger.Txn) error) error {
	flushMutex.RLock()
	defer flushMutex.RUnlock()
	return kv.UpdateDatabase(database, update)
}

func (s *store) runMutation(next *clusterpb.StoreState, mutate func(mutation) error) error {
	previousFloor := s.GetState().ChangeIndexFloor
	err := updateDatabase(s.database, s.flushMutex, func(transaction *badger.Txn) error {
		current := mutation{s, transaction, next, s.database.NewTransaction(false), map[string]digest.Record{}}
		defer current.snapshot.Discard()
		if err := current.trimChangeIndex(); err != nil {
			return err
		}
		if err := mutate(current); err != nil {
			return err
		}
		next.FormatVersion = formatVersion
		encoded, err := proto.Marshal(next)
		if err != nil {
			return err
		}
		return transaction.Set(newPrefix(s.id, stateTag), encoded)
	})
	if err == nil {
		s.state.Store(next)
		s.deleteTrimmedChanges(previousFloor, next.ChangeIndexFloor)
	}
	return err
}

// writeRecords applies records, and updates the digest and the change index.
func (m mutation) writeRecords(records []kv.Record) error {
	prefix := newPrefix(m.id, recordTag)
	var unreadKeys [][]byte
	for _, record := range records {
		if _, isWritten := m.writtenHashes[string(record.Key)]; !isWritten {
			unreadKeys = append(unreadKeys, record.Key)
		}
	}
	slices.SortFunc(unreadKeys, bytes.Compare)
	storeHash := func(previous kv.Record) { m.writtenHashes[string(previous.Key)] = hashRecord(previous) }
	if err := kv.VisitRecords(m.snapshot, prefix, slices.CompactFunc(unreadKeys, bytes.Equal), storeHash); err != nil {
		return markDamage(err)
	}
	for _, record := range records {
		hash := hashRecord(record)
		m.writtenHashes[string(record.Key)].SubtractFrom(m.next.Summary)
		hash.AddTo(m.next.Summary)
		m.writtenHashes[string(record.Key)] = hash
		if err := kv.WriteRecord(m.transaction, prefix, record); err != nil {
			return err
		}
	}
	return m.recordChanges(records)
}

func hashRecord(record kv.Record) digest.Record {
	if record.IsDeleted {
		return digest.Record{}
	}
	return digest.HashRecord(record.Key, record.Value)
}

// markDamage makes the library replace a store whose values cannot be read.
func markDamage(err error) error {
	if errors.Is(err, kv.ErrUnreadableValue) {
		return errors.Join(move.ErrDamaged, err)
	}
	return err
}

// readPartition serves a client's read.
func (s *store) readPartition(read kv.ReadFunc) error {
	return s.database.View(func(transaction *badger.Txn) error {
		return markDamage(read(transaction, newPrefix(s.id, recordTag)))
	})
}

func (s *store) UpdateState(update func(*clusterpb.StoreState) error) error {
	return s.runMutation(storemachine.CopyState(s.GetState()), func(m mutation) error { return update(m.next) })
}

func (s *store) ApplyWrites(writes []move.IndexedWrite) (results []storemachine.WriteResult, err error) {
	err = s.runMutation(storemachine.CopyState(s.GetState()), func(m mutation) error {
		for _, write := range writes {
			// This store's writes have no condition and no ID, so each applies and none has a result to keep.
			result, _, err := storemachine.ApplyWrite(m.next, write.Index, write.Write, true, nil)
			if err != nil {
				return err
			}
			var records []kv.Record
			for _, change := range write.Write.Mutations {
				records = append(records, kv.Record{Key: change.Key, Value: change.Value, IsDeleted: change.Delete})
			}
			applyRecords := m.writeRecords
			if isAcceptance(records) {
				applyRecords = m.applyAcceptance
			}
			if err := applyRecords(records); err != nil {
				return err
			}
			results = append(results, result)
		}
		return nil
	})
	return results, err
}

func (s *store) FillReport(_ *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	state := s.GetState()
	report.StoredBytes, report.ChangeIndexLimitBytes = state.Summary.LogicalBytes, retainedChangeIndexBytes
	s.readBack.FillReport(report)
}

func (s *store) GetState() *clusterpb.StoreState  { return s.state.Load() }
func (s *store) SetRetainChanges(isRetained bool) { s.retainsChanges.Store(isRetained) }

func (s *store) IsDamaged() bool { return s.readBack.IsDamaged() }

func (s *store) Close() error {
	s.readBack.Close()
	return nil
}

// Every commit is durable.

func (s *store) GetDurableIndex() uint64 { return s.GetState().AppliedIndex }
func (s *store) Flush() error            { return nil }
