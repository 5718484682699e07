package replica

import (
	"errors"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

const (
	// A leader holds at most maxBacklogChunks chunks of backlogChunkBytes, or of one larger entry.
	backlogChunkBytes = 4 << 20
	maxBacklogChunks  = 4
	// backlogChunkTimeout is how long a chunk that no follower reads is kept.
	backlogChunkTimeout = 2 * time.Second
)

// backlogChunk is one read of applied entries from the disk.
type backlogChunk struct {
	firstIndex uint64
	// entries is nil during the read, and after a failure.
	entries []*raftpb.Entry
	err     error
	usedAt  time.Time
}

// backlogReader is the log, except that it reads applied entries from the disk in the background. raft wants those only
// for a lagging follower, and accepts an empty result. A slow disk would otherwise keep the Raft loop from sending
// heartbeats. Only that loop's goroutine uses it.
type backlogReader struct {
	raft.Storage
	replica   *Replica
	chunks    []backlogChunk
	completed chan backlogChunk
	reads     sync.WaitGroup
}

func newBacklogReader(r *Replica) *backlogReader {
	return &backlogReader{Storage: r.log, replica: r, completed: make(chan backlogChunk, maxBacklogChunks)}
}

func (b *backlogReader) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low > b.replica.appliedIndex || !b.replica.log.NeedsDiskRead(low) {
		return b.Storage.Entries(low, high, maxBytes)
	}
	position := slices.IndexFunc(b.chunks, func(chunk backlogChunk) bool {
		return chunk.firstIndex <= low && low < chunk.firstIndex+uint64(max(len(chunk.entries), 1))
	})
	if position < 0 {
		b.startRead(low)
		return nil, nil
	}
	chunk := &b.chunks[position]
	remaining, count, sizeBytes := chunk.entries[low-chunk.firstIndex:], 0, uint64(0)
	for ; count < len(remaining) && low+uint64(count) < high; count++ {
		if sizeBytes += uint64(proto.Size(remaining[count])); count > 0 && sizeBytes > maxBytes {
			break
		}
	}
	if chunk.usedAt = time.Now(); count > 0 && count == len(remaining) {
		b.chunks = slices.Delete(b.chunks, position, position+1)
	}
	return slices.Clone(remaining[:count]), nil
}

func (b *backlogReader) startRead(firstIndex uint64) {
	if len(b.chunks) == maxBacklogChunks {
		return
	}
	chunk, endIndex := backlogChunk{firstIndex: firstIndex}, b.replica.appliedIndex+1
	b.chunks = append(b.chunks, chunk)
	b.reads.Go(func() {
		chunk.entries, chunk.err = b.Storage.Entries(firstIndex, endIndex, backlogChunkBytes)
		b.completed <- chunk
	})
}

func (b *backlogReader) expireChunks(now time.Time) {
	b.chunks = slices.DeleteFunc(b.chunks,
		func(chunk backlogChunk) bool {
			return chunk.entries != nil && now.Sub(chunk.usedAt) > backlogChunkTimeout
		})
}

// completeBacklogRead sends the start of a chunk to the followers that wait for it.
func (l *loop) completeBacklogRead(chunk backlogChunk) error {
	l.backlog.chunks = slices.DeleteFunc(l.backlog.chunks,
		func(other backlogChunk) bool { return other.firstIndex == chunk.firstIndex })
	if errors.Is(chunk.err, raft.ErrCompacted) {
		return nil
	} else if chunk.err != nil {
		return logReadError{chunk.err}
	}
	chunk.usedAt = time.Now()
	l.backlog.chunks = append(l.backlog.chunks, chunk)
	var waitingIDs []uint64
	l.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != l.replicaID && progress.Next == chunk.firstIndex && progress.RecentActive {
			waitingIDs = append(waitingIDs, id)
		}
	})
	// raft answers a heartbeat response with an append. This one confirms no read, and its sender is active already.
	for _, id := range waitingIDs {
		l.stepOrDefer(&raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &l.replicaID, Term: new(l.raw.BasicStatus().GetTerm()),
		})
	}
	return nil
}
