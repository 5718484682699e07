package moves

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/dgraph-io/badger/v4"

	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

// Each key in the database starts with a store's ID, as 8 big-endian bytes, and one of these tags.
const (
	changeTag  = 'c' // A log index follows.
	recordTag  = 'r' // The client's key follows.
	stateTag   = 's'
	surplusTag = 'x' // See checkRecords.
	// The key with selectorTag exists while the store is in its alternate keySpace.
	selectorTag = '0'
)

// storeTags is in the order of a deletion. The state is first, so a crash leaves a store that opens as empty.
var storeTags = []byte{stateTag, changeTag, recordTag, surplusTag}

func newPrefix(storeID uint64, tag ...byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, storeID), tag...)
}

// keySpace is one of the two key ranges of a store's ID. One holds the store, and the other is empty or holds the
// superseded store. The alternate one has its tags in upper case.
type keySpace struct {
	id          uint64
	isAlternate bool
}

func (k keySpace) getPrefix(tag byte) []byte {
	if k.isAlternate {
		tag -= 'a' - 'A'
	}
	return newPrefix(k.id, tag)
}

func (s storage) readKeySpaces(id uint64) (current, superseded keySpace, err error) {
	snapshot := s.database.NewTransaction(false)
	defer snapshot.Discard()
	selector, err := kv.ReadRecord(snapshot, newPrefix(id, selectorTag), nil)
	return keySpace{id, !selector.IsDeleted}, keySpace{id, selector.IsDeleted}, err
}

func (s storage) selectKeySpace(current keySpace) error {
	return updateDatabase(s.database, s.flushMutex, func(transaction *badger.Txn) error {
		return kv.WriteRecord(transaction, newPrefix(current.id, selectorTag), kv.Record{IsDeleted: !current.isAlternate})
	})
}

func (s storage) clearKeySpace(ctx context.Context, space keySpace, pacer pacing.Pacer) error {
	for _, tag := range storeTags {
		if err := deleteKeys(ctx, s.database, s.flushMutex, space.getPrefix(tag), nil, nil, pacer); err != nil {
			return err
		}
	}
	return nil
}

// RemoveStore also deletes the selector, unless a superseded store needs it.
func (s storage) RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	current, _, err := s.readKeySpaces(id)
	if err == nil {
		err = s.clearKeySpace(ctx, current, pacer)
	}
	if err != nil || !current.isAlternate {
		return err
	}
	if hasSuperseded, err := s.HasSupersededStore(id); err != nil || hasSuperseded {
		return err
	}
	return s.selectKeySpace(keySpace{id: id})
}

// SupersedeStore exchanges the roles of the key spaces.
func (s storage) SupersedeStore(id uint64) error {
	if hasSuperseded, err := s.HasSupersededStore(id); err != nil {
		return err
	} else if hasSuperseded {
		return fmt.Errorf("store %d has a superseded store already", id)
	}
	_, unused, err := s.readKeySpaces(id)
	if err != nil {
		return err
	}
	return s.selectKeySpace(unused)
}

func (s storage) HasSupersededStore(id uint64) (hasKey bool, err error) {
	_, superseded, err := s.readKeySpaces(id)
	snapshot := s.database.NewTransaction(false)
	defer snapshot.Discard()
	for _, tag := range storeTags {
		if err != nil || hasKey {
			break
		}
		err = kv.VisitItems(snapshot, superseded.getPrefix(tag), nil, nil, func([]byte, *badger.Item) (bool, error) {
			hasKey = true
			return false, nil
		})
	}
	return hasKey, err
}

func (s storage) RemoveSupersededStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	_, superseded, err := s.readKeySpaces(id)
	if err != nil {
		return err
	}
	return s.clearKeySpace(ctx, superseded, pacer)
}
