package partition

import (
	"encoding/binary"
	"math/bits"
	"syscall"

	"github.com/zeebo/xxh3"
)

const (
	filterWordBytes = 8
	// filterProbeCount gives 0.5% of false positives at 16 bits per key, 3% at 8 and 17% at 4.
	filterProbeCount = 4
)

// keyFilter is a Bloom filter in which each key sets bits of a single word, so that a lookup costs one miss of the
// CPU's cache. Its memory is outside the Go heap, and is taken from the block cache.
type keyFilter struct {
	words []byte
	// releaseBudget returns the memory to the engine.
	releaseBudget func()
}

// newKeyFilter returns an empty filter of at most maxBytes, or nil if less than minBytes is available.
func (e *Engine) newKeyFilter(minBytes, maxBytes int64) *keyFilter {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	sizeBytes := min(maxBytes, e.filterLimitBytes-e.filterBytes) / filterWordBytes * filterWordBytes
	if sizeBytes < max(minBytes, filterWordBytes) {
		return nil
	}
	words, err := syscall.Mmap(-1, 0, int(sizeBytes), syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		e.logger.Warn("allocating a key filter failed", "bytes", sizeBytes, "error", err)
		return nil
	}
	e.filterBytes += sizeBytes
	e.reserveFilterCacheLocked()
	return &keyFilter{words: words, releaseBudget: func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.filterBytes -= sizeBytes
		e.reserveFilterCacheLocked()
	}}
}

// free releases the memory of f, which may be nil.
func (f *keyFilter) free() {
	if f != nil {
		_ = syscall.Munmap(f.words) // It fails only for a slice that Mmap did not return.
		f.words = nil
		f.releaseBudget()
	}
}

// filterProbe is the position of one key in a filter.
type filterProbe struct {
	// word is nil if the key has no filter.
	word *[filterWordBytes]byte
	mask uint64
}

// newProbe does not read the filter's memory. A loop over many probes is short, so the CPU overlaps its cache misses.
func (f *keyFilter) newProbe(key []byte) (probe filterProbe) {
	if f == nil {
		return probe
	}
	hash := xxh3.Hash(key)
	// The word depends on the high bits of the hash, and the mask on the low ones.
	wordIndex, _ := bits.Mul64(hash, uint64(len(f.words)/filterWordBytes))
	probe.word = (*[filterWordBytes]byte)(f.words[wordIndex*filterWordBytes:])
	for range filterProbeCount {
		probe.mask |= 1 << (hash % 64)
		hash /= 64
	}
	return probe
}

func (p filterProbe) addKey() {
	if p.word != nil {
		binary.LittleEndian.PutUint64(p.word[:], binary.LittleEndian.Uint64(p.word[:])|p.mask)
	}
}

// isAbsent reports whether the key was certainly never added.
func (p filterProbe) isAbsent() bool {
	return p.word != nil && binary.LittleEndian.Uint64(p.word[:])&p.mask != p.mask
}
