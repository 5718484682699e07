package admission

import (
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
)

// FloorReportDelay is how long a group may lack a leader before a replica reports that its vote floor is a cause.
const FloorReportDelay = 10 * time.Second

// Proof says whether the log is known to hold all that its replica ID has acknowledged.
//
// A log is proven if this process created it, if it reaches its sync marker, if it has an unspent shutdown token, or once
// it has reached its vote floor. Any other log can be an old copy. Its replica is admitted only with the answers that
// checkProof demands, and then supports no candidate whose log is behind the floor. See journal/bugs/old-disks.md#old-disk-votes.
type Proof struct {
	IsProven bool
	// IsCopied holds for a file copy until it is proven.
	IsCopied bool
	// IsBehindMarker shows that the log is old.
	IsBehindMarker bool
}

// OpenedLog is a log and its sync marker, before any change to either.
type OpenedLog struct {
	Synced, Marked syncmarker.Position
	// IsSameMarker is whether the log last ran with this marker, and IsCopied whether its files are a copy.
	IsSameMarker, IsCopied bool
}

// ClassifyLog returns what the marker shows, and the generation that the log must have from its next write on.
// A marker proves only the files that it has followed without interruption. clockValue is as for GetNextID.
func ClassifyLog(log OpenedLog, clockValue uint64) (proof Proof, generation uint64) {
	synced, marked := log.Synced, log.Marked
	switch {
	case synced.Generation < marked.Generation || synced.Generation == marked.Generation && synced.Offset < marked.Offset:
		// The log can grow past the marker's offset before its exclusion is stored, so its first write lowers its generation.
		return Proof{IsBehindMarker: true, IsCopied: log.IsCopied}, min(synced.Generation, marked.Generation-1)
	case synced.Generation != 0 && synced.Generation == marked.Generation && log.IsSameMarker && !log.IsCopied:
		return Proof{IsProven: true}, synced.Generation
	default:
		// The log can also grow past the offset of a marker that this start cannot see.
		return Proof{IsCopied: log.IsCopied}, GetNextID(synced.Generation, clockValue)
	}
}

// GetNextID returns an ID after previousID. clockValue, the time, orders it after those that an old disk has forgotten.
func GetNextID(previousID, clockValue uint64) uint64 { return max(previousID+1, clockValue) }

// IsBelowVoteFloor reports whether a log that ends at index and term can lack an entry which the replica has acknowledged
// and lost. The replica must neither send nor grant a vote request for such a log.
func (f *Findings) IsBelowVoteFloor(index, term uint64) bool {
	return !f.Proof.IsProven && ComparePositions(&clusterpb.LogPosition{Index: index, Term: term}, f.VoteFloor.GetPosition()) < 0
}

func (e *Evidence) decideRunning() Decision {
	if e.RollbackReason != "" {
		return Decision{Action: ActionRepeatAdmission, Reason: e.RollbackReason}
	}
	if decision := e.checkLog(); decision.Action != ActionNone || e.Proof.IsProven {
		return decision
	}
	switch {
	case !e.IsBelowVoteFloor(e.Log.LastIndex, e.Log.LastTerm):
		// Raft's own rule enforces the floor from now on.
		return Decision{Action: ActionMarkProven}
	case e.LeaderlessDuration >= FloorReportDelay:
		return newReportedWait("it cannot prove that its disk is current, and waits for the entries of node %d, "+
			"which has not been elected. Repair or stop that node. %s", e.VoteFloor.NodeId, e.describeOverride())
	}
	return Decision{}
}
