package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// WindowChunks is the most chunks that a session has between their export and the end of their downloads. The window
// must keep the other receivers busy while one of them stalls.
const WindowChunks = 16

// MaxUncommittedChunks bounds what the next mover exports again. The rest of the window is for committed chunks that a
// replica is still downloading or applying.
const MaxUncommittedChunks = 8

const (
	// Chunks that only wait for a link or a disk occupy their exporter's memory, and lengthen the catch-up. Slower downloads
	// therefore get those of uncommittedDuration, and at least minUncommittedChunks.
	minUncommittedChunks = 4
	uncommittedDuration  = time.Second

	// A repair has one receiver, and so fewer links. A smaller window exports each range later, which saves changes.
	repairWindowChunks = WindowChunks / 2

	// While one download is slow, its receiver can apply none of the later chunks. A session therefore starts at most
	// maxChunksAfterOldest chunks after the oldest delivered one in its window. One that is not
	// delivered is not proposed either, and delays no other.
	maxChunksAfterOldest = 3 * WindowChunks / 2

	inlineChunkBytes    = 1 << 20
	exporterBackoff     = 250 * time.Millisecond
	metadataCallTimeout = 5 * time.Second
	// stalledCallTimeout only recovers from a lost call: a Watcher detects a failed node, and a call that
	// advances at any rate has no timeout.
	stalledCallTimeout = 5 * time.Minute
)

// Phase is an item's position between export and apply.
type Phase int

// The phases, in order.
const (
	Exporting Phase = iota
	Staging
	// Applying is set by the session's owner when it submits the item to the receiver.
	Applying
	// Done is set by the owner when the receiver has decided the item, and by the session when the
	// export fails. The item leaves the window once its stage calls have ended.
	Done
)

// Item is one chunk or change batch in flight.
type Item struct {
	Phase Phase
	// Transfer holds the one chunk or change batch, and ExporterState the state that it was
	// exported from. Both are nil while the item is Exporting.
	Transfer      *clusterpb.Transfer
	ExporterState *clusterpb.StoreState
	// Index is for the owner: the log index of the command that carries the item.
	Index                 uint64
	StartedAt, ExportedAt time.Time
	Priority              clusterpb.Priority
	// MinBytesPerSecond is 0 unless the item is a change batch of a catch-up.
	MinBytesPerSecond uint64

	// keyRange is nil for a change batch.
	keyRange *clusterpb.KeyRange
	// chunkNumber counts the session's chunks before this item. At its delivery it is at most a window behind.
	chunkNumber int
	// minIndex is a lower bound on the item's snapshot index.
	minIndex uint64
	// changes is the request for a change batch.
	changes      *clusterpb.ExportRequest_Changes
	exporter     clusterpb.PeerAddress
	exportCallID uint64
	// isDelivered is true once the item's duration has been measured; see recordDelivery.
	isDelivered     bool
	hasHadRateLimit bool
	// isChecked is true once a receiver has found the chunk's summary in its file. That holds for every copy with the
	// file's checksum.
	isChecked bool
	// heldFile is the file that the exporter holds for this item, until it is released.
	heldFile *clusterpb.File
	stages   []*stage
}

// IsChunk reports whether the item is a chunk.
func (i *Item) IsChunk() bool { return i.keyRange != nil }

// GetExporter returns the replica that exports the item.
func (i *Item) GetExporter() clusterpb.PeerAddress { return i.exporter }

func (i *Item) isPending() bool { return !i.isDelivered && i.Phase != Done }

// SessionConfig names the two ends of a transfer.
type SessionConfig struct {
	ExporterStoreID, ReceiverStoreID uint64
	Priority                         clusterpb.Priority
	// InlineChunkCount, unless it is 0, replaces WindowChunks and makes each chunk's file inline.
	InlineChunkCount int
	// IsDirect makes every exporter, the spared one included, send its chunks to every receiver itself.
	IsDirect bool
	// ExportersCheckChunks means that each exporter is a receiver, and has computed the summary from the chunk's file.
	ExportersCheckChunks bool
}

