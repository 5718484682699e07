package control

import (
	"fmt"
	"maps"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// minOutageDuration is how long a group must answer no poll to count as unavailable. It is several elections.
	minOutageDuration   = 5 * time.Second
	outageCheckInterval = 250 * time.Millisecond
)

// outages maps the ID of each unavailable group to the start of its first unanswered poll. An outage changes what
// is reported and scheduled, but never who owns a partition: the group may be serving clients meanwhile.
type outages map[uint64]time.Time

func (o outages) includes(groupID uint64) bool { return !o[groupID].IsZero() }

// blocks reports whether either group of move is unavailable.
func (o outages) blocks(move *bulkmoverpb.Move) bool {
	return o.includes(move.SourceGroup) || o.includes(move.DestinationGroup)
}

// describeGroup returns "" if the group is available.
func (o outages) describeGroup(groupID uint64) string {
	if !o.includes(groupID) {
		return ""
	}
	return fmt.Sprintf("group %d is unavailable: no leader has answered the control group for at least %s",
		groupID, time.Since(o[groupID]).Round(time.Second))
}

// describeMove names the outage that blocks move; "" if there is none.
func (o outages) describeMove(move *bulkmoverpb.Move) string {
	switch {
	case o.includes(move.SourceGroup):
		return "source " + o.describeGroup(move.SourceGroup)
	case o.includes(move.DestinationGroup):
		return "destination " + o.describeGroup(move.DestinationGroup)
	}
	return ""
}

// watchOutages derives session.outages from the polls, and admits the moves that each change makes admissible, or the
// confirmation of the records.
func (s *session) watchOutages() {
	silenceStartTimes, wasConfirmed := map[uint64]time.Time{}, false
	for notify.Sleep(s.ctx, outageCheckInterval) == nil {
		silenceStartTimes = s.findSilentGroups(silenceStartTimes)
		latest := maps.Clone(silenceStartTimes)
		maps.DeleteFunc(latest, func(_ uint64, startTime time.Time) bool {
			return time.Since(startTime) < minOutageDuration
		})
		s.mutex.Lock()
		isConfirmed := s.areRecordsConfirmed()
		isChanged := !maps.Equal(s.outages, latest) || isConfirmed != wasConfirmed
		s.outages, wasConfirmed = latest, isConfirmed
		s.mutex.Unlock()
		if isChanged {
			s.changed.Broadcast()
			// A failed write ends the session, and the next one admits the moves.
			_ = s.runTransaction(func(changes *changeSet) error {
				s.admitMoves(changes)
				return nil
			})
		}
	}
}

// findSilentGroups returns, for each group whose latest poll is unanswered, the start of the first such poll.
// previous is the result of the previous call.
func (s *session) findSilentGroups(previous map[uint64]time.Time) map[uint64]time.Time {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	startTimes := map[uint64]time.Time{}
	for id, target := range s.groups {
		poll := target.getLatestPoll()
		if poll.isAnswered || poll.startTime.IsZero() {
			continue
		}
		startTimes[id] = previous[id]
		if startTimes[id].IsZero() {
			startTimes[id] = poll.startTime
		}
	}
	return startTimes
}

// getOutages returns an immutable map.
func (s *session) getOutages() outages {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.outages
}
