package control

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

const maxHistorySamples = 900

// recordHistory samples each data group from the polls that the session makes anyway.
func (s *session) recordHistory() {
	for notify.Sleep(s.ctx, bulkmoverpb.LoadInterval) == nil {
		s.sampleGroups(time.Now())
	}
}

func (s *session) sampleGroups(now time.Time) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	incomingRates, outgoingRates := map[uint64]float64{}, map[uint64]float64{}
	for id, tracker := range s.trackers {
		if record := s.moves[id]; ownership.IsRunning(record) && !s.outages.blocks(record.Move) {
			incomingRates[record.Move.DestinationGroup] += tracker.progress.GetRate()
			outgoingRates[record.Move.SourceGroup] += tracker.progress.GetRate()
		}
	}
	for id, target := range s.groups {
		target.addSample(&bulkmoverpb.LoadSample{
			UnixMs: now.UnixMilli(), IncomingRate: float32(incomingRates[id]), OutgoingRate: float32(outgoingRates[id]),
		})
	}
}

// addSample completes sample with the latest poll's latencies, and appends it to the history.
func (g *group) addSample(sample *bulkmoverpb.LoadSample) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.latest.isAnswered {
		load := g.latest.status.Load
		sample.ReadP99Ms, sample.WriteP99Ms = float32(load.GetReadP99Ms()), float32(load.GetWriteP99Ms())
	}
	g.history = append(g.history[max(0, len(g.history)+1-maxHistorySamples):], sample)
}

// getHistory returns the samples of the data group with id, or nil if there is no such group.
func (s *session) getHistory(id uint64) []*bulkmoverpb.LoadSample {
	target, err := s.getGroup(id)
	if err != nil || id == controlGroupID {
		return nil
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	return slices.Clone(target.history)
}
