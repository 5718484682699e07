package partition

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// A block's checksum also covers a value that was altered in memory before the block was written. Each pass therefore
// ends with a record check, which recomputes the digest from the records. It scans one key range per step, each at its
// own snapshot, and writes keep its partial sums current: see clusterpb.RecordCheck.

const (
	// DefaultRecordCheckStepBytes is the size of the tables that one step scans, in 8 s of a periodic pass.
	DefaultRecordCheckStepBytes = 64 << 20
	// recordCheckFlushInterval bounds the scanning that a restart repeats.
	recordCheckFlushInterval = time.Minute
)

// RecordCheckOptions configures the record check of a scrub pass.
type RecordCheckOptions struct {
	// RunMutation calls mutate as the store's mutator.
	RunMutation func(mutate func() error) error
	StepBytes   uint64
	// IsVolatile keeps the progress out of the stored state, so that a restart repeats the check.
	IsVolatile bool
}

// GetUncheckedRecordBytes returns the logical size of the records that the next record check has yet to scan.
func (s *Store) GetUncheckedRecordBytes() uint64 {
	state := s.GetState()
	totalBytes := state.Summary.EstimateLogicalBytes()
	return totalBytes - min(state.RecordCheck.GetChecked().GetLogicalBytes(), totalBytes)
}

// recordScan is the volatile state of one record check.
type recordScan struct {
	// plannedSteps holds its steps, in key order. The last has no end.
	plannedSteps []plannedStep
	// readsFromDisk is View.readsFromDisk for each step.
	readsFromDisk bool
	// flushedAt is when it last made its progress durable.
	flushedAt time.Time
}

// errBlocksNotRead ends a step of a record check that must read every block from the disk, and cannot.
var errBlocksNotRead = errors.New("the record check cannot read the blocks of its step from the disk")

// checkNextRecords performs one step of the record check of progress.Running. If the last step finds another digest, the store
// durably awaits a rescan: it answers no client, and is replaced if the rescan confirms the difference.
func (s *Store) checkNextRecords(
	ctx context.Context, progress *ScrubProgress, options *RecordCheckOptions, pacer pacing.Pacer,
) (isComplete bool, _ error) {
	passIndex, previous := progress.Running.StartIndex, s.GetState()
	// The sums can be from a pass whose scrub file has been lost.
	if progress.DefersRecordBlocks && (previous.PendingRescanCount > 0 ||
		bytes.Compare(getRecordCheck(previous, passIndex).GetCheckedEnd(), progress.VerifiedEnd) > 0) {
		return false, errBlocksNotRead
	}
	if previous.PendingRescanCount > 0 {
		// The rescan does the same, and the store reports no read-back until it has ended.
		return true, s.endRecordCheck(false, options)
	}
	s.scrub.readsFromDisk = progress.DefersRecordBlocks
	scanned, state, err := s.scanNextRecords(ctx, &s.scrub.recordScan, passIndex, options, pacer)
	if end := getRecordCheck(s.GetState(), passIndex).GetCheckedEnd(); bytes.Compare(end, progress.VerifiedEnd) > 0 {
		progress.VerifiedEnd = end
	}
	if err != nil || scanned == nil || state.Summary.IsProvisional() {
		return false, err
	}
	isMatch := scanned.HasSameRecords(state.Summary)
	if !isMatch {
		s.logger.Error("the scrub found records that differ from the store's digest; the copy serves nothing until a rescan",
			"digest", scanned.FormatDigest(), "expected_digest", state.Summary.FormatDigest())
	}
	return true, s.endRecordCheck(!isMatch, options)
}

// scanNextRecords performs one step of the record check with passIndex. After the last, it returns the summary of all
// records and the state at which the store had them. Otherwise scanned is nil.
func (s *Store) scanNextRecords(
	ctx context.Context, scan *recordScan, passIndex uint64, options *RecordCheckOptions, pacer pacing.Pacer,
) (scanned *clusterpb.Summary, _ *clusterpb.StoreState, _ error) {
	step, err := s.selectRecordCheckStep(scan, getRecordCheck(s.GetState(), passIndex).GetCheckedEnd(), options.StepBytes)
	if err != nil {
		return nil, nil, err
	}
	var view *View
	if err := options.RunMutation(func() (err error) {
		view, err = s.beginRecordCheckStep(passIndex, step, options.IsVolatile)
		return err
	}); err != nil || view == nil {
		return nil, nil, err
	}
	scanned, view.readsFromDisk = &clusterpb.Summary{}, scan.readsFromDisk
	err = view.addRecordsToSummary(scanned, step, &pacingMeter{ctx: ctx, pacer: unchangedViewPacer{pacer, view}})
	if view.Close(); IsEndedByRangeRepair(err) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	if len(step.End) > 0 {
		return nil, nil, s.completeRecordCheckStep(scan, passIndex, scanned, options)
	}
	if len(step.Start) > 0 {
		scanned.Add(view.state.RecordCheck.Checked)
	}
	return scanned, view.state, nil
}

