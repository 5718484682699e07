package mover

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const (
	proposalTimeout = 5 * time.Second
	proposalBackoff = 20 * time.Millisecond
)

type proposalHandler func(*clusterpb.ProposeResponse, error)

// proposer has at most one command outstanding to a group, and pauses after a failure. Every
// command of the protocol is safe to repeat, so callers propose until they see its effect.
type proposer struct {
	calls   *transfer.Calls
	callID  uint64
	address clusterpb.PeerAddress
	handle  proposalHandler
	retryAt time.Time
	// command is the latest one. isDecided is true if the group has accepted or rejected it.
	command   *clusterpb.Command
	isDecided bool
}

func (p *proposer) isIdle() bool {
	return !p.calls.IsOutstanding(p.callID) && !p.calls.Now.Before(p.retryAt)
}

// proposeCommand sends command to address and returns true, unless the proposer is busy. If handle is nil, the
// caller watches its catalog for the effect, and a decided command is not sent again: a caller
// whose catalog is stale would fill the log with it.
func (p *proposer) proposeCommand(address clusterpb.PeerAddress, command *clusterpb.Command, handle proposalHandler) bool {
	if !p.isIdle() || p.handle == nil && p.isDecided && proto.Equal(command, p.command) {
		return false
	}
	p.address, p.command, p.handle = address, command, handle
	p.callID = transfer.StartCall(p.calls, address, command, proposalTimeout, p.completeProposal)
	return true
}

func (p *proposer) completeProposal(response *clusterpb.ProposeResponse, err error) {
	if p.isDecided = err == nil || isRejection(err); err != nil {
		p.retryAt = p.calls.Now.Add(proposalBackoff)
	}
	if p.handle != nil {
		p.handle(response, err)
	}
}

// failProposal ends the outstanding command, if any, with err. The command may still take effect.
func (p *proposer) failProposal(err error) {
	if p.calls.IsOutstanding(p.callID) {
		p.calls.Cancel(p.callID)
		p.completeProposal(nil, err)
	}
}
