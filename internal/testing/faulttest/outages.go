package faulttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// The faults in this file cost a node its availability, but no data.

const (
	// An outage is shorter than an election, about as long, or long enough for the log to be truncated.
	shortOutage, mediumOutage, longOutage = 300 * time.Millisecond, 1500 * time.Millisecond, 5 * time.Second

	// lowFreeBytes is too little for transfers and enough for writes.
	lowFreeBytes = 300 << 20
)

// The ends of the logs of the nodes that may exit. A panic matches none.
var (
	failedSyncExit = regexp.MustCompile(`bulkmover: .*log.*input/output error$`)
	fullDiskExit   = regexp.MustCompile(`bulkmover: .*log.*no space left on device$`)
	removalExit    = regexp.MustCompile(`removed from its group.*$`)
)

// nonFatalSyncFailure matches the log line of a failed sync on which no acknowledgement depends.
var nonFatalSyncFailure = regexp.MustCompile(
	`(cannot prepare a raft log segment|truncating the Raft log failed).*input/output error`)

func (f *fault) waitForOutage() {
	f.sleep(drawDuration(f.random,
		drawElement(f.random, []time.Duration{shortOutage, mediumOutage, mediumOutage, longOutage})))
}

func (f *fault) restartNode(stop func(id uint64) error) error {
	if err := stop(f.node.ID); err != nil {
		return err
	}
	f.waitForOutage()
	return f.cluster.StartNode(f.node.ID)
}

func (f *fault) killNode() (bool, error) { return true, f.restartNode(f.cluster.KillNode) }

func (f *fault) terminateNode() (bool, error) { return true, f.restartNode(f.cluster.TerminateNode) }

// killGroup also kills each peer that has no other fault.
func (f *fault) killGroup() (bool, error) {
	nodes := []localcluster.Node{f.node}
	for range f.listPeers(f.node) {
		if peer, release := f.nodes.claim(f.random, f.node.Group, false); release != nil {
			defer release()
			nodes = append(nodes, peer)
		}
	}
	var err error
	for _, node := range nodes {
		f.events.Printf("killing node %d with its group", node.ID)
		err = errors.Join(err, f.cluster.KillNode(node.ID))
	}
	for _, node := range nodes {
		f.sleep(drawDuration(f.random, shortOutage))
		err = errors.Join(err, f.cluster.StartNode(node.ID))
	}
	return len(nodes) == membersPerGroup, err
}

func (f *fault) pauseNode() (bool, error) {
	err := f.cluster.PauseNode(f.node.ID)
	f.waitForOutage()
	return true, errors.Join(err, f.cluster.ResumeNode(f.node.ID))
}

// applyFaults keeps faults in force for an outage, and reports whether the node's count of them rose.
func (f *fault) applyFaults(faults faultinject.Faults, getCount func(faultinject.Status) uint64) (bool, error) {
	id := f.node.ID
	before, err := f.cluster.GetFaultStatus(id)
	if err = errors.Join(err, f.cluster.SetFaults(id, faults)); err != nil {
		return false, err
	}
	f.waitForOutage()
	if err := f.cluster.SetFaults(id, faultinject.Faults{}); err != nil {
		return false, err
	}
	after, err := f.cluster.GetFaultStatus(id)
	return getCount(after) > getCount(before), err
}

func (f *fault) blockNetwork(isOneWay bool) (bool, error) {
	peers := f.listPeers(f.node)
	blocked := drawElement(f.random, [][]localcluster.Node{
		f.cluster.GetNodes(), f.cluster.GetNodes(), peers, {drawElement(f.random, peers)},
		f.nodes.listMembers(func(other localcluster.Node) bool { return other.Group != f.node.Group }),
	})
	var ids []uint64
	for _, node := range blocked {
		ids = append(ids, node.ID)
	}
	faults := faultinject.Faults{
		BlockInbound: ids, BlockOutbound: ids, BlockClients: !isOneWay && f.random.IntN(4) == 0,
	}
	if isOneWay && f.random.IntN(2) == 0 {
		faults.BlockInbound = nil
	} else if isOneWay {
		faults.BlockOutbound = nil
	}
	f.events.Printf("node %d blocks inbound %v, outbound %v, clients %t",
		f.node.ID, faults.BlockInbound, faults.BlockOutbound, faults.BlockClients)
	return f.applyFaults(faults, func(status faultinject.Status) uint64 { return status.StalledTransferCount })
}

func (f *fault) slowDisk() (bool, error) {
	faults := faultinject.Faults{
		DiskBytesPerSecond: 1e6 + f.random.Uint64N(4e6), SyncDelay: drawDuration(f.random, 400*time.Millisecond),
	}
	return f.applyFaults(faults, getSlowedCount)
}

