package partition

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// The estimate of a backlog's written bytes reads this many evenly spaced samples of the change index.
const (
	backlogSampleCount = 32
	backlogSampleBytes = 128 << 10
)

// MeasureChangeBacklog describes the writes after log index from. It returns nil if the change index does not
// list all of them. WrittenBytes and WrittenKeyCount are 0 unless estimatesWrittenBytes is set.
func (s *Store) MeasureChangeBacklog(from uint64, estimatesWrittenBytes bool) (*clusterpb.ChangeBacklog, error) {
	view, err := s.NewView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	state := view.state
	if from < state.ChangeIndexFloor {
		return nil, nil
	}
	backlog := &clusterpb.ChangeBacklog{}
	if from >= state.AppliedIndex {
		return backlog, nil
	}
	// Each interval's size in the index is exact. Its first records give its ratio of written to index bytes.
	intervalCount, sampleBytes := uint64(1), uint64(0)
	if estimatesWrittenBytes {
		intervalCount, sampleBytes = backlogSampleCount, backlogSampleBytes
	}
	endBytes := state.ChangeIndexAddedBytes
	for interval := intervalCount; interval > 0; interval-- {
		start := from + (state.AppliedIndex-from)*(interval-1)/intervalCount
		sample, err := view.sampleChangeRecords(start, endBytes, sampleBytes)
		if err != nil {
			return nil, err
		}
		if sample.indexBytes == 0 {
			continue
		}
		intervalBytes := endBytes - sample.startBytes
		backlog.IndexBytes += intervalBytes
		if estimatesWrittenBytes {
			scale := float64(intervalBytes) / float64(sample.indexBytes)
			backlog.WrittenBytes += uint64(scale * float64(sample.writtenBytes))
			backlog.WrittenKeyCount += uint64(scale * float64(sample.keyCount))
		}
		endBytes = sample.startBytes
	}
	return backlog, nil
}

// changeSample describes consecutive records of the change index.
type changeSample struct {
	// startBytes is ChangeIndexAddedBytes before the first record.
	startBytes uint64
	// indexBytes is the size of the records, and writtenBytes that of the keys and values that they list.
	indexBytes, writtenBytes uint64
	keyCount                 uint64
}

// sampleChangeRecords reads the records after log index from, until it has more than sampleBytes of them or
// ChangeIndexAddedBytes passes endBytes.
func (v *View) sampleChangeRecords(from, endBytes, sampleBytes uint64) (sample changeSample, err error) {
	err = v.scanBounds(newChangeBounds(from, v.state.AppliedIndex), nil, func(key, value []byte) (bool, error) {
		record, decodeError := decodeChangeRecord(key, value)
		if decodeError != nil || record.addedBytes > endBytes {
			return false, decodeError
		}
		recordBytes := uint64(len(key) + len(value))
		if sample.indexBytes == 0 {
			sample.startBytes = record.addedBytes - recordBytes
		}
		sample.indexBytes += recordBytes
		visitError := record.visitKeys(func(key []byte, valueBytes int) {
			sample.writtenBytes += uint64(len(key) + valueBytes)
			sample.keyCount++
		})
		return sample.indexBytes <= sampleBytes, visitError
	})
	return sample, err
}
