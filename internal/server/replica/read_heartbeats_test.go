package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// roundModel runs readHeartbeats against followers that answer in order. A heartbeat's Index is its round.
type roundModel struct {
	heartbeats     readHeartbeats
	voterIDs       []uint64
	inFlight       []*raftpb.Message
	answeredRounds map[uint64]uint64
	confirmedRound uint64
	sentCount      int
}

func newRoundModel(voterIDs ...uint64) *roundModel {
	return &roundModel{
		heartbeats: newFlowControl().readHeartbeats, voterIDs: voterIDs, answeredRounds: map[uint64]uint64{},
	}
}

func (m *roundModel) countUnconfirmedRounds() uint64 {
	return m.heartbeats.startedRound - m.confirmedRound
}

func (m *roundModel) handleReady() {
	var oldestRound uint64
	if m.countUnconfirmedRounds() > 0 {
		oldestRound = m.confirmedRound + 1
	}
	m.heartbeats.selectMessages(oldestRound, func() []uint64 { return m.voterIDs }, func(message *raftpb.Message) {
		m.inFlight = append(m.inFlight, message)
		m.sentCount++
	})
}

func (m *roundModel) emitHeartbeats() {
	for _, id := range m.voterIDs {
		m.heartbeats.holdMessage(&raftpb.Message{To: new(id), Index: new(m.heartbeats.startedRound)})
	}
	m.handleReady()
}

func (m *roundModel) startRound() {
	m.heartbeats.startedRound++
	m.emitHeartbeats()
}

// answerHeartbeat answers the oldest heartbeat in flight to any of replicaIDs, and reports whether there was one.
func (m *roundModel) answerHeartbeat(replicaIDs ...uint64) bool {
	index := slices.IndexFunc(m.inFlight,
		func(message *raftpb.Message) bool { return slices.Contains(replicaIDs, message.GetTo()) })
	if index < 0 {
		return false
	}
	m.answeredRounds[m.inFlight[index].GetTo()] = m.inFlight[index].GetIndex()
	m.inFlight = slices.Delete(m.inFlight, index, index+1)
	var rounds []uint64
	for _, id := range m.voterIDs {
		rounds = append(rounds, m.answeredRounds[id])
	}
	slices.Sort(rounds)
	m.confirmedRound = rounds[len(rounds)-(len(rounds)+1)/2]
	m.handleReady()
	return true
}

func TestOverlappingReadRoundsSendHalfOfTheHeartbeats(t *testing.T) {
	for _, voterIDs := range [][]uint64{{2, 3}, {2, 3, 4, 5}} {
		const roundCount = 1000
		model := newRoundModel(voterIDs...)
		for model.heartbeats.startedRound < roundCount {
			if model.countUnconfirmedRounds() < maxReadRounds {
				model.startRound()
			} else if !model.answerHeartbeat(voterIDs...) {
				t.Fatalf("round %d is unconfirmed and no heartbeat is in flight", model.confirmedRound+1)
			}
		}
		if limit := (roundCount + 2) * len(voterIDs) / 2; model.sentCount > limit {
			t.Errorf("%d followers got %d heartbeats; expected at most %d", len(voterIDs), model.sentCount, limit)
		}
	}
}

func TestAnyQuorumConfirmsEveryReadRoundWithoutATick(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		voterIDs := []uint64{2, 3, 4, 5}[:1+seed%4]
		model, liveIDs := newRoundModel(voterIDs...), slices.Clone(voterIDs)
		random.Shuffle(len(liveIDs), func(i, j int) { liveIDs[i], liveIDs[j] = liveIDs[j], liveIDs[i] })
		for step := range 20 + random.IntN(20) {
			if step == 15 {
				liveIDs = liveIDs[:(len(voterIDs)+1)/2]
			}
			if random.IntN(2) == 0 && model.countUnconfirmedRounds() < maxReadRounds {
				model.startRound()
			} else {
				model.answerHeartbeat(liveIDs[random.IntN(len(liveIDs))])
			}
		}
		for model.countUnconfirmedRounds() > 0 {
			if !model.answerHeartbeat(liveIDs...) {
				t.Fatalf("seed %d: followers %v have answered everything, and round %d is unconfirmed",
					seed, liveIDs, model.confirmedRound+1)
			}
		}
	}
}

func TestHeartbeatWithoutANewRoundReachesEveryFollower(t *testing.T) {
	model := newRoundModel(2, 3)
	model.startRound()
	model.startRound()
	model.inFlight = nil
	if model.emitHeartbeats(); len(model.inFlight) != 2 {
		t.Errorf("a tick sent %d heartbeats; expected 2", len(model.inFlight))
	}
}
