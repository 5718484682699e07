package partition

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// BlockLoader brings the blocks that reads need into the block cache and the page cache. It belongs to one view.
type BlockLoader struct {
	store    *Store
	iterator *pebble.Iterator
	gate     keyGate
	dataKey  []byte
	// remainingBytes is what the scan in progress may still pass.
	remainingBytes int
}

// NewBlockLoader returns a loader, which must be closed before the view.
func (v *View) NewBlockLoader() (_ *BlockLoader, err error) {
	if v.iterator == nil {
		return nil, ErrClosed
	}
	l, bounds := &BlockLoader{store: v.store}, newDataBounds(nil, nil)
	l.gate = newKeyGate(bounds, func(dataKey []byte) bool {
		l.remainingBytes -= len(decodeDataKey(dataKey))
		return l.remainingBytes > 0
	})
	l.iterator, err = v.iterator.Clone(pebble.CloneOptions{IterOptions: bounds})
	return l, err
}

// Load repeats a point read of key if scannedBytes is 0, and otherwise a scan of that many bytes from key. It returns
// the stored size of the blocks that were not in the block cache. Keys in ascending order make Pebble read ahead.
func (l *BlockLoader) Load(key []byte, scannedBytes int) (loadedBytes int, err error) {
	l.iterator.ResetStats()
	l.dataKey, l.remainingBytes = appendDataKey(l.dataKey[:0], key), scannedBytes
	if scannedBytes == 0 {
		_, _, err = seekValue(l.iterator, l.dataKey)
	} else {
		l.gate.reopen()
		position := l.iterator.SeekGEWithLimit(l.dataKey, l.gate)
		for ; position == pebble.IterValid && l.gate.isOpen(); position = l.iterator.NextWithLimit(l.gate) {
			value := l.iterator.LazyValue()
			l.remainingBytes -= value.Len()
		}
	}
	stats := l.iterator.Stats().InternalStats
	return int(stats.BlockBytes - stats.BlockBytesInCache), l.store.classifyError(cmp.Or(err, l.iterator.Error()))
}

// Close releases the loader's iterator.
func (l *BlockLoader) Close() {
	_ = l.iterator.Close() // Repeats the error of the last Load.
}

func (g keyGate) reopen() { g[0] = 0xff }
