package control

import (
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

// changeSet is one atomic change to the records.
type changeSet struct {
	*controlrecord.Changes
	// intents has the handle of each creation, split or drop that the change begins, by name.
	intents map[string]*partitionIntent
}

func newChangeSet(lastID uint64) *changeSet {
	return &changeSet{Changes: controlrecord.NewChanges(lastID), intents: map[string]*partitionIntent{}}
}
