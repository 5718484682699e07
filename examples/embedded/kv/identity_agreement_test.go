package kv

import (
	"math/rand/v2"
	"testing"
)

// Members with empty logs start at random moments, also between two requests of a peer.
func TestMembersAgreeOnAnIdentityOnlyWithinOneGroup(t *testing.T) {
	const memberCount = 3
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var states [memberCount]peerState
		var answers [memberCount][]peerState
		storedIdentities := map[uint64]bool{}
		for index := range states {
			states[index].identityState = identityState{GroupIdentity: random.Uint64(), IsProposal: true, IsEmpty: true}
			if identity := random.Uint64N(2 + seed%2); identity != 0 {
				states[index].identityState, storedIdentities[identity] = identityState{GroupIdentity: identity}, true
			}
		}
		initialStates := states
		for range 400 {
			index := random.IntN(memberCount)
			if state := &states[index]; len(answers[index]) < memberCount-1 {
				answers[index] = append(answers[index], states[(index+1+len(answers[index]))%memberCount])
			} else if state.IsProposal {
				state.identityState, answers[index] = state.advance(answers[index], memberCount-1), nil
			}
		}
		for index, state := range states {
			isAgreed := !state.IsProposal && state.GroupIdentity == states[0].GroupIdentity
			hasJoined := initialStates[index].IsProposal && !state.IsProposal
			if len(storedIdentities) <= 1 && !isAgreed || len(storedIdentities) > 1 && hasJoined {
				t.Fatalf("with seed %d, the states %+v became %+v", seed, initialStates, states)
			}
		}
	}
}
