package partition

import "github.com/porchester-graph/bulkmover/api/clusterpb"

const (
	minChangeIndexBytes = 4 << 20
	maxChangeIndexBytes = 1 << 30
	// RetainedChangeIndexBytes is the default of EngineConfig.RetainedChangeIndexBytes. That default rises to a store's
	// size divided by retainedSizeDivisor, because a longer copy has more to lose and takes longer to repeat.
	RetainedChangeIndexBytes = 4 << 30
	retainedSizeDivisor      = 8
	// minRetainedChangeIndexBytes lets a partition move off a disk that is nearly full.
	minRetainedChangeIndexBytes = 32 << 20
	// reservedFreeBytes is the disk space that retained changes and sweeps leave to writes.
	reservedFreeBytes = 256 << 20
)

func getChangeIndexBytes(state *clusterpb.StoreState) uint64 {
	return state.ChangeIndexAddedBytes - state.ChangeIndexTrimmedBytes
}

// SetFreeDiskBytes reports the free disk space, including what is reserved. It is unlimited until the first call.
func (e *Engine) SetFreeDiskBytes(byteCount uint64) {
	e.spareDiskBytes.Store(byteCount - min(byteCount, reservedFreeBytes))
}

// SetRetainChanges selects the larger change index limit that applies while a move is in progress.
// The setting is not stored: set it after Open and before the first mutation.
func (s *Store) SetRetainChanges(retain bool) { s.retainsChanges.Store(retain) }

// GetChangeIndexLimit returns the size above which a mutation trims the change index.
func (s *Store) GetChangeIndexLimit() uint64 {
	state := s.GetState()
	moved := state.Move.GetExporterSummary()
	switch isAwaitingReadBack := s.isAwaitingReadBack(); {
	case isAwaitingReadBack && moved != nil && state.Summary.Version > moved.Version:
		// Until the read-back, a range repair may need the writes that the source's copy lacks, however full the disk is.
		return max(s.engine.retainedChangeIndexBytes, s.getRetainedChangeIndexLimit())
	case isAwaitingReadBack || s.retainsChanges.Load():
		return s.getRetainedChangeIndexLimit()
	}
	return min(getRepairChangeIndexBytes(state), s.engine.retainedChangeIndexBytes)
}

// getRepairChangeIndexBytes returns what a store keeps for the repairs of its peers.
func getRepairChangeIndexBytes(state *clusterpb.StoreState) uint64 {
	return min(max(state.Summary.EstimateLogicalBytes()/8, minChangeIndexBytes), maxChangeIndexBytes)
}

// getRetainedChangeIndexLimit gives a move half of the space that the index could take, so that it never stops the
// writes. The other half also holds the trimmed records until a compaction removes them.
func (s *Store) getRetainedChangeIndexLimit() uint64 {
	state := s.GetState()
	diskLimitBytes := getChangeIndexBytes(state)/2 + s.engine.spareDiskBytes.Load()/2
	return min(max(diskLimitBytes, minRetainedChangeIndexBytes, getRepairChangeIndexBytes(state)),
		s.engine.getMaxChangeIndexBytes(state.Summary.EstimateLogicalBytes()))
}

func (e *Engine) getMaxChangeIndexBytes(logicalBytes uint64) uint64 {
	if e.isChangeIndexLimitFixed {
		return e.retainedChangeIndexBytes
	}
	return max(e.retainedChangeIndexBytes, logicalBytes/retainedSizeDivisor)
}

// NeedsChangeIndexTrim reports whether the change index is over its limit on a disk that may be too full for the write
// that would trim it.
func (s *Store) NeedsChangeIndexTrim() bool {
	return s.engine.spareDiskBytes.Load() == 0 && getChangeIndexBytes(s.GetState()) > s.GetChangeIndexLimit()
}

// TrimChangeIndex applies the limit, and flushes so that a compaction frees the space. Only the mutator may call it.
func (s *Store) TrimChangeIndex() error {
	if err := s.runMutation(s.commitState); err != nil {
		return err
	}
	return s.Flush()
}
