package transfer

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	watchWait    = 200 * time.Millisecond
	watchTimeout = time.Second
	watchBackoff = 100 * time.Millisecond
)

// WatchedReplica is the latest knowledge of one node's copy of a store.
type WatchedReplica struct {
	NodeID  uint64
	Address clusterpb.PeerAddress
	// Report is the latest answer; nil until there is one.
	Report *clusterpb.StoreReport
	// IsLive is true if the latest call was answered, and HasFailed if it was not. Both are false
	// until the first call ends.
	IsLive, HasFailed bool

	callID     uint64
	nextCallAt time.Time
}

// GetState returns the state of a live replica's usable copy, and otherwise nil.
func (w *WatchedReplica) GetState() *clusterpb.StoreState {
	if w == nil || !w.IsLive {
		return nil
	}
	return w.Report.GetState()
}

// Watcher keeps one WatchStore call outstanding to each of a set of nodes. It is the failure
// detector of a transfer: bulk calls have no timeout, and end when their node stops being live.
type Watcher struct {
	calls               *Calls
	partition           string
	storeID             uint64
	hasRequestedRescans bool
	// Replicas is in the order of the latest Step's nodes.
	Replicas []*WatchedReplica
	// Interval is the least time between two calls to one node.
	Interval time.Duration
	// ChangesAfter, unless it is 0, makes the reports measure the changes after that log index.
	ChangesAfter uint64
	// OriginMoveID is as in clusterpb.WatchStoreRequest.
	OriginMoveID uint64
}

// NewWatcher returns a Watcher for store storeID, or for the partition's current store if it is 0.
func NewWatcher(calls *Calls, partition string, storeID uint64) *Watcher {
	return &Watcher{calls: calls, partition: partition, storeID: storeID}
}

// Find returns the watched replica on nodeID, or nil.
func (w *Watcher) Find(nodeID uint64) *WatchedReplica {
	if index := slices.IndexFunc(w.Replicas, func(replica *WatchedReplica) bool { return replica.NodeID == nodeID }); index >= 0 {
		return w.Replicas[index]
	}
	return nil
}

// Step watches exactly these nodes from now on.
func (w *Watcher) Step(addresses []clusterpb.PeerAddress) {
	replicas := make([]*WatchedReplica, 0, len(addresses))
	for _, address := range addresses {
		replica := w.Find(address.GetNodeID())
		if replica == nil || replica.Address != address {
			replica = &WatchedReplica{NodeID: address.GetNodeID(), Address: address}
		}
		replicas = append(replicas, replica)
		if !w.calls.IsOutstanding(replica.callID) && !w.calls.Now.Before(replica.nextCallAt) {
			w.startWatch(replica)
		}
	}
	w.Replicas = replicas
}

func (w *Watcher) startWatch(replica *WatchedReplica) {
	request := &clusterpb.WatchStoreRequest{Partition: w.partition, StoreId: w.storeID, ChangesAfter: w.ChangesAfter, OriginMoveId: w.OriginMoveID}
	if replica.IsLive {
		request.AfterIndex, request.WaitMs = replica.Report.GetState().GetAppliedIndex(), uint64(watchWait.Milliseconds())
	}
	replica.nextCallAt = w.calls.Now.Add(w.Interval)
	replica.callID = StartCall(w.calls, replica.Address, request, watchTimeout, func(report *clusterpb.StoreReport, err error) {
		replica.IsLive, replica.HasFailed = err == nil, err != nil
		if err != nil {
			replica.nextCallAt = w.calls.Now.Add(max(w.Interval, watchBackoff))
			return
		}
		replica.Report = report
	})
}

// GetNewestReport returns the report of the live replica with the newest usable copy, or nil.
func (w *Watcher) GetNewestReport() *clusterpb.StoreReport {
	var newest *clusterpb.StoreReport
	for _, replica := range w.Replicas {
		if state := replica.GetState(); state != nil && state.AppliedIndex >= newest.GetState().GetAppliedIndex() {
			newest = replica.Report
		}
	}
	return newest
}

// RequestRescans asks each replica to recompute its digest from its records. Only the first call has an effect.
func (w *Watcher) RequestRescans() {
	if w.hasRequestedRescans {
		return
	}
	w.hasRequestedRescans = true
	request := &clusterpb.WatchStoreRequest{Partition: w.partition, StoreId: w.storeID, RequestsRescan: true}
	for _, replica := range w.Replicas {
		StartCall(w.calls, replica.Address, request, watchTimeout, func(*clusterpb.StoreReport, error) {})
	}
}
