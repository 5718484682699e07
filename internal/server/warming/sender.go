package warming

import (
	"context"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

// Sender warms other replicas from this node's recent reads.
type Sender struct {
	Reads *RecentReads
	// Send performs one WarmCache call.
	Send func(ctx context.Context, address clusterpb.PeerAddress, request *clusterpb.WarmCacheRequest) error
}

// WarmReplica returns nil once the replica at address has repeated the recent reads of partitions.
func (s *Sender) WarmReplica(ctx context.Context, address clusterpb.PeerAddress, partitions []string) error {
	return s.sendReads(ctx, address, partitions, s.Reads.takeSnapshot(), keyrange.NewFull())
}

// sendReads sends the reads of partitions whose keys are in ranges. They form one request, because the receiver
// finds the hot ranges by how close the keys are.
func (s *Sender) sendReads(
	ctx context.Context, address clusterpb.PeerAddress, partitions []string, recent snapshot, ranges keyrange.Set,
) error {
	readsByTag := map[uint32]*clusterpb.WarmCacheRequest_Reads{}
	for _, name := range partitions {
		readsByTag[s.Reads.getTag(name)] = &clusterpb.WarmCacheRequest_Reads{Partition: name}
	}
	request := &clusterpb.WarmCacheRequest{TotalReadCount: uint64(recent.readCount)}
	var yielder stepYielder
	recent.visitReads(func(next read) {
		yielder.countStep()
		if reads := readsByTag[next.partitionTag]; reads != nil && keyrange.ContainsKey(ranges, next.key) {
			if len(reads.Keys) == 0 {
				request.Reads = append(request.Reads, reads)
			}
			reads.Keys, reads.ScannedBytes = append(reads.Keys, next.key), append(reads.ScannedBytes, next.scannedBytes)
		}
	})
	if len(request.Reads) == 0 {
		return nil
	}
	// If ctx ends first, the partitions with the most reads are warm.
	slices.SortStableFunc(request.Reads,
		func(a, b *clusterpb.WarmCacheRequest_Reads) int { return len(b.Keys) - len(a.Keys) })
	return s.Send(ctx, address, request)
}

// stepYielder gives a low priority to a loop whose steps take under 100 ns. A busy node has 700,000 recent reads.
type stepYielder struct {
	yielder   pacing.Yielder
	stepCount int
}

func (y *stepYielder) countStep() {
	const stepsPerYield = 2048
	if y.stepCount++; y.stepCount%stepsPerYield == 0 {
		y.yielder.YieldWithinShare()
	}
}
