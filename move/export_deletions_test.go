package move

import (
	"maps"
	"slices"
)

// WaitForDeletions returns once the removals of stores and of superseded stores that have started have ended.
func (r *Replica) WaitForDeletions() {
	r.copiesMutex.RLock()
	removals := slices.Collect(maps.Values(r.removing))
	r.copiesMutex.RUnlock()
	for _, done := range removals {
		<-done
	}
	for _, existing := range r.ListCopies() {
		existing.supersededMutex.Lock()
		existing.supersededMutex.Unlock() //nolint:staticcheck // A deletion holds the mutex.
	}
}
