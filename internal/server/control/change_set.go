package control

import (
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

// changeSet is one atomic change to the records.
type changeSet struct {
	*controlrecord.Changes
	// intent is the handle of the creation or drop that the change begins; nil if none.
	intent *partitionIntent
}

func newChangeSet(lastID uint64) *changeSet {
	return &changeSet{Changes: controlrecord.NewChanges(lastID)}
}
