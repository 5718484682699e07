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

// isOccupied reports whether slot has a store. The ListStores of a SplittingStorage also includes a slot with only a clone.
func (s slotStorage) isOccupied(slot uint64) (bool, error) {
	if splitting, canSplit := s.Storage.(SplittingStorage); canSplit {
		return splitting.HasStore(slot)
	}
	ids, err := s.ListStores()
	return slices.Contains(ids, slot), err
}

// findSlot returns the slot that store id uses, and whether the other one is superseded.
func (s slotStorage) findSlot(id uint64) (slot uint64, hasSuperseded bool, _ error) {
	other := id ^ otherSlotMask
	switch ids, err := s.ListStores(); {
	case err != nil:
		return id, false, err
	case slices.Contains(ids, id^markerMask):
		return other, true, nil
	case slices.Contains(ids, other^markerMask):
		return id, true, nil
	}
	isOccupied, err := s.isOccupied(other)
	if isOccupied {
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
	slot, hasSuperseded, err := s.findSlot(id)
	if err == nil && !hasSuperseded {
		err = s.Storage.RemoveStore(ctx, slot^otherSlotMask, pacer) // An interrupted removal may have left files there.
	}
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
	if isOccupied, err := s.isOccupied(slot); err != nil || !isOccupied {
		return err
	}
	if hasSuperseded {
		return errors.New("another store is superseded already")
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

// slotSplitter is the SplittingStorage of a slotStorage. A host can install a clone only under the ID that it was created
// for, so every clone is created for the second slot. An empty store that is opened before the clone arrives takes the first.
type slotSplitter struct {
	slots slotStorage
	host  SplittingStorage
}

// getSplittingStorage returns the SplittingStorage whose IDs are those of getStorage.
func (r *Replica) getSplittingStorage() (_ SplittingStorage, canSplit bool) {
	host, canSplit := r.config.Storage.(SplittingStorage)
	if slots, usesSlots := r.getStorage().(slotStorage); canSplit && usesSlots {
		return slotSplitter{slots, host}, true
	}
	return host, canSplit
}

func (s slotSplitter) CloneStore(source Store, id uint64) error {
	return s.host.CloneStore(source, id^otherSlotMask)
}

func (s slotSplitter) HasStore(id uint64) (bool, error) {
	slot, _, err := s.slots.findSlot(id)
	if err != nil {
		return false, err
	}
	return s.host.HasStore(slot)
}

func (s slotSplitter) HasClone(id uint64) (bool, error) { return s.host.HasClone(id ^ otherSlotMask) }

func (s slotSplitter) InstallClone(id uint64) error { return s.host.InstallClone(id ^ otherSlotMask) }

// RemoveClone covers both slots, because removeOrphans passes the ID that the host lists.
func (s slotSplitter) RemoveClone(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	return errors.Join(s.host.RemoveClone(ctx, id, pacer), s.host.RemoveClone(ctx, id^otherSlotMask, pacer))
}

// isCloneSlotTaken reports whether the slot of the copy's clone stays occupied after supersedeStore. The store in it is then
// an earlier clone or a completed repair, so the clone is not the only copy of the split's records.
func (c *StoreReplica) isCloneSlotTaken() (bool, error) {
	slots, usesSlots := c.replica.getStorage().(slotStorage)
	if !usesSlots {
		return false, nil
	}
	cloneSlot := c.id ^ otherSlotMask
	slot, hasSuperseded, err := slots.findSlot(c.id)
	switch store := c.getOpenStore(); {
	case err != nil:
		return false, err
	case slot != cloneSlot:
		// A complete store in the first slot replaces the superseded one.
		return hasSuperseded && !isCompleteStore(store), nil
	case isPartialStore(store) || hasSuperseded && !isCompleteStore(store):
		return false, nil
	}
	return true, nil
}
