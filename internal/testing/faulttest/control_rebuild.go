package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// A rebuild of the control group forgets the requests that no data group has applied. The run repeats those, as an operator
// must. It repairs nothing else, except for an unfinished restore, load or drop of copyName.

const (
	// droppedName is created and dropped before each rebuild, which makes earlier control disks old.
	droppedName = "dropped"

	forgottenMoveReason = "a rebuild of the control group has preceded the start"
)

// requestLog has the requests that a rebuild can forget.
type requestLog struct {
	// rebuildMutex is read-locked during each such request, and locked during a rebuild and the repetitions.
	rebuildMutex sync.RWMutex
	// recreationMutex is locked while recreatedName can exist, and throughout a rebuild. A rebuild can forget part of a drop,
	// after which neither its findings nor the worker's final refusals would be violations.
	recreationMutex sync.Mutex
	// latestRequests has the latest func(context.Context) error about each subject.
	latestRequests sync.Map
	// lastRebuiltID is ControlRebuildReport.last_id of the latest rebuild.
	lastRebuiltID atomic.Uint64
}

// sendRepeatableRequest calls send until it succeeds. Each later rebuild calls the latest send of subject again.
func (r *run) sendRepeatableRequest(subject, condition string, send func(context.Context) error) error {
	r.requests.rebuildMutex.RLock()
	defer r.requests.rebuildMutex.RUnlock()
	r.requests.latestRequests.Store(subject, send)
	return r.waitUntil(condition, send)
}

// isForgottenMove reports whether err denies a move from before the latest rebuild.
func (r *run) isForgottenMove(id uint64, err error) bool {
	return errors.Is(err, client.ErrNotFound) && id < r.requests.lastRebuiltID.Load()
}

// rebuildControlGroup replaces the control group's disks for good, by empty ones or by old copies.
func (f *fault) rebuildControlGroup() (bool, error) {
	f.requests.recreationMutex.Lock()
	defer f.requests.recreationMutex.Unlock()
	// Only the initial nodes have exactly each other as their peers.
	isEmptied := f.random.IntN(3) > 0 &&
		!slices.ContainsFunc(f.members, func(node localcluster.Node) bool { return node.ID > membersPerGroup })
	err := f.applyToMembers(f.waitForReadiness)
	if err == nil && !isEmptied {
		err = f.copyMemberDisks()
	}
	if err = errors.Join(err, f.createAndDropPartition()); err != nil {
		return false, err
	}
	f.requests.rebuildMutex.Lock()
	defer f.requests.rebuildMutex.Unlock()
	// The rebuild also forgets most ended moves.
	if err := f.waitUntil("the balancer's ended moves are listed", f.checkEndedBalancerMoves); err != nil {
		return false, err
	}
	f.events.Printf("the control disks are replaced; empty: %t", isEmptied)
	if err := f.restartMembers(func(node localcluster.Node) error {
		// An image from before the rebuild, which restoreEarlierCopy would use, can belong to another incarnation.
		err := errors.Join(os.RemoveAll(node.DataDirectory), os.RemoveAll(node.DataDirectory+".old"), f.rebootAtRandom(node))
		if isEmptied {
			return err
		}
		return errors.Join(err, os.Rename(node.DataDirectory+copySuffix, node.DataDirectory))
	}); err != nil {
		return false, err
	}
	if !isEmptied {
		if err := f.waitUntil("the old control disks are accepted", func(context.Context) error {
			_, err := f.runCommand(f.ctx, "group", "accept-restore", "0", "--yes")
			return err
		}); err != nil {
			return false, err
		}
	}
	if err := f.runRebuild(); err != nil {
		return false, err
	}
	f.requests.latestRequests.Range(func(subject, send any) bool {
		err = f.waitUntil(fmt.Sprintf("the request about %s is repeated", subject), send.(func(context.Context) error))
		return err == nil
	})
	return true, errors.Join(err, f.applyToMembers(f.waitForReadiness))
}

func (f *fault) createAndDropPartition() error {
	request := &bulkmoverpb.CreatePartitionRequest{Name: droppedName, Group: 1 + f.random.Uint64N(dataGroupCount)}
	ctx, cancel := context.WithTimeout(f.ctx, progressTimeout)
	defer cancel()
	if _, err := f.admin.CreatePartition(ctx, request); err != nil {
		return err
	}
	return f.dropPartition(droppedName)
}

func (f *fault) runRebuild() error {
	var report *messagepb.ControlRebuildReport
	if err := f.waitUntil("the control group is rebuilt", func(context.Context) (err error) {
		ctx, cancel := context.WithTimeout(f.ctx, commandTimeout)
		defer cancel()
		report, err = f.admin.RebuildControlGroup(ctx, &messagepb.RebuildControlGroupRequest{})
		if err == nil && report.LastId <= f.requests.lastRebuiltID.Load() {
			err = fmt.Errorf("the report {%v} is that of an earlier rebuild", report)
		}
		return err
	}); err != nil {
		return err
	}
	f.events.Printf("the rebuild reports {%v}", report)
	f.requests.lastRebuiltID.Store(report.LastId)
	f.addCount(sectionMoves, "adopted by a rebuild", len(report.OpenMoveIds))
	for _, finding := range report.Findings {
		var err error
		switch {
		case messagepb.GetPartitionName(finding.Name) != copyName:
			err = fmt.Errorf("the rebuild reports {%v}, although no data group has lost a disk", finding)
		case finding.Kind == messagepb.ControlRebuildReport_Finding_KIND_MISSING_RANGE:
			err = f.dropPartition(copyName)
		case finding.Kind == messagepb.ControlRebuildReport_Finding_KIND_QUARANTINED_COPY:
			_, err = f.runCommand(f.ctx, "partition", "discard-copy", finding.Name, "--group", fmt.Sprint(finding.Group), "--yes")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
