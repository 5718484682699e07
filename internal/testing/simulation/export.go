package simulation

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sort"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/digest"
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
		digest.HashRecord(append(encodeKey(member.key), s.model.name...), encodeValue(member.value)).AddTo(checksum)
		file.Size++
		if member.value != 0 {
			file.Size += s.model.getRecordBytes(member.key)
		}
	}
	for _, result := range results {
		digest.HashRecord(result.ID.Nonce[:], encodeValue(result.Position)).AddTo(checksum)
		file.Size += modelledResultBytes
	}
	file.ChecksumHigh, file.ChecksumLow = checksum.DigestHigh, checksum.DigestLow
	s.files[getFileID(file)], s.fileResults[getFileID(file)] = records, results
	return file
}

// readRecords returns the first records of keyRange that fit in maxBytes, at least one, and the range
// that they cover.
func (s *store) readRecords(
	keyRange *clusterpb.KeyRange, maxBytes uint64,
) (records []record, covered *clusterpb.KeyRange) {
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

// exportTransfer is the simulator's move.View, for the store's present state.
func (s *store) exportTransfer(request *clusterpb.ExportRequest) (*clusterpb.ExportResponse, error) {
	response := &clusterpb.ExportResponse{State: s.state}
	if changes := request.GetChanges(); changes != nil {
		maxBytes := min(cmp.Or(request.MaxChunkBytes, transfer.MaxChangeFileBytes), transfer.MaxChangeFileBytes)
		batch, err := storemachine.BuildChangeBatch(s.state, changes, int(maxBytes), s.scanChanges, s.buildChangeFile)
		if errors.Is(err, storemachine.ErrBelowFloor) {
			s.counts["export below the floor"]++
			return response, nil
		}
		s.requireAccepted(err)
		response.Transfer = &clusterpb.Transfer{Changes: batch}
		return response, nil
	}
	chunk, err := storemachine.NewChunk(s.state, request.GetRange())
	if err != nil {
		s.counts["export outside the coverage"]++
		return nil, err
	}
	var records []record
	maxBytes := min(cmp.Or(request.MaxChunkBytes, transfer.MaxChunkFileBytes), transfer.MaxChunkFileBytes)
	// A large record stands for many real ones, so a limit below it cannot be modelled. It must not split off the neighbour.
	maxBytes = max(maxBytes, min(s.model.largeRecordBytes+s.model.smallRecordBytes, transfer.ChunkBytes))
	records, chunk.Range = s.readRecords(chunk.Range, maxBytes)
	chunk.File = s.buildFile(records)
	for _, member := range records {
		s.updateSummary(chunk.Summary, member, digest.Record.AddTo)
	}
	response.Transfer = &clusterpb.Transfer{Chunks: []*clusterpb.Chunk{chunk}}
	return response, nil
}

// listChanges returns the change index's records in (from, through].
func (s *store) listChanges(from, through uint64) []changeRecord {
	findPositionAfter := func(index uint64) int {
		return sort.Search(len(s.changeIndex), func(position int) bool { return s.changeIndex[position].index > index })
	}
	return s.changeIndex[findPositionAfter(from):findPositionAfter(through)]
}

// measureChangeBacklog models partition.Store.MeasureChangeBacklog.
func (s *store) measureChangeBacklog(request *clusterpb.WatchStoreRequest) *clusterpb.ChangeBacklog {
	from, through := request.ChangesAfter, max(request.ChangesAfter, s.state.AppliedIndex)
	if from == 0 || from < s.state.ChangeIndexFloor {
		return nil
	}
	recordCount := uint64(len(s.listChanges(from, through)))
	backlog := &clusterpb.ChangeBacklog{
		IndexBytes: partition.RetainedChangeIndexBytes * recordCount / uint64(s.retainedChangeIndexLimit),
	}
	if request.EstimateWrittenBytes {
		_ = s.scanChanges(from, through, func(_ uint64, _ []byte, recordBytes int) bool {
			backlog.WrittenBytes += uint64(recordBytes)
			return true
		})
	}
	return backlog
}

// scanChanges is a storemachine.ChangeScanner.
func (s *store) scanChanges(from, through uint64, visit func(index uint64, key []byte, valueBytes int) bool) error {
	for _, change := range s.listChanges(from, through) {
		for _, key := range change.keys {
			if !visit(change.index, encodeKey(key), int(s.model.getRecordBytes(key))) {
				return nil
			}
		}
	}
	return nil
}

// buildChangeFile is a storemachine.ChangeFileBuilder. A key's modelled size is constant, so no value grows.
func (s *store) buildChangeFile(batch *clusterpb.ChangeBatch, keys []string, _ int) error {
	var records []record
	for _, encoded := range keys {
		key := int(binary.BigEndian.Uint32([]byte(encoded)))
		records = append(records, record{key, s.values[key]})
		if s.values[key] != 0 {
			batch.LogicalBytes += s.model.getRecordBytes(key)
		}
	}
	s.countOmittedWrites(batch, keys)
	results := s.listResultsAfter(batch.ResultsFrom)
	s.counts["write result exported"] += len(results)
	if batch.File = s.buildFile(records, results...); batch.File != nil && batch.File.Size <= move.MaxInlineBytes {
		batch.File.InlineData = []byte{0}
	}
	return nil
}

// countOmittedWrites counts, by reason, the writes of batch's interval whose key is not among its sorted keys.
func (s *store) countOmittedWrites(batch *clusterpb.ChangeBatch, keys []string) {
	_ = s.scanChanges(batch.From, batch.Through, func(index uint64, key []byte, _ int) bool {
		if storemachine.SnapshotBounds(batch.SnapshotBounds).ContainsWrite(key, index) {
			s.counts["write omitted from a change batch"]++
		} else if _, isSent := slices.BinarySearch(keys, string(key)); !isSent {
			s.counts["rewritten key omitted from a change batch"]++
		}
		return true
	})
}
