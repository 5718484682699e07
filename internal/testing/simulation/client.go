package simulation

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

const (
	maxScanKeys  = 64
	hotKeyCount  = 16
	maxWriteKeys = 3
	// A write with an ID is sent again after an error or attemptTimeout, until it has had maxAttemptCount.
	attemptTimeout  = 300 * time.Millisecond
	maxAttemptCount = 30
)

var errStaleWriteID = errors.New("the write's ID is stale")

// workload is an open-loop client of one partition. It repeats only a write that has an ID.
type workload struct {
	// interval is the mean time between writes, and between reads.
	interval time.Duration
	// staleRouteProbability is the share of requests that go to any group instead of the owner.
	staleRouteProbability float64
	// largeKeyProbability is the share of written keys that are large.
	largeKeyProbability float64
	isStopped           bool
}

func (s *simulation) startWorkload(model *partitionModel, load *workload) {
	var issue func()
	issue = func() {
		if load.isStopped || model.mergedInto != nil {
			return
		}
		s.schedule(s.drawDuration(0, 2*load.interval), issue)
		target := model.owner
		if s.drawChance(load.staleRouteProbability) {
			target = drawElement(s.random, s.groups...)
		}
		if leaders := target.listLeaders(); len(leaders) > 0 {
			s.sendWrite(drawElement(s.random, leaders...), model, s.drawRecords(model, load))
			s.sendRead(drawElement(s.random, leaders...), model)
		}
	}
	issue()
}

// drawRecords returns puts and deletions. Half are of a few hot keys, spread over the key space.
func (s *simulation) drawRecords(model *partitionModel, load *workload) (records []record) {
	pairCount := (model.endKey - model.startKey) / 2
	for range 1 + s.random.IntN(maxWriteKeys) {
		pair := drawElement(s.random, s.random.IntN(pairCount), s.random.IntN(hotKeyCount)*pairCount/hotKeyCount)
		drawn := record{key: model.startKey + 2*pair + 1}
		if s.drawChance(load.largeKeyProbability) {
			drawn.key--
		}
		if s.drawChance(0.8) {
			drawn.value = s.allocateID()
		}
		records = append(records, drawn)
	}
	return records
}

func (s *simulation) newWrite(model *partitionModel, records []record) *clusterpb.Write {
	write := &clusterpb.Write{Partition: model.name, AllowsAnyPrefixes: s.splitProbability > 0}
	for _, written := range records {
		write.Mutations = append(
			write.Mutations,
			&bulkmoverpb.Mutation{
				Key:    encodeKey(written.key),
				Value:  encodeValue(written.value),
				Delete: written.value == 0,
			},
		)
	}
	if s.generationSize > 0 {
		nonce := append(encodeValue(0), encodeValue(s.allocateID())...)
		write.Id, write.GenerationSize = &bulkmoverpb.WriteID{
			Position: model.writePosition,
			Nonce:    nonce,
		}, s.generationSize
	}
	return write
}

func (s *simulation) sendWrite(to *node, model *partitionModel, records []record) {
	s.sendAttempts(to, model, s.newWrite(model, records), 1, func(storemachine.Outcome, error) {})
}

// sendAttempts sends attempt number attemptCount of write and any that must follow, and passes the last result to
// handle.
func (s *simulation) sendAttempts(
	to *node, model *partitionModel, write *clusterpb.Write, attemptCount int, handle func(storemachine.Outcome, error),
) {
	var timeout time.Duration
	if write.Id != nil {
		timeout = attemptTimeout
	}
	s.startCall(
		nil,
		to,
		&clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}},
		timeout,
		func(response proto.Message, err error) {
			expected, hasApplied := model.outcomes[s.getFirstAttempt(write)]
			switch {
			case err == nil:
				s.checkAcknowledgement(model, write, response.(*bulkmoverpb.CompareAndSwapResponse))
			case errors.Is(err, errStaleWriteID):
				model.writePosition = response.(*bulkmoverpb.CompareAndSwapResponse).WritePosition
			case write.Id != nil && attemptCount < maxAttemptCount:
				s.schedule(s.drawDuration(0, attemptTimeout), func() {
					model, write := s.routeWrite(model, write)
					if leaders := model.owner.listLeaders(); len(leaders) > 0 {
						to = drawElement(s.random, leaders...)
					}
					s.sendAttempts(to, model, write, attemptCount+1, handle)
				})
				return
			case write.Id == nil && !errors.Is(err, errConnectionLost):
				if model.refused[write] = true; hasApplied {
					s.failf("the write {%v} committed and was refused with: %v", write, err)
				}
			}
			handle(expected, err)
		},
	)
}

// encodeWriteResult returns a node's answer to a write.
func encodeWriteResult(result storemachine.WriteResult) (proto.Message, error) {
	response := &bulkmoverpb.CompareAndSwapResponse{
		Swapped:       result.Applied,
		Version:       result.Version,
		WritePosition: result.Position,
	}
	if result.IsStale {
		return response, errStaleWriteID
	}
	return response, nil
}

func (s *simulation) checkAcknowledgement(
	model *partitionModel,
	write *clusterpb.Write,
	response *bulkmoverpb.CompareAndSwapResponse,
) {
	expected, hasApplied := model.outcomes[s.getFirstAttempt(write)]
	if !hasApplied || expected != (storemachine.Outcome{Applied: response.Swapped, Version: response.Version}) {
		s.failf(
			"the write {%v} is acknowledged with {%v}, expected %+v (applied: %t)",
			write,
			response,
			expected,
			hasApplied,
		)
	}
	s.counts["write acknowledged"]++
	if model.lastAcknowledgedAt != 0 {
		model.longestWriteGap = max(model.longestWriteGap, s.now-model.lastAcknowledgedAt)
	}
	model.lastAcknowledgedAt, model.writePosition = s.now, max(model.writePosition, response.WritePosition)
}

// sendRead scans some keys, which must reflect every write that was committed before now.
func (s *simulation) sendRead(to *node, model *partitionModel) {
	minVersion, start, maxEndKey := model.version, s.random.IntN(model.keyCount), model.endKey
	mergeCount := model.mergeCount
	s.sendMessage(nil, to, func() {
		to.readPartition(model.name, func(local *store) {
			s.counts["read served"]++
			startKey, endKey := local.getOwnKeys()
			if local.model == model && model.mergeCount == mergeCount && endKey > maxEndKey || startKey != model.startKey {
				s.failf("a read of %s sees keys [%d, %d), expected at most [%d, %d)", model.name, startKey, endKey, model.startKey, maxEndKey)
			}
			if !local.isReadUnchecked {
				local.checkAgainstModel("in a read", minVersion, start, min(start+maxScanKeys, model.keyCount))
			}
		})
	}, func() {})
}
