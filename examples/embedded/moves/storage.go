package moves

import (
	"context"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"

	"github.com/dgraph-io/badger/v4"

	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/member"
	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

// Each key in the database starts with a store's ID, as 8 big-endian bytes, and one of these tags.
const (
	changeTag  = 'c' // A log index follows.
	recordTag  = 'r' // The client's key follows.
	stateTag   = 's'
	surplusTag = 'x' // See checkRecords.
)

func newPrefix(storeID uint64, tag ...byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, storeID), tag...)
}

// storage implements move.Storage. Each store is a key prefix of one database, in which every commit is durable.
type storage struct {
	member.Disk
	database *badger.DB
	// flushMutex makes mutations wait for prepareFiles, during which Badger would refuse them.
	flushMutex   *sync.RWMutex
	newReadPacer func() pacing.Pacer
}

func newStorage(database *badger.DB, newReadPacer func() pacing.Pacer) storage {
	disk := member.Disk{Directory: database.Opts().Dir, ReservedBytes: 1 << 30}
	return storage{disk, database, &sync.RWMutex{}, newReadPacer}
}

func (s storage) OpenStore(id uint64) (move.Store, error) {
	opened := &store{database: s.database, flushMutex: s.flushMutex, id: id}
	opened.readBack = &member.ReadBack{
		Store: opened, PrepareFiles: s.prepareFiles, NewPacer: s.newReadPacer, Logger: slog.With("store", id),
	}
	snapshot, err := opened.openView()
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	opened.state.Store(snapshot.state)
	if snapshot.state.FormatVersion != 0 {
		return opened, s.checkRecords(snapshot)
	}
	// Any key of a store without a state remains from an interrupted removal or first chunk.
	return opened, s.RemoveStore(context.Background(), id, pacing.Unlimited{})
}

// RemoveStore deletes the state first, so a crash leaves a store that opens as empty.
func (s storage) RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	if err := deleteKeys(ctx, s.database, s.flushMutex, newPrefix(id, stateTag), nil, nil, pacer); err != nil {
		return err
	}
	return deleteKeys(ctx, s.database, s.flushMutex, newPrefix(id), nil, nil, pacer)
}

// deleteKeys deletes the keys in [start, end) after prefix, in as many transactions as that needs. Badger's DropPrefix
// is faster, but refuses the writes of all other stores meanwhile.
func deleteKeys(
	ctx context.Context, database *badger.DB, flushMutex *sync.RWMutex, prefix, start, end []byte, pacer pacing.Pacer,
) error {
	const maxBatchKeys = 8192 // About 8 MiB at kv.MaxKeyBytes.
	var keys [][]byte
	deleteBatch := func(transaction *badger.Txn) error {
		for _, key := range keys {
			if err := transaction.Delete(key); err != nil {
				return err
			}
		}
		keys = nil
		return nil
	}
	snapshot := database.NewTransaction(false)
	defer snapshot.Discard()
	err := kv.VisitItems(snapshot, prefix, start, end, func(key []byte, item *badger.Item) (bool, error) {
		if err := pacer.Wait(ctx, int(item.EstimatedSize())); err != nil {
			return false, err
		}
		if keys = append(keys, slices.Concat(prefix, key)); len(keys) < maxBatchKeys {
			return true, nil
		}
		return true, updateDatabase(database, flushMutex, deleteBatch)
	})
	if err != nil {
		return err
	}
	return updateDatabase(database, flushMutex, deleteBatch)
}

func (s storage) ListStores() (ids []uint64, err error) {
	snapshot := s.database.NewTransaction(false)
	defer snapshot.Discard()
	for start := newPrefix(1); start != nil && err == nil; {
		err = kv.SeekItems(snapshot, badger.IteratorOptions{}, start, func(iterator *badger.Iterator) error {
			if start = nil; iterator.Valid() {
				id := binary.BigEndian.Uint64(iterator.Item().Key())
				ids, start = append(ids, id), newPrefix(id, 0xff)
			}
			return nil
		})
	}
	return ids, err
}
