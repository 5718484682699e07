package kv

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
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
	// voteFloor is constant once Raft starts.
	voteFloor     logPosition
	isRaftRunning atomic.Bool
	// restoredPosition is that of the snapshot that was restored last, or nil.
	restoredPosition atomic.Pointer[logPosition]
	// These supply the node's startupState.
	isUnproven, isCopy, hasLostLog atomic.Bool
	identity                       atomic.Pointer[identityState]
	serveSuffix                    func(previous logPosition) (logSuffix, error)
}

// startupState is what a member reports besides its syncedState. Once it has started Raft, only identityState is set.
type startupState struct {
	identityState
	// IsUnproven is true while the member needs its peers to learn what it can have acknowledged.
	IsUnproven bool
	// IsCopy is true if the log of an unproven member is known to be a copy.
	IsCopy bool
	// HasLostLog is true while a member has no log, although its markers show that it had one.
	HasLostLog bool
	logSuffix
}

type peerState struct {
	syncedState
	startupState
	memberID raft.ServerID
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

// requestState returns a peer's state, with a Suffix after previous unless that is zero. Raft's transport has no call
// for that, so the request is an append of term 0, and the response has the state in its header. A peer that does not
// know this request rejects it without any effect, and counts as absent.
func (t *guardedTransport) requestState(peer raft.Server, previous logPosition) (state peerState, err error) {
	request := &raft.AppendEntriesRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, PrevLogTerm: previous.Term, PrevLogEntry: previous.Index,
	}
	var response raft.AppendEntriesResponse
	if err := t.AppendEntries(peer.ID, peer.Address, request, &response); err != nil {
		return state, err
	}
	state.memberID = peer.ID
	if !response.Success || json.Unmarshal(response.Addr, &state.startupState) != nil || state.GroupIdentity == 0 {
		return state, fmt.Errorf("node %s reports no group token", peer.ID)
	}
	_, err = binary.Decode(response.ID, binary.BigEndian, &state.syncedState)
	return state, err
}

// encodeState returns the header of a response to requestState.
func (t *guardedTransport) encodeState(previous logPosition) (header raft.RPCHeader, err error) {
	// The identity is chosen before the marker is raised, and the marker is complete before the flags are cleared.
	state := startupState{IsUnproven: t.isUnproven.Load(), IsCopy: t.isCopy.Load(), HasLostLog: t.hasLostLog.Load()}
	synced := t.marker.getState()
	state.identityState = *t.identity.Load()
	if previous.Index > 0 && !t.isRaftRunning.Load() {
		state.logSuffix, err = t.serveSuffix(previous)
	}
	if err == nil {
		header.Addr, err = json.Marshal(state)
	}
	if err == nil {
		header.ID, err = binary.Append(nil, binary.BigEndian, synced)
	}
	return header, err
}

// adjustAppend avoids two defects of hashicorp/raft's follower.
func (t *guardedTransport) adjustAppend(request *raft.AppendEntriesRequest) {
	// It would also commit the entries after the request's last one, which can be a deposed leader's.
	request.LeaderCommitIndex = min(request.LeaderCommitIndex, request.PrevLogEntry+uint64(len(request.Entries)))
	// It compares the previous entry with its snapshot only while no entry follows that. Index 0 skips the comparison.
	if restored := t.restoredPosition.Load(); restored != nil && *restored == (logPosition{request.PrevLogTerm, request.PrevLogEntry}) {
		request.PrevLogTerm, request.PrevLogEntry = 0, 0
	}
}

// dispatchCalls answers requestState, and passes the permitted calls on to Raft. It never returns.
func (t *guardedTransport) dispatchCalls() {
	for call := range t.NetworkTransport.Consumer() {
		switch request, isAppend := call.Command.(*raft.AppendEntriesRequest); {
		case isAppend && request.Term == 0:
			header, err := t.encodeState(logPosition{request.PrevLogTerm, request.PrevLogEntry})
			call.Respond(&raft.AppendEntriesResponse{RPCHeader: header, Success: true}, err)
		case !t.isRaftRunning.Load():
			call.Respond(nil, errors.New("this node has not started Raft"))
		case t.isBelowVoteFloor(call.Command):
			call.Respond(nil, errBelowVoteFloor)
		case isAppend:
			t.adjustAppend(request)
			t.calls <- call
		default:
			t.calls <- call
		}
	}
}
