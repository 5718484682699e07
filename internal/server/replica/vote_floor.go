package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/porchester-graph/bulkmover/internal/server/admission"
	"github.com/porchester-graph/bulkmover/internal/storage/raftlog"
)

// The node whose log is the vote floor may be unable to win an election, as when it cannot open connections. A replica
// whose log is a prefix of that one then fetches the remainder, and can be elected itself. It replaces and commits no
// entry, so Raft's invariants hold as after a delayed append. See journal/bugs/old-disks.md#longest-log-blocks-election.

// floorFetchDelay is how long a group may lack a leader before that fetch.
const floorFetchDelay = admission.FloorReportDelay / 2

// errVoteFloorFetchable ends the Raft loop, which is otherwise the only writer of entries.
var errVoteFloorFetchable = errors.New("a peer has the entries through the vote floor")

// checkVoteFloorFetch returns errVoteFloorFetchable if fetchThroughVoteFloor is due, and would make progress.
func (r *Replica) checkVoteFloorFetch(ctx context.Context, leaderlessDuration time.Duration) error {
	if leaderlessDuration >= floorFetchDelay && !r.isLogProven() && len(r.fetchNextFloorEntries(ctx)) > 0 {
		return errVoteFloorFetchable
	}
	return nil
}

// fetchNextFloorEntries returns entries that follow the log's last. It returns none at the vote floor, or on a failure.
func (r *Replica) fetchNextFloorEntries(ctx context.Context) []*raftpb.Entry {
	floor := r.peers.getFindings().VoteFloor
	index, term := r.log.GetLastPosition()
	known := r.peers.getPeer(floor.GetNodeId())
	if !r.isBelowVoteFloor(index, term) || index == 0 || !known.isLive || known.status.Fenced ||
		known.status.RestoreCount != r.peers.restoreCount {
		return nil
	}
	entries, err := r.fetchLogEntries(ctx, floor.NodeId, index+1, floor.Position.Index+1,
		[]raftlog.Position{{Index: index, Term: term}, {Index: floor.Position.Index, Term: floor.Position.Term}})
	if err != nil {
		r.logger.Debug("cannot fetch the entries through the vote floor", "peer", floor.NodeId, "error", err)
	}
	return entries
}

// fetchThroughVoteFloor follows the end of the Raft loop. It extends the log as far as it can, and returns ErrReopen.
func (r *Replica) fetchThroughVoteFloor(ctx context.Context) error {
	r.logger.Warn("fetching the last log entries of a node that has not been elected", "peer", r.peers.getFindings().VoteFloor.NodeId)
	for entries := r.fetchNextFloorEntries(ctx); len(entries) > 0; entries = r.fetchNextFloorEntries(ctx) {
		if err := r.log.Append(nil, entries); err != nil {
			return err
		}
	}
	// That marks the log as proven if it has reached the floor. The next start repeats any other finding.
	if _, err := r.advanceAdmission(0); err != nil && !errors.As(err, &stopError{}) {
		return err
	}
	return cmp.Or(r.saveMetadata(), ErrReopen)
}
