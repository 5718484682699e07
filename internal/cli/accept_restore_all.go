package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// restorePollInterval separates two statuses. A group must wait in both, so that an election is not taken for a wait.
	restorePollInterval = time.Second
	// restoreStatusTimeout bounds the wait for a control group that may have no leader. One that has been accepted, or has
	// answered, gets restoreSettleTimeout.
	restoreStatusTimeout = 3 * time.Second
	// restoreSettleTimeout is how long a group may lack a leader without a request for acceptance, as while its nodes start.
	restoreSettleTimeout = 15 * time.Second
	// dryRunSettleTimeout covers a started node's first calls to its peers and the control group.
	dryRunSettleTimeout = 4 * time.Second
	// maxAcceptAttempts covers a restore that outlasts the control group's own wait for it.
	maxAcceptAttempts = 3
)

// The values of restoreView.State.
const (
	restoreWaiting     = "waiting"
	restoreAccepted    = "accepted"
	restoreFailed      = "failed"
	restoreDependent   = "waiting_for_other_group"
	restoreUnavailable = "unavailable"
)

// restoreView describes a group that has no leader, or had none before its acceptance.
type restoreView struct {
	ID    uint64 `json:"id"`
	State string `json:"state"`
	// MissingEntryCount is a lower bound: the entries that the control group saw committed, and that no running log has.
	MissingEntryCount     uint64   `json:"missing_entry_count"`
	Loss                  string   `json:"loss"`
	Reason                string   `json:"reason"`
	QuarantinedPartitions []string `json:"quarantined_partitions"`
}

// newRestoreView describes group, which has no leader, by what its running nodes report.
func newRestoreView(group *bulkmoverpb.GroupStatus) *restoreView {
	view := &restoreView{ID: group.Id, State: restoreUnavailable, Reason: "no majority of its nodes runs with a log"}
	var lastIndex, recordedIndex uint64
	var hasOldDisk, hasUnknownDisk bool
	for _, node := range group.Nodes {
		log := node.WaitingLog
		lastIndex, recordedIndex = max(lastIndex, log.GetLastIndex()), max(recordedIndex, log.GetRecordedIndex())
		hasOldDisk, hasUnknownDisk = hasOldDisk || log.GetIsOld(), hasUnknownDisk || node.Live && log == nil
		switch {
		case node.FenceReason == "" || view.State == restoreWaiting:
		case log.GetIsWaitingForOtherGroup():
			view.State, view.Reason = restoreDependent, node.FenceReason
		default:
			view.State, view.Reason = restoreWaiting, node.FenceReason
		}
	}
	switch {
	case view.State != restoreWaiting:
	case hasUnknownDisk:
		view.Loss = "the writes that every running disk lacks; a node does not report its log"
	case lastIndex < recordedIndex:
		view.MissingEntryCount = recordedIndex - lastIndex
		view.Loss = fmt.Sprintf("at least %d log entries: the logs end at index %d, and %d was committed", view.MissingEntryCount, lastIndex, recordedIndex)
	case hasOldDisk:
		view.Loss = fmt.Sprintf("any write after log index %d; a running disk is old or a copy", lastIndex)
	default:
		view.Loss = "nothing, unless a disk was restored from an image"
	}
	return view
}

// listLeaderlessGroups describes the data groups without a leader, by ID. It also fails if the status can lack a group.
func (in *invocation) listLeaderlessGroups(timeout time.Duration) (map[uint64]*restoreView, error) {
	ctx, cancel := context.WithTimeout(in.ctx, timeout)
	defer cancel()
	cluster, err := in.client.Admin().GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	views := map[uint64]*restoreView{}
	for _, group := range cluster.GetGroups() {
		if group.Id != 0 && group.LeaderNodeId == 0 {
			views[group.Id] = newRestoreView(group)
		}
	}
	if reason := cluster.GetIncompleteReason(); reason != "" {
		err = fmt.Errorf("the control group cannot list the data groups: %s", reason)
	}
	return views, err
}

// previewAllRestores prints what acceptAllRestores would accept.
func (in *invocation) previewAllRestores() error {
	for deadline := time.Now().Add(dryRunSettleTimeout); ; {
		views, err := in.listLeaderlessGroups(restoreStatusTimeout)
		isSettled := err == nil && !slices.ContainsFunc(slices.Collect(maps.Values(views)),
			func(view *restoreView) bool { return view.State == restoreUnavailable })
		switch {
		case !isSettled && time.Now().Before(deadline):
			if err := notify.Sleep(in.ctx, restorePollInterval); err != nil {
				return err
			}
			continue
		case err == nil:
			return in.printRestoreViews(views, "")
		}
		view := in.describeControlWait()
		if view == nil {
			return err
		}
		return in.printRestoreViews(map[uint64]*restoreView{0: view}, "Only the control group can list the data groups. "+
			"To see what they would lose, run 'bulkmover group accept-restore 0 --yes', and then this command again.")
	}
}

// describeControlWait returns nil unless a control node waits for an acceptance.
func (in *invocation) describeControlWait() *restoreView {
	ctx, cancel := context.WithTimeout(in.ctx, restoreStatusTimeout)
	defer cancel()
	route, _ := bulkmoverpb.NewDirectoryClient(in.client).GetControlRoute(ctx, &bulkmoverpb.Empty{})
	for _, address := range route.GetAddresses() {
		// A node without a leader adds the reason of its wait to its refusal.
		if _, reason, isFenced := strings.Cut(in.probeEndpoint(address), "that node is fenced: "); isFenced {
			return &restoreView{
				State: restoreWaiting, Reason: reason,
				Loss: "nothing, unless its disks are older copies, which the data groups' reports then show",
			}
		}
	}
	return nil
}

