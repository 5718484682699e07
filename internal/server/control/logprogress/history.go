package logprogress

import (
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// GetLogHistory returns the history in which the group with groupID must be.
func (w *Recorder) GetLogHistory(groupID uint64) *clusterpb.LogHistory {
	return GetHistory(w.GetProgress(groupID)).Encode()
}

// historyHolder is a message with the fields of a LogHistory.
type historyHolder interface {
	GetIncarnation() uint64
	GetRestoreCount() uint64
}

// GetHistory returns the history of holder.
func GetHistory(holder historyHolder) ownership.History {
	return ownership.History{Incarnation: holder.GetIncarnation(), RestoreCount: holder.GetRestoreCount()}
}

// HasHistory reports whether history is known, and is that of holder.
func HasHistory(holder historyHolder, history *clusterpb.LogHistory) bool {
	return GetHistory(holder).Matches(history)
}

// IsForcedRecoveryInProgress reports whether a restore is accepted, and the group has not reported its completion.
func IsForcedRecoveryInProgress(progress *clusterpb.GroupProgress) bool {
	return progress.RestoreCount > 0 && progress.MembersIndex == 0
}
