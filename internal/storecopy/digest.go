package storecopy

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/partition"
	"github.com/porchester-graph/bulkmover/internal/storemachine"
)

// applyActivate applies the Activate command at index if the store has the committed summary. Every read and
// write of the partition waits for that index, so a store that differs serves nothing.
func (c *Copy) applyActivate(store *partition.Store, index uint64, committed *clusterpb.Summary) error {
	if storemachine.HasCommittedSummary(store.GetState(), committed) {
		return store.Advance(index)
	}
	c.logger.Error("the copy differs from the partition that the source committed, and will be repaired",
		"digest", store.GetState().Summary.FormatDigest(), "expected_digest", committed.FormatDigest())
	// The repair then accepts only a peer that has passed this check.
	c.dropCommands(index)
	return nil
}

// RequestSamples makes each store in lastIndexes record its summary at the given index, which must be that
// of its last command. Only the Raft loop calls it.
func (s *Set) RequestSamples(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		if existing := s.Get(id); existing != nil {
			existing.mutex.Lock()
			existing.sampleIndex = lastIndex
			existing.takeSampleLocked()
			existing.mutex.Unlock()
		}
	}
}

// takeSampleLocked records the store's summary if the store is at the requested index.
func (c *Copy) takeSampleLocked() {
	if store := c.GetStore(); store != nil {
		if state := store.GetState(); state.AppliedIndex == c.sampleIndex && state.Repair == nil {
			c.sample, c.sampleIndex = &clusterpb.DigestSample{AppliedIndex: state.AppliedIndex, Summary: state.Summary}, 0
		}
	}
}

// GetSamples returns the latest sample of each copy that has one.
func (s *Set) GetSamples() *clusterpb.DigestSamples {
	samples := &clusterpb.DigestSamples{ByStoreId: map[uint64]*clusterpb.DigestSample{}}
	for _, existing := range s.listCopies() {
		existing.mutex.Lock()
		if existing.sample != nil {
			samples.ByStoreId[existing.id] = existing.sample
		}
		existing.mutex.Unlock()
	}
	return samples
}

// CompareSamples compares each copy's sample with those of the other members, and acts on the verdict.
func (s *Set) CompareSamples(members []*clusterpb.DigestSamples, voterCount int) {
	others := make([]*clusterpb.DigestSample, len(members))
	for _, existing := range s.listCopies() {
		for position, member := range members {
			others[position] = member.GetByStoreId()[existing.id]
		}
		existing.compareSample(others, voterCount)
	}
}

func (c *Copy) compareSample(others []*clusterpb.DigestSample, voterCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sample == nil || c.isDivergent.Load() {
		return
	}
	verdict := storemachine.CompareSamples(c.sample, others, voterCount)
	isDisputed := verdict != storemachine.Confirmed
	if verdict == storemachine.Undecided || verdict != storemachine.Divergent && isDisputed == c.isDisputed.Load() {
		return
	}
	c.isDisputed.Store(isDisputed)
	logger := c.logger.With("index", c.sample.AppliedIndex, "digest", c.sample.Summary.FormatDigest())
	switch verdict {
	case storemachine.Divergent:
		logger.Error("a majority has another digest; the copy serves nothing and will be repaired")
		c.isDivergent.Store(true)
		notify.Wake(c.wake)
	case storemachine.Disputed:
		logger.Error("a replica has another digest; the copy serves nothing until a majority agrees on one")
	default:
		logger.Info("a majority has confirmed the copy's digest")
	}
	c.changed.Broadcast()
}

// beginDivergenceRepair puts the store under repair durably, so that it does not serve after a restart. A
// repair ends only at a peer's digest, and copies the whole store if the recent changes do not lead there.
func (c *Copy) beginDivergenceRepair(store *partition.Store) error {
	if state := store.GetState(); state.Repair == nil {
		if err := store.BeginRepair(state.AppliedIndex); err != nil {
			return err
		}
	}
	if err := store.Flush(); err != nil {
		return err
	}
	return c.runRepair()
}

// forgetDigestLocked discards the sample and its verdict, because a repair replaces what they describe.
func (c *Copy) forgetDigestLocked() {
	c.sample = nil
	c.isDisputed.Store(false)
	c.isDivergent.Store(false)
}