// Position is the receiver's checkpoint, as last known.
type Position struct {
	Coverage       keyrange.Set
	ChangesThrough uint64
	SnapshotBounds storemachine.SnapshotBounds
	// ResultsEnd is the position of the receiver's last write result.
	ResultsEnd uint64
	// MinIndex is the oldest exporter snapshot that the receiver can use.
	MinIndex uint64
	// WrittenBytesPerSecond is the rate at which the receiver falls behind in a catch-up, and 0 while it copies chunks.
	WrittenBytesPerSecond uint64
}

// Session exports the items that a receiver lacks and stages their files. Its owner decides when to
// start items, and applies those that are staged.
type Session struct {
	calls  *Calls
	config SessionConfig
	// Items is the window, oldest first. IsWindowFull bounds its chunks. It has at most WindowChangeBatches
	// change batches that are not Done.
	Items []*Item
	// OnExport, if set, is called when an item's export returns.
	OnExport func(*Item)
	// MaxBytesPerSecond limits the logical bytes that each receiver downloads; 0 is no limit.
	MaxBytesPerSecond uint64
	// LastError is the most recent failure of an export or a download.
	LastError error
	// Forwarders holds the receivers that may send chunks on to the others.
	Forwarders []clusterpb.PeerAddress
	// ReceivingLeader is the receiver that serves clients, if it is known. It leaves the check of a chunk's records to the
	// others. If it is among Forwarders, it forwards twice as many chunks as each of them.
	ReceivingLeader clusterpb.PeerAddress
	// LowPriorityExporter, if set, exports no chunk while two other exporters are usable and not slow. It exports
	// no change batch that is likely to be a staged file while another exporter is usable and fast.
	LowPriorityExporter clusterpb.PeerAddress

	position Position
	// exporters and receivers are the addresses that the owner considers usable now.
	exporters, receivers              []clusterpb.PeerAddress
	exporterRetryAt, forwarderRetryAt map[clusterpb.PeerAddress]time.Time
	downloadSpeeds                    speeds
	// peakDownloadRate is that of the fastest receiver while it had files to download, so a slow or stalled node does not
	// lower it. It is 0 until one has been measured.
	peakDownloadRate     peakRate
	rateUpdates          map[clusterpb.PeerAddress]rateUpdate
	startedChunkCount    int
	exportedChunkBytes   uint64
	hasStartedEveryRange bool
	// steppedAt is the time of the latest Step.
	steppedAt  time.Time
	deliveries map[deliveryKey]delivery
	// belowFloor holds the exporters whose change index did not reach back to the checkpoint, since
	// the last one that did.
	belowFloor map[clusterpb.PeerAddress]bool
	// latestIndex is the newest exporter snapshot seen. Every new item is at least that new.
	latestIndex uint64
	// hasChangeBacklog is true if the latest change batch ended at its size limit, and hasStagedChanges if it had a
	// staged file.
	hasChangeBacklog, hasStagedChanges bool
	plan                               plan
}

// NewSession returns an idle session.
func NewSession(calls *Calls, config SessionConfig) *Session {
	return &Session{
		calls: calls, config: config, steppedAt: calls.Now,
		downloadSpeeds: speeds{}, rateUpdates: map[clusterpb.PeerAddress]rateUpdate{},
		exporterRetryAt: map[clusterpb.PeerAddress]time.Time{}, deliveries: map[deliveryKey]delivery{},
		belowFloor: map[clusterpb.PeerAddress]bool{}, forwarderRetryAt: map[clusterpb.PeerAddress]time.Time{},
	}
}

