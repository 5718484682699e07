package simulation

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	maxScanKeys  = 64
	hotKeyCount  = 16
	maxWriteKeys = 3
)

// workload is an open-loop client of one partition. It never repeats a request.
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
		if load.isStopped {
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
	pairCount := model.keyCount / 2
	for range 1 + s.random.IntN(maxWriteKeys) {
		pair := drawElement(s.random, s.random.IntN(pairCount), s.random.IntN(hotKeyCount)*pairCount/hotKeyCount)
		drawn := record{key: 2*pair + 1}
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

func (s *simulation) sendWrite(to *node, model *partitionModel, records []record) {
	write := &clusterpb.Write{Partition: model.name}
	for _, written := range records {
		write.Mutations = append(write.Mutations, &bulkmoverpb.Mutation{Key: encodeKey(written.key), Value: encodeValue(written.value), Delete: written.value == 0})
	}
	s.startCall(nil, to, &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}, 0, func(response proto.Message, err error) {
		switch version := model.versions[write]; {
		case err == errConnectionLost: //nolint:errorlint // The simulated network does not wrap it.
		case err != nil:
			if model.refused[write] = true; version != 0 {
				s.failf("the write {%v} committed and was refused with: %v", write, err)
			}
		case version == 0 || response.(*clusterpb.Summary).Version != version:
			s.failf("the write {%v} is acknowledged with {%v}, expected version %d", write, response, version)
		default:
			s.counts["write acknowledged"]++
			if model.lastAcknowledgedAt != 0 {
				model.longestWriteGap = max(model.longestWriteGap, s.now-model.lastAcknowledgedAt)
			}
			model.lastAcknowledgedAt = s.now
		}
	})
}

// sendRead scans some keys, which must reflect every write that was committed before now.
func (s *simulation) sendRead(to *node, model *partitionModel) {
	minVersion, start := model.version, s.random.IntN(model.keyCount)
	s.sendMessage(nil, to, func() {
		to.readPartition(model.name, func(local *store) {
			s.counts["read served"]++
			if !local.isReadUnchecked {
				local.checkAgainstModel("in a read", minVersion, start, min(start+maxScanKeys, model.keyCount))
			}
		})
	}, func() {})
}
