package partition

import (
	"bytes"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
)

// The measurements behind these values are in journal/random-order-loading.md.
const (
	// minLoadKeys is the key count from which a batch is part of a load.
	minLoadKeys = 1024
	// loadIdleTimeout is the time without such a batch after which a store frees its filters.
	loadIdleTimeout = time.Minute
	// A new filter has filterBytesPerKey for each key of the store. If memory is short, a quarter of that suffices.
	filterBytesPerKey = 2
	minFilterBytes    = 64 << 10
	// buildBytesPerKey is what a batch scans for each of its keys, which takes about as long as its commit.
	buildBytesPerKey = 1 << 10
	// probeBufferLength is the number of keys that are added to a filter in one loop.
	probeBufferLength = 256
)

// loadFilter tells a load which of its keys are new, so that it need not search each level for a previous record.
//
// A store builds a filter of all its keys once the searches for absent keys have cost as much as a scan of the store.
// The same rule replaces a filter that has become too full. Each batch scans a part, so a build needs no pacing
// and holds no snapshot for long.
//
// Invariant, whenever the mutator is not in a commit: the filter that selectFilter returns for a key of the store
// is nil or contains that key.
type loadFilter struct {
	mutex sync.Mutex
	// next is the filter that is being built, and has the keys below cursor. current has all other keys.
	current, next *keyFilter
	cursor        []byte
	// wastedBytes is the cost of the searches for absent keys since the last build, as the bytes of an equal scan.
	wastedBytes uint64
	idleTimer   *time.Timer
}

func (l *loadFilter) selectFilter(key []byte) *keyFilter {
	if l.next != nil && bytes.Compare(key, l.cursor) < 0 {
		return l.next
	}
	return l.current
}

// listCandidates returns those of records that the store may have.
func (l *loadFilter) listCandidates(records []trackedRecord) []*trackedRecord {
	candidates := make([]*trackedRecord, 0, len(records))
	l.visitCandidates(len(records), func(index int) []byte { return records[index].key },
		func(index int) { candidates = append(candidates, &records[index]) })
	return candidates
}

// listCandidateKeys returns those of keys that the store may have.
func (l *loadFilter) listCandidateKeys(keys [][]byte) (candidates [][]byte) {
	l.visitCandidates(len(keys), func(index int) []byte { return keys[index] },
		func(index int) { candidates = append(candidates, keys[index]) })
	return candidates
}

// visitCandidates passes to visit the index of each of keyCount keys that the store may have.
func (l *loadFilter) visitCandidates(keyCount int, getKey func(index int) []byte, visit func(index int)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var buffer [probeBufferLength]filterProbe
	for start := 0; start < keyCount; start += len(buffer) {
		probes := buffer[:min(keyCount-start, len(buffer))]
		for offset := range probes {
			key := getKey(start + offset)
			probes[offset] = l.selectFilter(key).newProbe(key)
		}
		for offset, probe := range probes {
			if !probe.isAbsent() {
				visit(start + offset)
			}
		}
	}
}

// addKeys adds the data keys of a batch. It must follow the commit, so that a key is either below the cursor now or
// visible to the scan that passes it.
func (l *loadFilter) addKeys(operations batchrepr.Reader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil && l.next == nil {
		return
	}
	var probes probeBuffer
	defer probes.addKeys()
	for {
		kind, storedKey, _, hasOperation, _ := operations.Next() // A batch that this process built is well-formed.
		if !hasOperation {
			return
		}
		if kind == pebble.InternalKeyKindSet && storedKey[0] == dataPrefix {
			key := decodeDataKey(storedKey)
			probes.appendProbe(l.selectFilter(key).newProbe(key))
		}
	}
}

// discard frees the filters. It must follow each update of the store that is not a batch.
func (l *loadFilter) discard() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.discardLocked()
}

func (l *loadFilter) discardLocked() {
	l.current.free()
	l.next.free()
	l.current, l.next, l.cursor, l.wastedBytes = nil, nil, nil, 0
}

// advanceLoadFilter follows the reads of a load's batch of keyCount keys, which spent wastedBytes on absent keys.
func (s *Store) advanceLoadFilter(keyCount int, wastedBytes uint64) {
	l := &s.loadFilter
	l.mutex.Lock()
	if l.idleTimer == nil {
		l.idleTimer = time.AfterFunc(loadIdleTimeout, l.discard)
	}
	l.idleTimer.Reset(loadIdleTimeout)
	l.wastedBytes += wastedBytes
	summary := s.GetState().Summary
	if l.next == nil && l.wastedBytes > summary.EstimateLogicalBytes()+summary.EstimateKeyCount()*skippedRecordOverheadBytes {
		l.beginBuildLocked(s.engine, int64(summary.EstimateKeyCount())*filterBytesPerKey)
	}
	if l.next == nil || !s.engine.writeIterators.TryAcquire(1) {
		l.mutex.Unlock()
		return
	}
	// The scan runs beside the batch's commit. It keeps the mutex, so the batch's addKeys waits for it.
	go func() {
		defer l.mutex.Unlock()
		defer s.engine.writeIterators.Release(1)
		if err := l.continueBuildLocked(s, keyCount*buildBytesPerKey); err != nil {
			s.logger.Debug("building the key filter failed", "error", err)
			l.discardLocked()
		}
	}()
}

// beginBuildLocked allocates the next filter, if necessary from the memory of the current one.
func (l *loadFilter) beginBuildLocked(engine *Engine, sizeBytes int64) {
	l.wastedBytes, sizeBytes = 0, max(sizeBytes, minFilterBytes)
	l.next = engine.newKeyFilter(sizeBytes/4, sizeBytes)
	if l.next == nil && l.current != nil {
		l.discardLocked()
		l.next = engine.newKeyFilter(sizeBytes/4, sizeBytes)
	}
}

// continueBuildLocked adds about budgetBytes of records to the next filter, which becomes the current one at their end.
func (l *loadFilter) continueBuildLocked(store *Store, budgetBytes int) error {
	view, err := store.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	var probes probeBuffer
	var endKey []byte
	admitKey := func(key []byte) bool {
		// Each version of a key is admitted separately, and the cursor must advance however large they are.
		budgetBytes -= len(key) + skippedRecordOverheadBytes
		if endKey == nil && budgetBytes < 0 &&
			!bytes.Equal(key, l.cursor) {
			endKey = bytes.Clone(key)
		}
		return endKey == nil
	}
	err = view.ScanGated(l.cursor, nil, admitKey, func(key, value []byte) bool {
		budgetBytes -= len(value)
		probes.appendProbe(l.next.newProbe(key))
		return true
	})
	if err != nil {
		return err
	}
	probes.addKeys()
	l.cursor = endKey
	if endKey == nil {
		l.current.free()
		l.current, l.next, l.wastedBytes = l.next, nil, 0
	}
	return nil
}

// probeBuffer holds the probes of keys that have yet to be added to their filters.
type probeBuffer struct {
	probes [probeBufferLength]filterProbe
	length int
}

func (b *probeBuffer) appendProbe(probe filterProbe) {
	b.probes[b.length] = probe
	b.length++
	if b.length == len(b.probes) {
		b.addKeys()
	}
}

func (b *probeBuffer) addKeys() {
	for _, probe := range b.probes[:b.length] {
		probe.addKey()
	}
	b.length = 0
}
