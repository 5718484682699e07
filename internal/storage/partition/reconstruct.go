package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// A copy can hold the records of a key range without knowing that they are current: it is behind the log, has lost its
// state, or has a damaged block above them. Such records are a candidate. A store whose own blocks of that range are
// damaged accepts one candidate for each damaged range, if together with its other records they match its digest.

const (
	// maxCandidateChunkCount bounds the temporary files of one candidate.
	maxCandidateChunkCount = 1 << 17
	// The records of all candidates may take a quarter of the spare disk space, since each is written twice, or this.
	minCandidateLimitBytes = 512 << 20
	// maxReadableKeyBytes bounds the memory for the keys of one damaged range that newer tables have overwritten.
	maxReadableKeyBytes = 512 << 20
	// maxCombinationCount bounds the search for matching candidates.
	maxCombinationCount = 1 << 20
)

var (
	errNoMatchingCandidates = errors.New("the unverified records of the other copies do not match the store's digest")
	errCandidatesTooLarge   = errors.New("the records of the damaged key ranges exceed a quarter of the free disk space")
)

// CandidateSource adds to repair an unverified chunk that begins at its first missing key.
type CandidateSource func(rangeRepair *RangeRepair) error

// candidate is one possible content of a damaged key range.
type candidate struct {
	rangeRepair *RangeRepair
	summary     *clusterpb.Summary
}

// reconstruction is the state of one call of ReconstructDamage.
type reconstruction struct {
	view   *View
	blocks blockSet
	meter  *pacingMeter
	// candidates has, for each damaged range, those with different summaries.
	candidates                        [][]candidate
	candidateBytes, maxCandidateBytes uint64
	combinationCount                  int
}

func newReconstruction(view *View, meter *pacingMeter) *reconstruction {
	limitBytes := max(view.store.engine.spareDiskBytes.Load()/4, minCandidateLimitBytes)
	return &reconstruction{view: view, meter: meter, maxCandidateBytes: limitBytes}
}

// ReconstructDamage returns a verified repair for each key range that damaged blocks make unreadable. It reads every
// record of the store. The sources whose values are most likely current come first. The caller must close the range repairs.
func (s *Store) ReconstructDamage(
	ctx context.Context, sources []CandidateSource, pacer pacing.Pacer,
) (rangeRepairs []*RangeRepair, _ error) {
	view, err := s.NewExportView()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	// A range repair learns of later changes from the change index, which lists neither chunks nor a repair's changes.
	if view.state.Repair != nil || !keyrange.IsFull(view.state.Coverage) {
		return nil, errors.New("the store is incomplete")
	}
	pacer = unchangedViewPacer{pacer, view}
	r := newReconstruction(view, &pacingMeter{ctx: ctx, pacer: pacer})
	defer func() {
		for _, unused := range slices.Concat(r.candidates...) {
			if !slices.Contains(rangeRepairs, unused.rangeRepair) {
				unused.rangeRepair.Close()
			}
		}
	}()
	blocks, err := view.listUnreadableBlocks(r.meter)
	if err != nil || len(blocks) == 0 {
		return nil, err
	}
	r.blocks = newBlockSet(nil, blocks)
	// The scan of the whole store also counts what remains of the damaged ranges, so expected includes that too.
	expected := proto.CloneOf(view.state.Summary)
	for _, keyRange := range r.listDamagedRanges() {
		if err := r.collectCandidates(keyRange, sources, expected); err != nil {
			return nil, err
		}
	}
	scanned, err := view.computeSummary(ctx, pacer, summaryScanBytes, r.blocks)
	if err != nil {
		return nil, err
	}
	return r.selectCandidates(r.candidates, scanned, expected)
}

func (r *reconstruction) listDamagedRanges() keyrange.Set {
	var ranges []*clusterpb.KeyRange
	for _, storedRanges := range r.blocks {
		for _, stored := range storedRanges {
			ranges = append(ranges, &clusterpb.KeyRange{
				Start: decodeDataKey(stored.Start), End: r.view.store.findExciseEnd(decodeDataKey(stored.End)),
			})
		}
	}
	return keyrange.Add(nil, ranges...)
}

// collectCandidates appends the candidates of keyRange, the largest first. It adds to remaining the records that the
// range has without the damaged blocks.
func (r *reconstruction) collectCandidates(
	keyRange *clusterpb.KeyRange, sources []CandidateSource, remaining *clusterpb.Summary,
) error {
	readableKeys, err := r.scanRemainingRecords(keyRange, remaining)
	if err != nil {
		return err
	}
	var distinct []candidate
	var errs []error
	addUnion := func(rangeRepair *RangeRepair) error { return addUnionChunk(rangeRepair, distinct) }
	for _, addChunk := range append(slices.Clip(sources), addUnion) {
		rangeRepair := r.view.store.NewRangeRepair(keyRange)
		summary, err := r.buildCandidate(rangeRepair, addChunk, readableKeys)
		if errs = append(errs, err); err != nil ||
			slices.ContainsFunc(distinct, func(other candidate) bool { return other.summary.HasSameRecords(summary) }) {
			rangeRepair.Close()
			continue
		}
		distinct, r.candidateBytes = append(distinct, candidate{rangeRepair, summary}), r.candidateBytes+summary.LogicalBytes
	}
	if len(distinct) == 0 {
		return errors.Join(append(errs, errNoMatchingCandidates)...)
	}
	slices.SortStableFunc(distinct, func(a, b candidate) int { return cmp.Compare(b.summary.KeyCount, a.summary.KeyCount) })
	r.candidates = append(r.candidates, distinct)
	return nil
}

