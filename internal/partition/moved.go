package partition

import "github.com/porchester-graph/bulkmover/internal/storemachine"

// SnapshotBounds and the names below are those of package storemachine, for callers that do not import it yet.
type SnapshotBounds = storemachine.SnapshotBounds

var (
	IsComparable          = storemachine.IsComparable
	GetCheckpoint         = storemachine.GetCheckpoint
	PlanTransfer          = storemachine.PlanTransfer
	ListRequestBounds     = storemachine.ListRequestBounds
	NewSnapshotBoundLimit = storemachine.NewSnapshotBoundLimit
	CopyState             = storemachine.CopyState
	ErrNotCovered         = storemachine.ErrNotCovered
	ErrUnderRepair        = storemachine.ErrUnderRepair
	ErrNotConverged       = storemachine.ErrNotConverged
	ErrDigestMismatch     = storemachine.ErrDigestMismatch
)
