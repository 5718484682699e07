package partition

import "github.com/porchester-graph/bulkmover/internal/storemachine"

// SnapshotBounds is that of package storemachine, for callers that do not import it yet.
type SnapshotBounds = storemachine.SnapshotBounds