// Step updates the session's knowledge, ends the calls to nodes that are no longer listed, and
// removes finished items from the window.
func (s *Session) Step(position Position, exporters, receivers []clusterpb.PeerAddress) {
	s.position, s.exporters, s.receivers = position, exporters, receivers
	s.latestIndex = max(s.latestIndex, position.MinIndex, position.ChangesThrough)
	s.abandonUnreachableChanges()
	s.measureReceivers(s.calls.Now.Sub(s.steppedAt))
	s.steppedAt = s.calls.Now
	for _, item := range s.Items {
		s.calls.FailIfStalled(item.exportCallID, stalledCallTimeout)
		hasExporter, isLate := slices.Contains(exporters, item.exporter), s.isLate(item)
		if isLate && item.isPending() {
			s.abandonLateItem(item)
		} else if item.Phase == Exporting && !hasExporter {
			s.Abandon(item)
		}
		for _, stage := range item.stages {
			if !hasExporter || isLate || !slices.Contains(receivers, stage.address) {
				s.calls.Cancel(stage.callID)
			}
			s.downloadSpeeds.recordProgress(stage.address, &stage.countedBytes, s.calls.GetProgress(stage.callID))
			s.calls.FailIfStalled(stage.callID, stalledCallTimeout)
		}
		s.suspendSlowForwarder(item)
		s.updateStagingRate(item)
		s.renewStagedFiles(item)
		if len(s.ListDownloaders(item)) == 0 {
			s.releaseFile(item)
		}
	}
	s.Items = slices.DeleteFunc(s.Items, func(item *Item) bool { return item.Phase == Done && item.heldFile == nil })
}

// Abandon ends item. Whatever of it the receiver does not apply is exported again.
func (s *Session) Abandon(item *Item) {
	s.recordAbandonment(item)
	s.endItem(item)
}

// AbandonUndelivered ends the items that most receivers still lack, and does not count that against their exporters.
func (s *Session) AbandonUndelivered() {
	for _, item := range s.Items {
		if item.isPending() && item.Phase != Applying {
			s.endItem(item)
		}
	}
}

func (s *Session) endItem(item *Item) {
	s.calls.Cancel(item.exportCallID)
	for _, stage := range item.stages {
		s.calls.Cancel(stage.callID)
	}
	s.releaseFile(item)
	item.Phase = Done
}

// AbandonAll ends every item.
func (s *Session) AbandonAll() {
	for _, item := range s.Items {
		s.Abandon(item)
	}
	s.Items = nil
}

func (s *Session) releaseFile(item *Item) {
	if item.heldFile != nil {
		StartCall(s.calls, item.exporter, &clusterpb.ReleaseExportRequest{File: item.heldFile}, metadataCallTimeout,
			func(*messagepb.Empty, error) {})
		item.heldFile = nil
	}
}

// StartChunk starts the export of the next range of available that is neither covered nor in
// flight, with a file of at most maxBytes (0 for the default). It returns nil if it cannot now.
func (s *Session) StartChunk(available keyrange.Set, maxBytes uint64) *Item {
	gaps := keyrange.Subtract(available, s.position.Coverage...)
	for _, item := range s.Items {
		// A chunk must not be older than the end of a batch, which is unknown for this one.
		if !item.IsChunk() && item.Phase == Exporting && item.changes.MaxThrough == 0 {
			return nil
		}
		if item.IsChunk() && item.Phase != Done {
			gaps = keyrange.Subtract(gaps, item.keyRange)
		}
	}
	s.hasStartedEveryRange = len(gaps) == 0
	exporter := s.selectChunkExporter()
	if len(gaps) == 0 || s.IsWindowFull() || exporter.IsZero() {
		return nil
	}
	keyRange := s.getPlannedRange(gaps[0], exporter)
	if keyRange == nil {
		return nil
	}
	request := &clusterpb.ExportRequest{Kind: &clusterpb.ExportRequest_Range{Range: keyRange}, MaxChunkBytes: maxBytes}
	if request.InlineChunk = s.config.InlineChunkCount > 0; request.InlineChunk {
		request.MaxChunkBytes = min(cmp.Or(maxBytes, inlineChunkBytes), inlineChunkBytes)
	}
	item := &Item{keyRange: keyRange, chunkNumber: s.startedChunkCount, exporter: exporter, Priority: s.config.Priority}
	s.startedChunkCount++
	return s.startExport(item, request)
}

// HasStartedEveryRange reports whether the latest StartChunk found each available key covered or in flight.
func (s *Session) HasStartedEveryRange() bool { return s.hasStartedEveryRange }

// GetExportedChunkBytes returns the size of the files of all chunks that the session has exported.
func (s *Session) GetExportedChunkBytes() uint64 { return s.exportedChunkBytes }

