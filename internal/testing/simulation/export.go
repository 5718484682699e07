package simulation

import (
	"cmp"
	"fmt"
	"sort"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

const maxSplitRanges = 256

// fileID is a checksum: files with equal content share it, as real ones do.
type fileID struct{ high, low uint64 }

func getFileID(file *clusterpb.File) fileID {
	return fileID{file.GetChecksumHigh(), file.GetChecksumLow()}
}

// buildFile registers a file with records and write results. It returns nil if there are none.
func (s *store) buildFile(records []record, results ...storemachine.StoredResult) *clusterpb.File {
	if len(records) == 0 && len(results) == 0 {
		return nil
	}
	checksum, file := &clusterpb.Summary{}, &clusterpb.File{}
	for _, member := range records {
		partition.AddRecord(checksum, append(encodeKey(member.key), s.model.name...), encodeValue(member.value))
		file.Size++
		if member.value != 0 {
			file.Size += s.model.getRecordBytes(member.key)
		}
	}
	for _, result := range results {
		partition.AddRecord(checksum, result.ID.Nonce[:], encodeValue(result.Position))
		file.Size += modelledResultBytes
	}
	file.ChecksumHigh, file.ChecksumLow = checksum.DigestHigh, checksum.DigestLow
	s.files[getFileID(file)], s.fileResults[getFileID(file)] = records, results
	return file
}

// readRecords returns the first records of keyRange that fit in maxBytes, at least one, and the range
// that they cover.
func (s *store) readRecords(keyRange *clusterpb.KeyRange, maxBytes uint64) (records []record, covered *clusterpb.KeyRange) {
	var sizeBytes uint64
	for key, end := s.getKeyBounds(keyRange); key < end; key++ {
		if s.values[key] == 0 {
			continue
		}
		if sizeBytes += s.model.getRecordBytes(key); sizeBytes > maxBytes && len(records) > 0 {
			return records, &clusterpb.KeyRange{Start: keyRange.GetStart(), End: encodeKey(key)}
		}
		records = append(records, record{key, s.values[key]})
	}
	return records, keyRange
}

// splitRange is as imprecise as table metadata can be, so some chunks end before their range does.
func (s *store) splitRange(keyRange *clusterpb.KeyRange) (ranges []*clusterpb.KeyRange) {
	targetBytes := drawElement[uint64](s.random, transfer.ChunkBytes, transfer.ChunkBytes, s.model.maxSplitBytes)
	for len(ranges) < maxSplitRanges {
		_, covered := s.readRecords(keyRange, targetBytes)
		if ranges = append(ranges, covered); covered == keyRange {
			break
		}
		keyRange = &clusterpb.KeyRange{Start: covered.End, End: keyRange.GetEnd()}
	}
	return ranges
}

// exportTransfer models transfer.Exports.Export on a view of the store's present state.
func (s *store) exportTransfer(request *clusterpb.ExportRequest) (*clusterpb.ExportResponse, error) {
	response := &clusterpb.ExportResponse{State: s.state}
	if changes := request.GetChanges(); changes != nil {
		through := min(cmp.Or(changes.MaxThrough, s.state.AppliedIndex), s.state.AppliedIndex)
		switch {
		case changes.From < s.state.ChangeIndexFloor:
			s.counts["export below the floor"]++
		case changes.From > through:
			s.failf("the export {%v} starts after index %d, where it must end", request, through)
		default:
			response.Transfer = &clusterpb.Transfer{Changes: s.exportChanges(changes, through)}
		}
		return response, nil
	}
	if keyrange.IsEmpty(request.GetRange()) || !keyrange.Contains(s.state.Coverage, request.GetRange()) {
		s.counts["export outside the coverage"]++
		return nil, fmt.Errorf("export {%v}: %w", request, storemachine.ErrNotCovered)
	}
	records, covered := s.readRecords(request.GetRange(), min(cmp.Or(request.MaxChunkBytes, transfer.MaxChunkFileBytes), transfer.MaxChunkFileBytes))
	chunk := &clusterpb.Chunk{
		Range: covered, SnapshotIndex: s.state.AppliedIndex, Summary: &clusterpb.Summary{}, File: s.buildFile(records),
		AddsSnapshotBound: true, SnapshotBoundLimit: storemachine.NewSnapshotBoundLimit(),
	}
	for _, member := range records {
		s.updateSummary(chunk.Summary, member, partition.AddRecord)
	}
	response.Transfer = &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}
	return response, nil
}

func (s *store) exportChanges(request *clusterpb.ExportRequest_Changes, through uint64) *clusterpb.ChangeBatch {
	from, bounds := request.From, storemachine.SnapshotBounds(request.SnapshotBounds)
	batch := &clusterpb.ChangeBatch{From: from, Through: through, SnapshotIndex: s.state.AppliedIndex, ExporterSummary: s.state.Summary}
	keys, sizeBytes := map[int]bool{}, uint64(0)
	first := sort.Search(len(s.changeIndex), func(position int) bool { return s.changeIndex[position].index > from })
	for _, change := range s.changeIndex[first:] {
		if change.index > through {
			break
		}
		if sizeBytes >= transfer.MaxChangeFileBytes {
			batch.Through = change.index - 1
			break
		}
		for _, key := range change.keys {
			if bounds.ContainsWrite(encodeKey(key), change.index) {
				s.counts["write omitted from a change batch"]++
			} else if !keys[key] {
				keys[key], sizeBytes = true, sizeBytes+s.model.getRecordBytes(key)
			}
		}
	}
	batch.SnapshotBounds = bounds.SelectForBatch(from, batch.Through)
	var records []record
	for _, key := range listKeys(keys) {
		records = append(records, record{key, s.values[key]})
	}
	batch.ResultsFrom = storemachine.GetResultsFrom(s.state.Summary.Results, request.ResultsFrom)
	results := s.listResultsAfter(batch.ResultsFrom)
	s.counts["write result exported"] += len(results)
	if batch.File = s.buildFile(records, results...); batch.File != nil && batch.File.Size <= partition.MaxInlineBytes {
		batch.File.InlineData = []byte{0}
	}
	return batch
}
