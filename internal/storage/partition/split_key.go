package partition

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	// maxScannedSplitBytes is the size up to which a store is measured from its records, because most can be in memtables.
	maxScannedSplitBytes = 8 << 20
	// middleKeyTolerance is the share of the store's size at which the search for its middle ends.
	middleKeyTolerance = 1.0 / 100
	maxBisectionCount  = 256
)

// EstimateUpperMillionths returns SplitPartition.UpperMillionths for a split at key.
func (s *Store) EstimateUpperMillionths(key []byte) (millionths uint32, _ error) {
	err := s.measureShares(func(_ *View, getLowerShare func([]byte) (float64, error)) error {
		share, err := getLowerShare(key)
		millionths = uint32((1 - share) * storemachine.Millionths)
		return err
	})
	return millionths, err
}

// measureShares calls use with a view, and a function that estimates the share of the store's size that is below a key.
func (s *Store) measureShares(use func(view *View, getLowerShare func(key []byte) (float64, error)) error) error {
	isSmall := s.GetStoredBytes() <= maxScannedSplitBytes && s.GetState().Summary.EstimateLogicalBytes() <= maxScannedSplitBytes
	if !isSmall {
		if err := s.Flush(); err != nil {
			return err
		}
	}
	view, err := s.NewView()
	if err != nil {
		return err
	}
	defer view.Close()
	measureBelow := func(key []byte) (uint64, error) {
		return s.database.EstimateDiskUsage(dataLowerBound, newDataBounds(nil, key).UpperBound)
	}
	if isSmall {
		measureBelow = func(key []byte) (sizeBytes uint64, _ error) {
			err := view.Scan(nil, key, func(key, value []byte) bool {
				sizeBytes += uint64(len(key) + len(value))
				return true
			})
			return sizeBytes, err
		}
	}
	totalBytes, err := measureBelow(nil)
	if err != nil {
		return s.classifyError(err)
	}
	return s.classifyError(use(view, func(key []byte) (float64, error) {
		sizeBytes, err := measureBelow(key)
		return min(float64(sizeBytes)/float64(max(totalBytes, 1)), 1), err
	}))
}

// FindMiddleKey returns the boundary of prefix that divides the store's size most evenly and has records on both sides, or
// nil if there is none. It reads a few blocks for each step of a bisection.
func (s *Store) FindMiddleKey(prefix *messagepb.AtomicPrefix) (middle []byte, _ error) {
	err := s.measureShares(func(view *View, getLowerShare func([]byte) (float64, error)) error {
		iterator, err := view.iterator.Clone(pebble.CloneOptions{IterOptions: newDataBounds(nil, nil)})
		if err != nil {
			return err
		}
		defer iterator.Close()
		search := boundarySearch{iterator: iterator, prefix: prefix, getLowerShare: getLowerShare}
		if middle, err = search.findMiddle(); err != nil {
			return err
		}
		return iterator.Error()
	})
	return middle, err
}

// boundarySearch bisects the key space of one iterator.
type boundarySearch struct {
	iterator      *pebble.Iterator
	prefix        *messagepb.AtomicPrefix
	getLowerShare func(key []byte) (float64, error)
}

func (b boundarySearch) findMiddle() (best []byte, _ error) {
	first, last := b.readKey(b.iterator.First()), b.readKey(b.iterator.Last())
	bestDistance := 1.0
	// The middle record is in [low, high]. Both are keys of records.
	for low, high, count := first, last, 0; bytes.Compare(low, high) < 0 && count < maxBisectionCount; count++ {
		midpoint := encodeDataKey(findMidpoint(low, high))
		below, above := b.readKey(b.iterator.SeekLT(midpoint)), b.readKey(b.iterator.SeekGE(midpoint))
		if below == nil || above == nil {
			break // The iterator has failed.
		}
		// The prefix of a key is a boundary, as is any start of that prefix.
		boundary := b.prefix.GetPrefix(above)
		boundary = boundary[:min(len(boundary), messagepb.MaxRangeBoundBytes)]
		share, err := b.getLowerShare(boundary)
		if err != nil {
			return nil, err
		}
		if distance := max(share-0.5, 0.5-share); distance < bestDistance && bytes.Compare(first, boundary) < 0 {
			best, bestDistance = boundary, distance
		}
		switch {
		case bestDistance < middleKeyTolerance:
			return best, nil
		case share < 0.5:
			low = above
		default:
			high = below
		}
	}
	return best, nil
}

func (b boundarySearch) readKey(isValid bool) []byte {
	if !isValid {
		return nil
	}
	return bytes.Clone(decodeDataKey(b.iterator.Key()))
}

// findMidpoint returns a key in (low, high], about halfway between them at their first different byte.
func findMidpoint(low, high []byte) []byte {
	index := 0
	for index < len(low) && low[index] == high[index] {
		index++
	}
	if index == len(low) {
		return high[:index+1]
	}
	return append(slices.Clip(high[:index]), byte((int(low[index])+int(high[index])+1)/2))
}
