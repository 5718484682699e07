package kv

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// A node without a log is either new or has lost its disk. In the second case it must not vote, because it could elect
// a member that lacks acknowledged writes. The members' terms tell the cases apart: no member starts Raft, and so
// passes bootstrapTerm, until every member has a log.
const (
	// bootstrapTerm is the term that raft.BootstrapCluster stores. A node without a log has term 0.
	bootstrapTerm    = 1
	termPollInterval = 100 * time.Millisecond
)

// currentTermKey is where hashicorp/raft stores its term.
var currentTermKey = []byte("CurrentTerm")

// formGroup returns nil once the node may start Raft. It calls bootstrap if the whole group is new.
func (n *Node) formGroup(transport raft.Transport, bootstrap func() error) error {
	term, err := n.Log.GetUint64(currentTermKey)
	switch {
	case err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound):
		return err
	case term > bootstrapTerm:
		return nil
	case n.Database.MaxVersion() > 0:
		return fmt.Errorf("this node has records, but has lost its log. %s", replacementSteps)
	}
	var ownTerm atomic.Uint64
	ownTerm.Store(term)
	var server sync.WaitGroup
	defer server.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	server.Go(func() { answerTermRequests(ctx, transport, &ownTerm) })

	if term == 0 {
		if peerTerm := n.waitForPeerTerms(transport, 0); peerTerm > bootstrapTerm {
			return fmt.Errorf("this node has no log, but its group has reached term %d. %s", peerTerm, replacementSteps)
		}
		if err := bootstrap(); err != nil {
			return err
		}
		ownTerm.Store(bootstrapTerm)
	}
	n.waitForPeerTerms(transport, bootstrapTerm)
	return nil
}

// waitForPeerTerms returns a peer's term that is above bootstrapTerm, or 0 once every peer has at least minTerm.
func (n *Node) waitForPeerTerms(transport raft.Transport, minTerm uint64) uint64 {
	// A running Raft rejects this request of term 0 without any effect, and returns its own term.
	request := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}}
	for pollCount := 0; ; pollCount++ {
		var missingIDs []uint64
		for _, member := range n.Config.Members {
			if member == n.Config.Self {
				continue
			}
			peer, response := member.GetRaftServer(), raft.AppendEntriesResponse{}
			if transport.AppendEntries(peer.ID, peer.Address, request, &response) != nil || response.Term < minTerm {
				missingIDs = append(missingIDs, member.ID)
			} else if response.Term > bootstrapTerm {
				return response.Term
			}
		}
		if len(missingIDs) == 0 {
			return 0
		}
		if pollCount%100 == 0 {
			log.Printf("a new group forms only with all of its members; waiting for the nodes %d", missingIDs)
		}
		time.Sleep(termPollInterval)
	}
}

// answerTermRequests answers waitForPeerTerms in place of Raft, and fails any other request, until ctx ends.
func answerTermRequests(ctx context.Context, transport raft.Transport, term *atomic.Uint64) {
	for {
		select {
		case call := <-transport.Consumer():
			var err error
			if request, isAppend := call.Command.(*raft.AppendEntriesRequest); !isAppend || request.Term != 0 {
				err = errors.New("this node has not started Raft")
			}
			call.Respond(&raft.AppendEntriesResponse{Term: term.Load()}, err)
		case <-ctx.Done():
			return
		}
	}
}
