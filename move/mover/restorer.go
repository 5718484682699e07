package mover

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// Restorer fills an incoming store that has no source group with chunks from outside the cluster. Like a Mover it keeps
// no durable state, so another one resumes its work. It neither begins nor activates the store.
//
// The destination's replicas are its exporters. Its executor answers each SplitRangeRequest itself, and performs an
// ExportRequest by giving the chunk's file to the node at the call's address, which holds it like one that it has built.
type Restorer struct{ window }

// NewRestorer returns a restorer for the incoming move spec.Id of spec.Destination. Of the options only MaxRate applies.
func NewRestorer(calls *transfer.Calls, spec *clusterpb.MoveSpec) *Restorer {
	r := &Restorer{newWindow(calls, Config{}, &clusterpb.OutgoingMove{Spec: spec, StoreId: spec.Id})}
	r.hasUploadedChunks = true
	return r
}

// Step reacts to the results delivered since the previous Step. totalBytes is the logical size of all chunks. It returns
// true once a majority has every key range, and an error if the store can never be completed.
func (r *Restorer) Step(totalBytes uint64) (isDone bool, err error) {
	spec := r.move.Spec
	if r.waitReason = ""; r.destination.forgetAbandonedHistory() {
		r.endSession()
	}
	r.destination.step(spec.Destination, false)
	record := r.destination.latest.GetPartition()
	switch isOwn := record.GetIncoming().GetId() == spec.Id; {
	case isOwn && catalog.IsOwned(record):
		return true, nil
	case record.GetHighestId() >= spec.Id && (!isOwn || record.State != catalog.Incoming):
		return false, fmt.Errorf("group %d has discarded the copy: %s", spec.Destination.Id,
			cmp.Or(record.Incoming.GetFailure(), "it was dropped, or has expired"))
	case r.abortReason != "":
		return false, errors.New(r.abortReason)
	case r.isEveryReplicaBlocked():
		return false, fmt.Errorf("no replica of group %d has been able to apply the files for %s", spec.Destination.Id, lostFileTimeout)
	case r.session != nil:
		return r.stepChunks(totalBytes), nil
	case isOwn && r.destination.hasPolledAll():
		r.startSession(record.StoreId, r.destination.latest.Store.GetLastIndex())
	default:
		r.waitReason = fmt.Sprintf("waiting for group %d", spec.Destination.Id)
	}
	return false, nil
}

func (r *Restorer) stepChunks(totalBytes uint64) (isDone bool) {
	if !r.endFinishedItems() {
		return false
	}
	var leaderAddress clusterpb.PeerAddress
	if leader := r.destination.getLeader(); leader != nil {
		leaderAddress = leader.Address
	}
	r.stepSession(r.listReceivers(), leaderAddress, 0)
	if state := r.destination.state; keyrange.IsFull(state.Coverage) {
		// A replica that is still downloading would lose its holder's file.
		return len(r.session.Items) == 0 && r.destination.hasMajority(func(replica *transfer.WatchedReplica) bool {
			return r.destination.hasApplied(replica, state.AppliedIndex)
		})
	}
	if r.waitReason = r.findCopyWaitReason(); r.waitReason == "" {
		r.fillWindow(0, func() (uint64, uint64) {
			copiedBytes := r.getCopiedBytes()
			return copiedBytes, max(totalBytes, copiedBytes)
		})
	}
	return false
}

func (r *Restorer) getCopiedBytes() uint64 {
	state := r.destination.state
	return state.GetSummary().GetLogicalBytes() + r.getMajorityBytes(func(address clusterpb.PeerAddress) uint64 {
		return r.session.GetArrivedBytes(address, state.GetCoverage())
	})
}

// GetProgress returns CopiedBytes and LimitedBy.
func (r *Restorer) GetProgress() *messagepb.MoveProgress {
	if r.session == nil {
		return &messagepb.MoveProgress{LimitedBy: r.waitReason}
	}
	return &messagepb.MoveProgress{CopiedBytes: r.getCopiedBytes(), LimitedBy: cmp.Or(r.waitReason, r.session.DescribeBottleneck())}
}

// GetLastError returns the most recent failure of an upload or a download, or nil.
func (r *Restorer) GetLastError() error {
	if r.session == nil {
		return nil
	}
	return r.session.LastError
}
