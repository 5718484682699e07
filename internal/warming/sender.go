package warming

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	// The first request is small, so that a deadline still leaves the hottest keys warm. Later ones are large,
	// because the receiver sorts each request, and reads adjacent blocks in one disk operation.
	firstRequestBytes = 2 * duplicateWindowBytes
	maxRequestBytes   = 4 << 20
	// readOverheadBytes counts a read's framing, and bounds the number of short keys in a request.
	readOverheadBytes = 8
)

// Sender warms other replicas from this node's recent reads.
type Sender struct {
	Reads *RecentReads
	// Send performs one WarmCache call.
	Send func(ctx context.Context, address clusterpb.PeerAddress, request *clusterpb.WarmCacheRequest) error
}

// WarmReplica returns nil once the replica at address has repeated the recent reads of partitions. If ctx ends
// first, it has repeated the newest of them.
func (s *Sender) WarmReplica(ctx context.Context, address clusterpb.PeerAddress, partitions []string) error {
	return s.sendReads(ctx, address, partitions, s.Reads.takeSnapshot(), 0, func(uint64, []byte) bool { return true })
}

// sendReads sends the reads of partitions that are at or after minPosition, and that isSelected accepts.
func (s *Sender) sendReads(
	ctx context.Context, address clusterpb.PeerAddress, partitions []string,
	recent snapshot, minPosition uint64, isSelected func(position uint64, key []byte) bool,
) error {
	namesByTag := map[uint32]string{}
	for _, name := range partitions {
		namesByTag[s.Reads.getTag(name)] = name
	}
	builder := requestBuilder{limitBytes: firstRequestBytes}
	flush := func() error {
		if builder.byteCount == 0 {
			return nil
		}
		request := &clusterpb.WarmCacheRequest{Reads: builder.partitions, TotalReadCount: uint64(recent.readCount)}
		builder = requestBuilder{limitBytes: maxRequestBytes}
		return s.Send(ctx, address, request)
	}
	err := recent.visitReads(minPosition, func(position uint64, next read) error {
		name, isListed := namesByTag[next.partitionTag]
		if !isListed || !isSelected(position, next.key) {
			return nil
		}
		if builder.addRead(name, next); builder.byteCount < builder.limitBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

// requestBuilder groups the reads of one request by partition.
type requestBuilder struct {
	limitBytes, byteCount int
	// partitions is in the order of each partition's first read.
	partitions []*clusterpb.WarmCacheRequest_Reads
	byTag      map[uint32]*clusterpb.WarmCacheRequest_Reads
}

func (b *requestBuilder) addRead(partition string, next read) {
	reads := b.byTag[next.partitionTag]
	if reads == nil {
		if b.byTag == nil {
			b.byTag = map[uint32]*clusterpb.WarmCacheRequest_Reads{}
		}
		reads = &clusterpb.WarmCacheRequest_Reads{Partition: partition}
		b.byTag[next.partitionTag], b.partitions = reads, append(b.partitions, reads)
		b.byteCount += len(partition)
	}
	reads.Keys, reads.ScannedBytes = append(reads.Keys, next.key), append(reads.ScannedBytes, next.scannedBytes)
	b.byteCount += len(next.key) + readOverheadBytes
}
