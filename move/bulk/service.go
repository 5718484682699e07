package bulk

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/pacing"
	"github.com/porchester-graph/bulkmover/move/staging"
)

// These divide Config.MemoryBytes. More than the maximums would stay unused by the transfers' windows.
const (
	chunkMemoryEighths, maxChunkMemoryBytes     = 6, 320 << 20
	changeMemoryEighths, maxChangeMemoryBytes   = 1, 64 << 20
	receiveMemoryEighths, maxReceiveMemoryBytes = 1, 64 << 20
	// The rest of the chunks' memory is reserved for forwarded files.
	maxExportMemoryBytes = 256 << 20
)

// Network makes the connections between nodes. It is where a host authenticates and encrypts them.
type Network interface {
	// DialStream connects to the listener that the node at address has passed to Serve.
	DialStream(ctx context.Context, address clusterpb.PeerAddress) (net.Conn, error)
	// AcceptStream is the other end of DialStream, for a socket from that listener.
	AcceptStream(socket net.Conn) (net.Conn, error)
}

// Config holds the node's resources.
type Config struct {
	// ClusterID and Address identify this node. It refuses a request that is meant for another.
	ClusterID string
	Address   clusterpb.PeerAddress
	// ActiveVersion selects the protocol version; it may be nil.
	ActiveVersion *clusterpb.ActiveVersion
	Network       Network
	Staging       *staging.Area
	Budget        *pacing.Budget
	// MemoryBytes bounds the files that are held for other nodes, and the blocks that are not yet written.
	MemoryBytes int64
	// MaxBlockBytes, unless it is 0, lowers the size of the blocks that this service requests.
	MaxBlockBytes uint64
	// Descriptors bounds the open sockets and files.
	Descriptors *semaphore.Weighted
	// ComputeChunkSummary lets StageFile check the records of each chunk. If it is nil, the exporter's summary is trusted.
	ComputeChunkSummary ChunkSummarizer
}

// Counters are the bytes of files that a node has carried since the service was created.
type Counters struct{ ReceivedMoveBytes, ReceivedRepairBytes, SentBytes uint64 }

// Service is one node's end of all file transfers. It is safe for concurrent use.
type Service struct {
	// Exports holds the files that this node has built.
	*Exports
	config      Config
	connections *connectionPool
	forwarding  *forwardedFiles
	rateLimits  rateLimits
	links       links
	// A check that reads its chunk from the disk into memory holds one of these. A move's reread is paced at a lower
	// priority, so repairs have their own slot.
	moveRereadSlot, repairRereadSlot *semaphore.Weighted
	// receiveMemoryBytes is divided among the downloadCount downloads in progress.
	receiveMemoryBytes int64
	downloadCount      atomic.Int64

	receivedMoveBytes, receivedRepairBytes, sentBytes atomic.Uint64
}

// NewService returns a service that holds no file. It sends files only while Serve runs.
func NewService(config Config) *Service {
	eighthBytes := config.MemoryBytes / 8
	chunkBytes := min(chunkMemoryEighths*eighthBytes, maxChunkMemoryBytes)
	exportBytes := min(chunkBytes, maxExportMemoryBytes)
	exports := newExports(exportBytes, min(changeMemoryEighths*eighthBytes, maxChangeMemoryBytes))
	return &Service{
		Exports: exports, config: config, forwarding: newForwardedFiles(exports, chunkBytes-exportBytes),
		connections:        &connectionPool{network: config.Network, descriptors: config.Descriptors},
		receiveMemoryBytes: min(receiveMemoryEighths*eighthBytes, maxReceiveMemoryBytes),
		moveRereadSlot:     semaphore.NewWeighted(1), repairRereadSlot: semaphore.NewWeighted(1),
	}
}

// Close releases the exports and the idle connections.
func (s *Service) Close() {
	s.Exports.Close()
	s.connections.close()
}

// StageFile downloads a file into staging, unless it is there already. When it returns nil, the file has the
// expected checksum, is durable, and has the records that request.Chunk describes. It counts the download in arrivedBytes.
func (s *Service) StageFile(
	ctx context.Context, request *clusterpb.StageFileRequest, arrivedBytes *atomic.Uint64,
) error {
	s.activities.beginActivity(ReceiveSync)
	defer s.activities.endActivity(ReceiveSync)
	if request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		defer s.config.Budget.BeginLateDownload()()
	}
	open := func() (io.ReadCloser, error) {
		// The holder of an upload is also one of its receivers. Only a download obeys the operator's limit.
		if request.Holder.Decode() == s.config.Address && request.MaxBytesPerSecond == 0 {
			if held, isHeld := s.OpenFile(request.File); isHeld {
				return held, nil
			}
		}
		return s.startDownload(ctx, request, arrivedBytes), nil
	}
	check := s.newChunkCheck(request)
	defer check.closeStream()
	err := s.config.Staging.Stage(ctx, request.StoreId, request.File, check.teeContent(ctx, open), s.config.Budget.NewWritePacer(request))
	if request.IsForwarded {
		s.forwarding.offered.Broadcast() // A receiver that has come after the download reads the staged file.
	}
	if err != nil {
		slog.Debug("download failed", "priority", request.Priority, "arrived_bytes", arrivedBytes.Load(), "error", err)
		return err
	}
	return check.verifyRecords(ctx)
}

// LimitStagingRate changes the operator's limit on a store's downloads in progress.
func (s *Service) LimitStagingRate(request *clusterpb.LimitStagingRateRequest) {
	s.rateLimits.setRate(request.StoreId, request.MaxBytesPerSecond)
}

// GetActivityTimes returns the totals since the service was created.
func (s *Service) GetActivityTimes() ActivityTimes { return s.activities.getTotals() }

// GetCounters returns the totals so far.
func (s *Service) GetCounters() Counters {
	return Counters{s.receivedMoveBytes.Load(), s.receivedRepairBytes.Load(), s.sentBytes.Load()}
}
