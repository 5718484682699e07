package moves

import (
	"log"

	"github.com/dgraph-io/badger/v4"

	"example.com/embedded/kv"
)

// flushMarkerKey belongs to no store, because no store has ID 0.
var flushMarkerKey = newPrefix(0)

// prepareFiles implements member.ReadBack.PrepareFiles. The database caches no block, so only its memtables can hide
// a damaged file. Badger has no call that flushes them, but DropPrefix does so if its prefix has a key.
func (s storage) prepareFiles() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if err := kv.UpdateDatabase(s.database, func(update *badger.Txn) error { return update.Set(flushMarkerKey, nil) }); err != nil {
		return err
	}
	if err := s.database.DropPrefix(flushMarkerKey); err != nil {
		// Badger is then left with released memtables. Their files are intact, so a restart recovers.
		log.Panicf("flush the memtables: %v", err)
	}
	return nil
}
