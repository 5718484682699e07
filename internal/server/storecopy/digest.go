package storecopy

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// RequestSamples makes each store in lastIndexes record its summary at the given index, which must be that
// of its last command. Only the Raft loop calls it.
func (s *Set) RequestSamples(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		if existing := s.Get(id); existing != nil {
			existing.withMachine(func(machine *storemachine.Machine) {
				var state *clusterpb.StoreState
				if store := existing.GetStore(); store != nil {
					state = store.GetState()
				}
				machine.RequestSample(lastIndex, state)
			})
		}
	}
}

// GetSamples returns the latest sample of each copy that has one.
func (s *Set) GetSamples() *clusterpb.DigestSamples {
	samples := &clusterpb.DigestSamples{ByStoreId: map[uint64]*clusterpb.DigestSample{}}
	for _, existing := range s.listCopies() {
		existing.withMachine(func(machine *storemachine.Machine) {
			if sample := machine.GetSample(); sample != nil {
				samples.ByStoreId[existing.id] = sample
			}
		})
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

func (c *StoreReplica) compareSample(others []*clusterpb.DigestSample, voterCount int) {
	var verdict storemachine.Verdict
	var sample *clusterpb.DigestSample
	c.withMachine(func(machine *storemachine.Machine) {
		verdict, sample = machine.CompareSample(others, voterCount), machine.GetSample()
	})
	if verdict == storemachine.Undecided {
		return
	}
	logger := c.logger.With("index", sample.AppliedIndex, "digest", sample.Summary.FormatDigest())
	switch verdict {
	case storemachine.Divergent:
		logger.Error("a majority has another digest; the copy serves nothing and will be repaired")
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
func (c *StoreReplica) beginDivergenceRepair(store *partition.Store) error {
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