func (f *fault) stallDisk() (bool, error) {
	return f.applyFaults(faultinject.Faults{SyncDelay: time.Hour}, getSlowedCount)
}

func getSlowedCount(status faultinject.Status) uint64 { return status.SlowedDiskOperationCount }

// lowerDiskSpace has fired if the cluster's status shows it.
func (f *fault) lowerDiskSpace() (bool, error) {
	err := f.cluster.SetFaults(f.node.ID,
		faultinject.Faults{DiskCapacityBytes: faultinject.MeasureDirectory(f.node.DataDirectory) + lowFreeBytes})
	f.sleep(mediumOutage)
	f.waitForOutage()
	ctx, cancel := context.WithTimeout(f.ctx, callTimeout)
	defer cancel()
	members, _ := f.getMembers(ctx)
	member := members[f.node.ID]
	return member.GetLive() && member.GetFreeDiskBytes() < 2*lowFreeBytes, errors.Join(err,
		f.cluster.SetFaults(f.node.ID, faultinject.Faults{}))
}

// getMembers returns the status of each member of the node's group, by ID.
func (f *fault) getMembers(ctx context.Context) (map[uint64]*bulkmoverpb.NodeStatus, error) {
	status, err := f.admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	members := map[uint64]*bulkmoverpb.NodeStatus{}
	for _, group := range status.Groups {
		if group.Id == f.node.Group {
			for _, member := range group.Nodes {
				members[member.Id] = member
			}
			return members, nil
		}
	}
	return nil, fmt.Errorf("the status has no group %d", f.node.Group)
}

// fillDisk takes all free space at once, as another program can, sometimes while the node is down. A
// node that cannot write its log may exit.
func (f *fault) fillDisk() (bool, error) {
	f.nodes.allowExit(f.node.ID, fullDiskExit)
	faults := faultinject.Faults{DiskCapacityBytes: 1}
	if f.random.IntN(3) == 0 {
		if err := errors.Join(f.cluster.KillNode(f.node.ID), f.cluster.SetFaults(f.node.ID, faults),
			f.cluster.StartNode(f.node.ID)); err != nil {
			return false, err
		}
	}
	hasFired, err := f.applyFaults(faults, func(status faultinject.Status) uint64 { return status.RejectedWriteCount })
	return hasFired, errors.Join(err, f.restartIfExited())
}

func (f *fault) failSync(subdirectory string) (bool, error) {
	return f.applyFaults(faultinject.Faults{FailNextSync: subdirectory},
		func(status faultinject.Status) uint64 { return status.FailedSyncCount })
}

// failLogSync requires the node to exit, unless the sync was that of a spare segment or a manifest.
func (f *fault) failLogSync() (bool, error) {
	f.nodes.allowExit(f.node.ID, failedSyncExit)
	earlierLog, _ := os.ReadFile(f.node.LogFile)
	hasFired, err := f.failSync("log")
	if !hasFired || err != nil {
		return false, err
	}
	err = f.waitUntil(fmt.Sprintf("node %d exits", f.node.ID), func(context.Context) error {
		if content, _ := os.ReadFile(f.node.LogFile); f.isRunning(f.node.ID) &&
			!nonFatalSyncFailure.Match(bytes.TrimPrefix(content, earlierLog)) {
			return errors.New("it is running")
		}
		return nil
	})
	return true, errors.Join(err, f.restartIfExited())
}

func (f *fault) transferLeader() (bool, error) {
	var leaderID uint64
	f.nodes.update(func() { leaderID = f.nodes.leaders[f.node.Group] })
	ctx, cancel := context.WithTimeout(f.ctx, callTimeout)
	defer cancel()
	// The transfer is refused while the node is not current.
	_, err := f.admin.TransferLeader(ctx, &bulkmoverpb.TransferLeaderRequest{Group: f.node.Group, NodeId: f.node.ID})
	return err == nil && leaderID != f.node.ID, nil
}

// restartIfExited restarts a node that a failed write has ended, which does not wait for its peers.
func (f *fault) restartIfExited() error {
	f.sleep(mediumOutage)
	if f.isRunning(f.node.ID) {
		return nil
	}
	f.addCount(sectionRecoveries, "restarts after a failed write", 1)
	return f.cluster.StartNode(f.node.ID)
}

func (f *fault) waitForExit() error {
	return f.waitUntil(fmt.Sprintf("node %d exits", f.node.ID), func(context.Context) error {
		if f.isRunning(f.node.ID) {
			return errors.New("it is running")
		}
		return nil
	})
}
