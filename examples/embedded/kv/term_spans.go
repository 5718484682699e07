package kv

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// Two groups use the same terms and indexes, so those do not show whose log a member has. The times do: a leader stamps
// each entry that it creates, and two groups at the same addresses never have leaders at the same time. So two logs
// from those addresses whose entries of one term overlap in time have had the same leader.

// maxTermSpans is the number of terms that a member remembers.
const maxTermSpans = 64

var termSpansKey = []byte("TermSpans")

// timeSpan holds Unix times in nanoseconds.
type timeSpan struct{ First, Last int64 }

// termSpans maps a term to the creation times of the entries of it that a log has held.
type termSpans map[uint64]timeSpan

// spanRecorder maintains the termSpans of a log. They outlast its truncation.
type spanRecorder struct {
	mutex sync.Mutex
	spans termSpans
}

func (r *spanRecorder) addEntries(entries ...*raft.Log) (hasNewTerm bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range entries {
		if entry.AppendedAt.IsZero() { // No leader creates the first entry.
			continue
		}
		createdAt := entry.AppendedAt.UnixNano()
		span, isPresent := r.spans[entry.Term]
		if !isPresent {
			span, hasNewTerm = timeSpan{createdAt, createdAt}, true
		}
		if r.spans[entry.Term] = (timeSpan{min(span.First, createdAt), max(span.Last, createdAt)}); len(r.spans) > maxTermSpans {
			delete(r.spans, slices.Min(slices.Collect(maps.Keys(r.spans))))
		}
	}
	return hasNewTerm
}

func (r *spanRecorder) getSpans() termSpans {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.spans)
}

// storeSpans is called at each start, and before the first entry of each term. So only the end of the last term is
// missing from the stored spans, and the log's last entry has that.
func (s LogStore) storeSpans() error {
	encoded, err := json.Marshal(s.spans.getSpans())
	if err != nil {
		return err
	}
	return s.Set(termSpansKey, encoded)
}

// loadSpans adds the last entry to the stored spans. If readsAllEntries is set, it continues back to the first entry
// that it cannot read. It must precede any concurrent use of the log.
func (s LogStore) loadSpans(readsAllEntries bool) error {
	encoded, err := s.Get(termSpansKey)
	if err == nil {
		err = json.Unmarshal(encoded, &s.spans.spans)
	}
	if err != nil && !errors.Is(err, raftboltdb.ErrKeyNotFound) {
		return err
	}
	index, err := s.LastIndex()
	for ; index > 0; index-- {
		var entry raft.Log
		if s.BoltStore.GetLog(index, &entry) != nil {
			break
		}
		if s.spans.addEntries(&entry); !readsAllEntries {
			break
		}
	}
	return err
}
