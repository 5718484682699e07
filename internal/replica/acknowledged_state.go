package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/notify"
)

const metadataSaveInterval = time.Second

// errLostState means that the replica ID has promised more than this log holds, or has been retired.
var errLostState = errors.New("the replica's log is older than its group knows it to be")

// checkLostState returns errLostState if the group has seen this replica ID make more durable than
// its log holds, or has retired the ID.
func (r *Replica) checkLostState() error {
	// The witness is read first: the log can only have advanced since it was recorded.
	metadata := r.peers.getMetadata()
	acknowledged := metadata.AcknowledgedStates[metadata.ReplicaId]
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return err
	}
	lastIndex, err := r.log.LastIndex()
	if err != nil {
		return err
	}
	hasLostVote := hardState.GetTerm() == acknowledged.GetTerm() && acknowledged.GetVote() != 0 && hardState.GetVote() != acknowledged.GetVote()
	if hardState.GetTerm() < acknowledged.GetTerm() || lastIndex < acknowledged.GetMatchIndex() || hasLostVote {
		return fmt.Errorf("%w: it has term %d and index %d, and was seen at term %d and index %d",
			errLostState, hardState.GetTerm(), lastIndex, acknowledged.GetTerm(), acknowledged.GetMatchIndex())
	}
	// A replica's first catalog lists it, so a later membership without it is a removal.
	hasCatalog := r.getAppliedIndex() > 0
	if hasCatalog && catalog.FindMember(r.peers.getMembers(), r.config.NodeID).GetReplicaId() != metadata.ReplicaId {
		return fmt.Errorf("%w: replica %x is no longer a member", errLostState, metadata.ReplicaId)
	}
	return nil
}

// runLostStateChecks keeps checking, since a witness can be down at admission, and stores the
// witnesses of the other replicas.
func (r *Replica) runLostStateChecks(ctx context.Context) error {
	var saved *clusterpb.ReplicaMetadata
	var savedAt time.Time
	return notify.RunPeriodically(ctx, exchangeInterval, func() error {
		if metadata := r.peers.getMetadata(); time.Since(savedAt) >= metadataSaveInterval && !proto.Equal(metadata, saved) {
			if err := r.saveMetadata(); err != nil {
				return fmt.Errorf("write the Raft log: %w", err)
			}
			saved, savedAt = metadata, time.Now()
		}
		return r.checkLostState()
	})
}