// getRecordCheck returns the record check of state if it has passIndex, and otherwise nil.
func getRecordCheck(state *clusterpb.StoreState, passIndex uint64) *clusterpb.RecordCheck {
	if state.RecordCheck.GetPassStartIndex() != passIndex {
		return nil
	}
	return state.RecordCheck
}

// plannedStep is a key range that the record check has yet to scan. It begins where the previous one ends.
type plannedStep struct {
	end []byte
	// maxPartCount is the number of steps into which the range may be split if it has grown.
	maxPartCount int
}

// selectRecordCheckStep returns the step that begins at start. A range is split again only into half as many parts as
// the split that produced it. The check therefore ends even if keys are appended faster than it scans them.
func (s *Store) selectRecordCheckStep(scan *recordScan, start []byte, stepBytes uint64) (*clusterpb.KeyRange, error) {
	steps := scan.plannedSteps
	if len(start) == 0 || len(steps) == 0 {
		steps = []plannedStep{{maxPartCount: math.MaxInt - 1}}
	}
	for len(steps[0].end) > 0 && bytes.Compare(steps[0].end, start) <= 0 {
		steps = steps[1:]
	}
	parts, err := s.SplitRange(&clusterpb.KeyRange{Start: start, End: steps[0].end}, stepBytes, steps[0].maxPartCount+1)
	if err != nil {
		return nil, err
	}
	if len(parts) > 1 && len(parts) <= steps[0].maxPartCount {
		replacements := make([]plannedStep, len(parts))
		for index, part := range parts {
			replacements[index] = plannedStep{end: part.End, maxPartCount: len(parts) / 2}
		}
		steps = append(replacements, steps[1:]...)
	}
	scan.plannedSteps = steps
	return &clusterpb.KeyRange{Start: start, End: steps[0].end}, nil
}

// beginRecordCheckStep returns the view in which to scan step, and makes later writes to step count. The view is nil if
// the sum of the records before step has been discarded. Only the mutator may call it.
func (s *Store) beginRecordCheckStep(passIndex uint64, step *clusterpb.KeyRange, isVolatile bool) (*View, error) {
	checked := &clusterpb.Summary{}
	if len(step.Start) > 0 {
		current := getRecordCheck(s.GetState(), passIndex)
		if current == nil {
			return nil, nil //nolint:nilnil // The caller starts the check again.
		}
		checked.Add(current.Checked)
	}
	// The last step is compared with the state of its own view, so it needs no sum of later writes.
	if len(step.End) > 0 {
		if err := s.UpdateState(func(state *clusterpb.StoreState) error {
			state.RecordCheck = &clusterpb.RecordCheck{
				PassStartIndex: passIndex, CheckedEnd: step.Start, Checked: checked,
				StepEnd: step.End, StepChange: &clusterpb.Summary{}, IsVolatile: isVolatile,
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return s.NewExportView()
}

// completeRecordCheckStep moves the current step's key range, which had the records scanned, to the checked ones.
func (s *Store) completeRecordCheckStep(scan *recordScan, passIndex uint64, scanned *clusterpb.Summary, options *RecordCheckOptions) error {
	err := options.RunMutation(func() error {
		return s.UpdateState(func(state *clusterpb.StoreState) error {
			if check := getRecordCheck(state, passIndex); check != nil {
				check.Checked.Add(scanned)
				check.Checked.Add(check.StepChange)
				check.CheckedEnd, check.StepEnd, check.StepChange = check.StepEnd, nil, &clusterpb.Summary{}
			}
			return nil
		})
	})
	if err != nil || time.Since(scan.flushedAt) < recordCheckFlushInterval {
		return err
	}
	scan.flushedAt = time.Now()
	return s.Flush()
}

// endRecordCheck also discards the store's cached records, which no scan reads. Its result is durable on return: the
// next pass of an idle store has the same StartIndex, and would resume a stored check.
func (s *Store) endRecordCheck(requestsRescan bool, options *RecordCheckOptions) error {
	hadProgress := s.GetState().RecordCheck != nil
	err := options.RunMutation(func() error {
		s.records.suspend()
		s.records.resume()
		if !requestsRescan && s.GetState().RecordCheck == nil {
			return nil
		}
		return s.UpdateState(func(state *clusterpb.StoreState) error {
			if state.RecordCheck = nil; requestsRescan {
				state.PendingRescanCount++
			}
			return nil
		})
	})
	if err != nil || !hadProgress && s.GetState().PendingRescanCount == 0 {
		return err
	}
	return s.Flush()
}

// selectPartialSummary returns the sum of check, which may be nil, that a write to key must update, or nil.
func selectPartialSummary(check *clusterpb.RecordCheck, key []byte) *clusterpb.Summary {
	switch {
	case check == nil:
		return nil
	case string(key) < string(check.CheckedEnd):
		return check.Checked
	case string(key) < string(check.StepEnd):
		return check.StepChange
	}
	return nil
}