// restoreRun accepts groups concurrently, because the restore of one can wait for that of any other.
type restoreRun struct {
	*invocation
	calls sync.WaitGroup
	mutex sync.Mutex
	// started has the groups whose acceptance has begun. Those in progress have restoreWaiting.
	started map[uint64]*restoreView
	// changedAt is when an acceptance last began or ended, or when fewer groups than ever lacked a leader.
	changedAt time.Time
}

// acceptAllRestores returns once every group has a leader, or no acceptance can help the others.
func (in *invocation) acceptAllRestores(lostGroups []uint64) error {
	run := &restoreRun{invocation: in, started: map[uint64]*restoreView{}, changedAt: time.Now()}
	var previous map[uint64]*restoreView
	var statusError error
	statusTimeout, fewestCount := restoreStatusTimeout, math.MaxInt
	for isDone, isLossDeclared := false, len(lostGroups) == 0; !isDone && in.ctx.Err() == nil; {
		leaderless, err := in.listLeaderlessGroups(statusTimeout)
		if err == nil || run.acceptControlGroup() {
			statusTimeout = restoreSettleTimeout
		}
		if err == nil && len(leaderless) < fewestCount {
			fewestCount = len(leaderless)
			run.recordProgress()
		}
		if statusError = err; err == nil && !isLossDeclared {
			isLossDeclared = true
			if _, err := in.client.Admin().AcceptRestore(in.ctx, &bulkmoverpb.AcceptRestoreRequest{LostGroups: lostGroups}); err != nil {
				return err
			}
		}
		for id, view := range leaderless {
			if slices.Contains(lostGroups, id) {
				delete(leaderless, id)
			} else if view.State == restoreWaiting && previous[id] != nil && previous[id].State == restoreWaiting {
				run.startAcceptance(view)
			}
		}
		previous = leaderless
		if isDone = run.isDone(err == nil && len(leaderless) == 0); !isDone {
			_ = notify.Sleep(in.ctx, restorePollInterval)
		}
	}
	run.calls.Wait()
	maps.Copy(previous, run.started)
	if err := cmp.Or(in.ctx.Err(), statusError); err != nil && len(previous) == 0 {
		return err
	}
	var failedIDs []uint64
	for _, id := range slices.Sorted(maps.Keys(previous)) {
		if previous[id].State != restoreAccepted {
			failedIDs = append(failedIDs, id)
		}
	}
	if err := in.printRestoreViews(previous, ""); err != nil || len(failedIDs) == 0 {
		return cmp.Or(err, in.ctx.Err(), statusError)
	}
	return fmt.Errorf("groups %v do not serve; start more of their nodes, or name those that are lost in --lost-groups, "+
		"and repeat the command", failedIDs)
}

func (r *restoreRun) isDone(hasEveryLeader bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, view := range r.started {
		if view.State == restoreWaiting {
			return false
		}
	}
	return hasEveryLeader || time.Since(r.changedAt) > restoreSettleTimeout
}

func (r *restoreRun) recordProgress() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changedAt = time.Now()
}

// acceptControlGroup does nothing unless that group waits. Its node refuses the request if it has a leader by then.
func (r *restoreRun) acceptControlGroup() (isAccepted bool) {
	view := r.describeControlWait()
	if view == nil || r.started[0] != nil {
		return false
	}
	if _, err := r.client.Admin().AcceptRestore(r.ctx, &bulkmoverpb.AcceptRestoreRequest{}); err != nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	view.State, r.started[0], r.changedAt = restoreAccepted, view, time.Now()
	return true
}

func (r *restoreRun) startAcceptance(view *restoreView) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.started[view.ID] != nil {
		return
	}
	view = new(*view)
	r.started[view.ID], r.changedAt = view, time.Now()
	r.calls.Go(func() {
		var group *bulkmoverpb.GroupStatus
		err := errors.ErrUnsupported
		for attemptCount := 0; err != nil && attemptCount < maxAcceptAttempts && r.ctx.Err() == nil; attemptCount++ {
			group, err = r.client.Admin().AcceptRestore(r.ctx, &bulkmoverpb.AcceptRestoreRequest{Group: view.ID})
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		view.State, view.QuarantinedPartitions, r.changedAt = restoreAccepted, group.GetInventory().GetQuarantinedPartitions(), time.Now()
		if err != nil {
			view.State, view.Reason = restoreFailed, status.Convert(err).Message()
		}
	})
}

// printRestoreViews prints omission, unless it is empty, as the reason why views can lack a group.
func (in *invocation) printRestoreViews(views map[uint64]*restoreView, omission string) error {
	sorted := []*restoreView{}
	for _, id := range slices.Sorted(maps.Keys(views)) {
		views[id].QuarantinedPartitions = append([]string{}, views[id].QuarantinedPartitions...)
		sorted = append(sorted, views[id])
	}
	return in.printResult(map[string]any{"groups": sorted, "is_complete": omission == ""}, func(table *textTable) {
		if len(sorted) == 0 {
			table.addRow("No group waits.")
			return
		}
		table.addRow("GROUP", "STATE", "LOSES")
		for _, view := range sorted {
			table.addRow(fmt.Sprint(view.ID), view.State, cmp.Or(view.Loss, "-"))
		}
		for _, view := range sorted {
			if view.State != restoreWaiting && view.State != restoreAccepted {
				table.addLine("Group %d: %s.", view.ID, view.Reason)
			}
			writeQuarantinedCopies(table, view.ID, view.QuarantinedPartitions)
		}
		if omission != "" {
			table.addLine("%s", omission)
		}
	})
}
