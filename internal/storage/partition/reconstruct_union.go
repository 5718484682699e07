package partition

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// mergedChunkBytes is the size of a chunk that a recordMerger builds.
const mergedChunkBytes = 16 << 20

// addUnionChunk is a CandidateSource with every key of candidates, and the first value that they have for it. The
// adjacent blocks of one damaged range can each be intact in another copy.
func addUnionChunk(rangeRepair *RangeRepair, candidates []candidate) error {
	if len(candidates) < 2 {
		return errors.New("a union needs two candidates")
	}
	engine, merger := rangeRepair.store.engine, newRecordMerger(rangeRepair.ListMissingRanges()[0], mergedChunkBytes)
	addRecord := func(key, value []byte, _ bool) { merger.addRecord(key, mergedRecord{value: value}) }
	for _, merged := range candidates {
		for _, part := range merged.rangeRepair.parts {
			// A damaged range always has an end.
			if bytes.Compare(part.keyRange.End, merger.keyRange.Start) <= 0 ||
				bytes.Compare(part.keyRange.Start, merger.keyRange.End) >= 0 {
				continue
			}
			if err := engine.scanTableFile(part.path, addRecord); err != nil {
				return err
			}
		}
	}
	path, file, err := rangeRepair.createFile()
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), engine.writerOptions)
	summary, err := merger.writeRecords(writer)
	if summary.GetKeyCount() == 0 {
		path = ""
	}
	rangeRepair.parts = append(rangeRepair.parts, &rangeRepairPart{keyRange: merger.keyRange, path: path})
	return errors.Join(err, writer.Close())
}