func (s *Session) startExport(item *Item, request *clusterpb.ExportRequest) *Item {
	item.minIndex, item.StartedAt = s.latestIndex, s.calls.Now
	request.StoreId, request.MinIndex, request.Priority = s.config.ExporterStoreID, item.minIndex, item.Priority
	request.MinBytesPerSecond = item.MinBytesPerSecond
	item.exportCallID = StartCall(s.calls, item.exporter, request, 0,
		func(response *clusterpb.ExportResponse, err error) {
			isStaged := len(response.GetTransfer().ListStagedFiles()) > 0
			if !isStaged && (err == nil || !item.IsChunk()) {
				s.recordDelivery(item)
			}
			switch {
			case err != nil:
				s.recordFailure(item.exporter, err)
				item.Phase = Done
			case response.Transfer == nil:
				s.belowFloor[item.exporter] = true
				item.Phase = Done
			case !item.IsChunk() && item.changes.From < response.State.GetSplitIndex() && s.config.Priority != clusterpb.Priority_PRIORITY_REPAIR:
				// The batch lacks the keys that the split has removed. Only a repair removes them by itself.
				s.acceptExport(item, response)
				s.Abandon(item)
				s.belowFloor[item.exporter] = true
			default:
				s.acceptExport(item, response)
			}
		})
	s.Items = append(s.Items, item)
	return item
}

func (s *Session) acceptExport(item *Item, response *clusterpb.ExportResponse) {
	item.Phase, item.ExportedAt = Staging, s.calls.Now
	item.Transfer, item.ExporterState = response.Transfer, response.State
	item.minIndex = response.State.AppliedIndex
	s.latestIndex = max(s.latestIndex, item.minIndex)
	if item.IsChunk() {
		item.keyRange, item.isChecked = item.Transfer.Chunks[0].Range, s.config.ExportersCheckChunks
		s.exportedChunkBytes += item.Transfer.Chunks[0].File.GetSize()
	} else {
		clear(s.belowFloor)
		s.hasStagedChanges = len(item.Transfer.ListStagedFiles()) > 0
		s.hasChangeBacklog = item.Transfer.Changes.Through < min(cmp.Or(item.changes.MaxThrough, item.minIndex),
			item.minIndex)
	}
	for _, file := range item.Transfer.ListStagedFiles() {
		s.startStaging(item, file, response.BlockSizes)
	}
	if s.OnExport != nil {
		s.OnExport(item)
	}
}

// IsWindowFull reports whether a chunk must end before another starts.
func (s *Session) IsWindowFull() bool {
	chunkCount, maxChunkCount := s.CountChunks(), cmp.Or(s.config.InlineChunkCount, WindowChunks)
	if s.config.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		maxChunkCount = repairWindowChunks
	} else if s.config.InlineChunkCount == 0 {
		// A chunk that only waits to be applied, as behind a change batch, occupies no memory and no link.
		for _, item := range s.Items {
			if item.IsChunk() && item.Phase == Applying && item.heldFile == nil {
				chunkCount--
			}
		}
	}
	return chunkCount >= maxChunkCount || slices.ContainsFunc(s.Items, func(item *Item) bool {
		return item.IsChunk() && item.isDelivered && s.startedChunkCount-item.chunkNumber > maxChunksAfterOldest
	})
}

// SelectUncommittedChunkCount returns how many chunks of a move may be uncommitted.
func (s *Session) SelectUncommittedChunkCount() int {
	bytesPerSecond := s.peakDownloadRate.getBytesPerSecond()
	if bytesPerSecond == 0 || s.config.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		return MaxUncommittedChunks
	}
	return int(min(max(1+bytesPerSecond*uncommittedDuration.Seconds()/ChunkBytes, minUncommittedChunks), MaxUncommittedChunks))
}

// CountChunks returns the number of chunks in the window.
func (s *Session) CountChunks() (chunkCount int) {
	for _, item := range s.Items {
		if item.IsChunk() {
			chunkCount++
		}
	}
	return chunkCount
}

// GetConfig returns the configuration that the session was created with.
func (s *Session) GetConfig() SessionConfig { return s.config }
