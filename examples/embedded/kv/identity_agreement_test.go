package kv

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// Members are upgraded at random moments, also between two requests of a peer. Until then they report identity 0.
func TestMembersAgreeOnAnIdentityOnlyWithinOneGroup(t *testing.T) {
	const memberCount = 3
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var states [memberCount]peerState
		var answers [memberCount][]peerState
		// A member's log has the times from 10*log to 10*log+1, or is empty if log is 0.
		var logs [memberCount]int64
		for index := range logs {
			logs[index] = random.Int64N(2 + int64(seed%2))
		}
		for range 400 {
			index := random.IntN(memberCount)
			switch state := &states[index]; {
			case state.GroupIdentity == 0:
				state.identityState = identityState{GroupIdentity: random.Uint64(), IsProposal: true, IsEmpty: logs[index] == 0}
				if !state.IsEmpty {
					state.TermSpans = termSpans{2: {10 * logs[index], 10*logs[index] + 1}}
				}
			case len(answers[index]) < memberCount-1:
				answers[index] = append(answers[index], states[(index+1+len(answers[index]))%memberCount])
			case state.IsProposal:
				next := state.advance(answers[index], memberCount-1)
				if next.TermSpans = state.TermSpans; next.TermSpans == nil && !next.IsProposal && seed%2 == 0 {
					next.TermSpans = termSpans{2: {10, 11}} // It starts Raft, and receives entries.
				}
				state.identityState, answers[index] = next, nil
			}
		}
		for first := range memberCount {
			for second := range first {
				isShared := states[first].GroupIdentity == states[second].GroupIdentity
				isForeign := logs[first] != 0 && logs[second] != 0 && logs[first] != logs[second]
				if isForeign && isShared || seed%2 == 0 && (!isShared || states[first].IsProposal || states[second].IsProposal) {
					t.Fatalf("with seed %d and the logs %d, the states are %+v", seed, logs, states)
				}
			}
		}
	}
}

func TestSpansOutlastATruncationAndARestart(t *testing.T) {
	node := openTestNode(t, t.TempDir())
	for index := range uint64(3) {
		requireNoError(t, node.Log.StoreLog(&raft.Log{Index: index + 1, Term: 2, AppendedAt: time.Unix(0, int64(10*index+10))}))
	}
	transport := &guardedTransport{}
	for range 2 { // The first start has no identity.
		node.Log.spans = &spanRecorder{spans: termSpans{}}
		requireNoError(t, node.loadGroupIdentity(transport, syncedState{Term: 2, Last: logPosition{2, 3}}))
		requireNoError(t, node.storeGroupIdentity(transport))
		requireNoError(t, node.Log.DeleteRange(1, 2))
	}
	requireNoError(t, node.Log.StoreLog(&raft.Log{Index: 4, Term: 2, AppendedAt: time.Unix(0, 40)}))
	if spans := transport.getIdentityState().TermSpans; len(spans) != 1 || spans[2] != (timeSpan{10, 40}) {
		t.Errorf("the spans are %v, expected 10 to 40 in term 2", spans)
	}
}

// The last entry alone can be an uncommitted one, which no peer has.
func TestSpansOfTermsAfterTheStartOutlastARestart(t *testing.T) {
	node, transport := openTestNode(t, t.TempDir()), &guardedTransport{}
	requireNoError(t, node.loadGroupIdentity(transport, syncedState{}))
	requireNoError(t, node.storeGroupIdentity(transport))
	for index := range uint64(4) {
		requireNoError(t, node.Log.StoreLog(&raft.Log{Index: index + 1, Term: 2 + index/2, AppendedAt: time.Unix(0, int64(10*index+10))}))
	}
	node.Log.spans = &spanRecorder{spans: termSpans{}}
	requireNoError(t, node.loadGroupIdentity(transport, syncedState{Term: 3, Last: logPosition{3, 4}}))
	if spans, expected := transport.getIdentityState().TermSpans, (termSpans{2: {10, 20}, 3: {30, 40}}); !maps.Equal(spans, expected) {
		t.Errorf("the spans are %v, expected %v", spans, expected)
	}
}

func TestOverlapAtACommonAddressShowsACommonLeader(t *testing.T) {
	own := identityState{TermSpans: termSpans{2: {10, 30}}, GroupAddresses: []raft.ServerAddress{"a", "b"}}
	for _, test := range []struct {
		spans    termSpans
		expected bool
	}{{termSpans{2: {15, 20}}, true}, {termSpans{2: {30, 40}}, true}, {termSpans{2: {31, 40}}, false}, {termSpans{3: {10, 30}}, false}} {
		if own.hasCommonLeader(identityState{TermSpans: test.spans, GroupAddresses: []raft.ServerAddress{"b"}}) != test.expected {
			t.Errorf("with the spans %v, hasCommonLeader did not return %t", test.spans, test.expected)
		}
	}
}
