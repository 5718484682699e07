package kv

import (
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/hashicorp/raft"
)

var errBelowVoteFloor = errors.New("the candidate lacks log entries that the voter may have acknowledged")

// guardedTransport lets members ask for each other's syncedState, and blocks the election of a candidate whose log
// ends before voteFloor.
type guardedTransport struct {
	*raft.NetworkTransport
	marker *syncMarker
	calls  chan raft.RPC
	// estimatedFloor is at or after the end of the log of each peer of an earlier release. It may be a position that
	// no log has, so it is neither stored nor passed on.
	estimatedFloor logPosition
	// voteFloor is constant once Raft starts.
	voteFloor     logPosition
	isRaftRunning atomic.Bool
}

// Consumer implements raft.Transport.
func (t *guardedTransport) Consumer() <-chan raft.RPC { return t.calls }

// RequestVote implements raft.Transport. A candidate votes for itself, so its own floor applies too.
func (t *guardedTransport) RequestVote(
	id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse,
) error {
	if t.isBelowVoteFloor(request) {
		return errBelowVoteFloor
	}
	return t.NetworkTransport.RequestVote(id, target, request, response)
}

func (t *guardedTransport) isBelowVoteFloor(command any) bool {
	switch request := command.(type) {
	case *raft.RequestVoteRequest:
		return logPosition{request.LastLogTerm, request.LastLogIndex}.isBefore(t.voteFloor)
	case *raft.RequestPreVoteRequest:
		return logPosition{request.LastLogTerm, request.LastLogIndex}.isBefore(t.voteFloor)
	}
	return false
}

// requestState returns a peer's syncedState. Raft's transport has no call for that, so the request is an append of term
// 0, and the response has the state in its header's ID. Raft itself, as in an earlier release, rejects that request
// without any effect. It supplies its term and last index, which raise estimatedFloor.
func (t *guardedTransport) requestState(peer raft.Server) (state syncedState, err error) {
	request := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
	var response raft.AppendEntriesResponse
	if err := t.AppendEntries(peer.ID, peer.Address, request, &response); err != nil {
		return state, err
	}
	if !response.Success {
		t.estimatedFloor = getLaterPosition(t.estimatedFloor, logPosition{response.Term, response.LastLog})
		return syncedState{Term: response.Term}, nil
	}
	_, err = binary.Decode(response.ID, binary.BigEndian, &state)
	return state, err
}

// dispatchCalls answers requestState, and passes the permitted calls on to Raft. It never returns.
func (t *guardedTransport) dispatchCalls() {
	for call := range t.NetworkTransport.Consumer() {
		switch request, isAppend := call.Command.(*raft.AppendEntriesRequest); {
		case isAppend && request.Term == 0:
			encoded, err := binary.Append(nil, binary.BigEndian, t.marker.getState())
			call.Respond(&raft.AppendEntriesResponse{RPCHeader: raft.RPCHeader{ID: encoded}, Success: true}, err)
		case !t.isRaftRunning.Load():
			call.Respond(nil, errors.New("this node has not started Raft"))
		case t.isBelowVoteFloor(call.Command):
			call.Respond(nil, errBelowVoteFloor)
		default:
			t.calls <- call
		}
	}
}