// scanRemainingRecords adds to summary the records that keyRange has without the damaged blocks. It returns the keys of
// those that no damaged block can supersede.
func (r *reconstruction) scanRemainingRecords(
	keyRange *clusterpb.KeyRange, summary *clusterpb.Summary,
) (readableKeys []string, _ error) {
	keyBytes := 0
	for start := keyRange.Start; ; {
		bounds, tolerance := newDataBounds(start, keyRange.End), &damageTolerance{omittedBlocks: r.blocks}
		err := r.view.scanUncached(bounds, tolerance, r.meter, func(dataKey, value []byte) (bool, error) {
			key := decodeDataKey(dataKey)
			if digest.HashRecord(key, value).AddTo(summary); r.isReadable(key) {
				readableKeys, keyBytes = append(readableKeys, string(key)), keyBytes+len(key)+skippedRecordOverheadBytes
			}
			if keyBytes > maxReadableKeyBytes {
				return false, fmt.Errorf("the overwritten keys of a damaged key range exceed %d bytes", maxReadableKeyBytes)
			}
			return true, r.meter.addBytes(len(value))
		})
		switch {
		case err != nil || tolerance.isBelowLimit(bounds.UpperBound) || slices.Equal(tolerance.limit, bounds.UpperBound):
			return readableKeys, err
		case len(tolerance.failedBlocks) > 0:
			return nil, errDamageChanged
		}
		start = decodeDataKey(tolerance.limit)
	}
}

// isReadable reports whether the view has the value of key, or knows that there is none.
func (r *reconstruction) isReadable(key []byte) bool {
	_, _, err := r.view.PeekValue(key)
	return err == nil
}

// buildCandidate fills repair with chunks, in which the view's own records replace all that it can read. It returns
// the summary of the resulting files.
func (r *reconstruction) buildCandidate(
	rangeRepair *RangeRepair, addChunk CandidateSource, readableKeys []string,
) (*clusterpb.Summary, error) {
	summary, engine := &clusterpb.Summary{}, r.view.store.engine
	for len(rangeRepair.ListMissingRanges()) > 0 {
		if len(rangeRepair.parts) >= maxCandidateChunkCount || r.candidateBytes+summary.LogicalBytes > r.maxCandidateBytes {
			return nil, errCandidatesTooLarge
		}
		if err := addChunk(rangeRepair); err != nil {
			return nil, err
		}
		part := rangeRepair.parts[len(rangeRepair.parts)-1]
		part.state, part.changedKeys = r.view.state, map[string]bool{}
		for ; len(readableKeys) > 0 && rangeRepair.findPart([]byte(readableKeys[0])) == part; readableKeys = readableKeys[1:] {
			part.changedKeys[readableKeys[0]] = true
		}
		err := engine.scanTableFile(part.path, func(key, _ []byte, _ bool) {
			if r.isReadable(key) {
				part.changedKeys[string(key)] = true
			}
		})
		if err == nil && len(part.changedKeys) > 0 {
			err = rangeRepair.rewritePart(part, r.view)
		}
		if part.changedKeys = nil; err == nil {
			err = engine.scanTableFile(part.path, func(key, value []byte, _ bool) { digest.HashRecord(key, value).AddTo(summary) })
		}
		if err != nil {
			return nil, err
		}
	}
	return summary, nil
}

// selectCandidates returns one of each list of candidates, such that their summaries and sum add up to expected.
func (r *reconstruction) selectCandidates(candidates [][]candidate, sum, expected *clusterpb.Summary) ([]*RangeRepair, error) {
	if r.combinationCount++; len(candidates) == 0 && sum.HasSameRecords(expected) {
		return nil, nil
	}
	if len(candidates) == 0 || r.combinationCount > maxCombinationCount {
		return nil, errNoMatchingCandidates
	}
	for _, selected := range candidates[0] {
		nextSum := proto.CloneOf(sum)
		nextSum.Add(selected.summary)
		if rangeRepairs, err := r.selectCandidates(candidates[1:], nextSum, expected); err == nil {
			return append(rangeRepairs, selected.rangeRepair), nil
		}
	}
	return nil, errNoMatchingCandidates
}

// OmitDamage implements move.DamageOmitter.
func (v *View) OmitDamage() {
	v.omitsDamage, v.state = true, storemachine.CopyState(v.state)
	v.state.Repair = nil
}
