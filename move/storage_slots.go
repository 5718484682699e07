package move

import (
	"context"
	"errors"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// The masks are arbitrary, so that no scheme of IDs produces two that differ by them. They are part of the stored format.
const (
	otherSlotMask = 0x5b1d_93c7_e24a_6f05
	markerMask    = 0x36e8_4ad1_7c95_b023
)

// slotStorage implements SupersedingStorage for a Storage that cannot rename a store.
//
// Store id has two slots, which are the host's stores id and id^otherSlotMask. A full repair fills the one that is not in
// use. Slot s is superseded while the host lists the empty store s^markerMask, and only then can both slots exist.
type slotStorage struct{ Storage }

// repairStorage is a Storage in which a store outlasts its full repair.
type repairStorage interface {
	Storage
	SupersedingStorage
}

func (r *Replica) getStorage() repairStorage {
	if storage, canSupersede := r.config.Storage.(repairStorage); canSupersede {
		return storage
	}
	return slotStorage{r.config.Storage}
}

// listRelatedIDs returns the IDs of both slots and both markers, given any of them.
func listRelatedIDs(id uint64) []uint64 {
	return []uint64{id, id ^ otherSlotMask, id ^ markerMask, id ^ otherSlotMask ^ markerMask}
}

// getRemovalKey returns the same number for all related IDs.
func getRemovalKey(id uint64) uint64 { return slices.Min(listRelatedIDs(id)) }

// findSlot returns the slot that store id uses, and whether the other one is superseded.
func (s slotStorage) findSlot(id uint64) (slot uint64, hasSuperseded bool, _ error) {
	ids, err := s.ListStores()
	switch other := id ^ otherSlotMask; {
	case slices.Contains(ids, id^markerMask):
		return other, true, err
	case slices.Contains(ids, other^markerMask):
		return id, true, err
	case slices.Contains(ids, other):
		return other, false, err
	}
	return id, false, err
}

func (s slotStorage) OpenStore(id uint64) (Store, error) {
	slot, _, err := s.findSlot(id)
	if err != nil {
		return nil, err
	}
	return s.Storage.OpenStore(slot)
}

func (s slotStorage) RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	slot, _, err := s.findSlot(id)
	if err != nil {
		return err
	}
	return s.Storage.RemoveStore(ctx, slot, pacer)
}

func (s slotStorage) SupersedeStore(id uint64) error {
	slot, hasSuperseded, err := s.findSlot(id)
	if err != nil {
		return err
	}
	if hasSuperseded {
		return errors.New("another store is superseded already")
	}
	if ids, err := s.ListStores(); err != nil || !slices.Contains(ids, slot) {
		return err
	}
	marker, err := s.Storage.OpenStore(slot ^ markerMask)
	if err != nil {
		return err
	}
	return errors.Join(updateDurably(marker, func(*clusterpb.StoreState) {}), marker.Close())
}

func (s slotStorage) HasSupersededStore(id uint64) (bool, error) {
	_, hasSuperseded, err := s.findSlot(id)
	return hasSuperseded, err
}

func (s slotStorage) RemoveSupersededStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	slot, hasSuperseded, err := s.findSlot(id)
	if err != nil || !hasSuperseded {
		return err
	}
	if err := s.Storage.RemoveStore(ctx, slot^otherSlotMask, pacer); err != nil {
		return err
	}
	return s.Storage.RemoveStore(ctx, slot^otherSlotMask^markerMask, pacer)
}
