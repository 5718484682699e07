package transfer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

const (
	// rateUpdateInterval is how often the receivers of a limited transfer are told its current limit.
	rateUpdateInterval = 100 * time.Millisecond

	// An item can wait for any time after its download, for the batch before it or for other receivers. Its file is
	// therefore staged again every renewalInterval. The rest of the retention after stagedFileLifetime is for its commit.
	renewalInterval    = UnappliedFileRetention / 4
	stagedFileLifetime = UnappliedFileRetention / 2

	// With this many other receivers of a chunk, any one of them can fail without delaying its check.
	minCheckingReceiverCount = 2
)

// stage is one receiver's download of an item's file.
type stage struct {
	address, sender clusterpb.PeerAddress
	callID          uint64
	// isStaged is true while the receiver is known to keep the file: for stagedFileLifetime after renewedAt.
	isStaged, hasFailed bool
	renewedAt           time.Time
	// request is repeated, as the call renewalCallID, to renew the file.
	request       *clusterpb.StageFileRequest
	renewalCallID uint64
	// countedBytes is the progress that the receiver's speed includes.
	countedBytes uint64
}

// rateUpdate is the latest LimitStagingRate call to one receiver.
type rateUpdate struct {
	callID uint64
	sentAt time.Time
}

// IsHeldBy reports whether the receiver at address has all that it needs to apply the item. No receiver holds a chunk
// until one has checked its records.
func (i *Item) IsHeldBy(address clusterpb.PeerAddress) bool {
	return i.Transfer != nil && (len(i.Transfer.ListStagedFiles()) == 0 || (i.isChecked || !i.IsChunk()) &&
		slices.ContainsFunc(i.stages, func(s *stage) bool { return s.address == address && s.isStaged }))
}

func (i *Item) isStagedByMajority() bool {
	stagedCount := 0
	for _, stage := range i.stages {
		if stage.isStaged {
			stagedCount++
		}
	}
	return 2*stagedCount > len(i.stages)
}

// GetLogicalBytes returns the size of an exported item's keys and values. Like the partition's write rate, which it
// is compared with, it omits write results. A change batch that has nothing else counts with the size of its file.
func (i *Item) GetLogicalBytes() uint64 {
	if i.IsChunk() {
		return i.Transfer.Chunks[0].Summary.GetLogicalBytes()
	}
	return cmp.Or(i.Transfer.Changes.LogicalBytes, i.Transfer.Changes.GetFile().GetSize())
}

// ListDownloaders returns the receivers that are still staging item.
func (s *Session) ListDownloaders(item *Item) []clusterpb.PeerAddress {
	var addresses []clusterpb.PeerAddress
	for _, stage := range item.stages {
		if s.calls.IsOutstanding(stage.callID) {
			addresses = append(addresses, stage.address)
		}
	}
	return addresses
}

// ListBlockers returns the receivers that are still staging a committed item, for the oldest such item. It omits those that
// wait for a slow forwarder.
func (s *Session) ListBlockers() (addresses []clusterpb.PeerAddress) {
	for _, item := range s.Items {
		for _, stage := range item.stages {
			if item.Index != 0 && s.calls.IsOutstanding(stage.callID) && !s.isSlowForwarder(stage.sender) {
				addresses = append(addresses, stage.address)
			}
		}
		if len(addresses) > 0 {
			break
		}
	}
	return addresses
}

// measureReceivers takes the time since the previous step.
func (s *Session) measureReceivers(elapsed time.Duration) {
	for _, address := range s.receivers {
		s.downloadSpeeds.recordTime(address, s.calls.Now, elapsed, slices.ContainsFunc(s.Items, func(item *Item) bool {
			return slices.Contains(s.ListDownloaders(item), address)
		}))
		if measured := s.downloadSpeeds[address]; measured.busyTime >= minMeasuredTime {
			s.peakDownloadRate.recordRate(s.calls.Now, measured.getBytesPerSecond())
		}
	}
}

// GetReceiverSlowness returns how many times as fast as address a majority of the receivers downloads.
func (s *Session) GetReceiverSlowness(address clusterpb.PeerAddress) float64 {
	return s.downloadSpeeds.getSlowness(address, s.receivers)
}

// GetPeakDownloadRate returns the most bytes per second that a receiver has lately downloaded, or 0 if that is not known.
func (s *Session) GetPeakDownloadRate() float64 { return s.peakDownloadRate.getBytesPerSecond() }

// startStaging makes every receiver download file, which the exporter holds for item.
func (s *Session) startStaging(item *Item, file *clusterpb.File, blockSizes []uint32) {
	item.heldFile = file
	senders := s.selectSenders(item)
	for _, address := range s.receivers {
		request := &clusterpb.StageFileRequest{
			StoreId: s.config.ReceiverStoreID, File: file, Holder: item.exporter.Encode(), Priority: item.Priority,
			MinBytesPerSecond: item.MinBytesPerSecond, MaxBytesPerSecond: s.MaxBytesPerSecond,
			LogicalBytes: item.GetLogicalBytes(),
		}
		for _, sender := range senders {
			if sender == address {
				request.IsForwarded, request.ForwardedReceiverCount = true, request.ForwardedReceiverCount+1
			}
		}
		if item.IsChunk() && !item.isChecked && (address != s.ReceivingLeader || len(s.receivers) <= minCheckingReceiverCount) {
			request.Chunk, request.BlockSizes = item.Transfer.Chunks[0], blockSizes
		}
		if senders[address] != item.exporter {
			request.Forwarder, request.ForwarderTimeoutMs = senders[address].Encode(), s.selectForwarderTimeoutMs()
		}
		stage := &stage{address: address, sender: senders[address], request: request}
		item.stages = append(item.stages, stage)
		stage.callID = StartCall(s.calls, address, request, 0, func(_ *messagepb.Empty, err error) {
			if stage.isStaged, stage.hasFailed = err == nil, err != nil; stage.isStaged {
				stage.renewedAt, item.isChecked = s.calls.Now, item.isChecked || request.Chunk != nil
				s.downloadSpeeds.recordProgress(address, &stage.countedBytes, file.Size)
			}
			if item.isStagedByMajority() {
				s.recordDelivery(item)
			}
			if err != nil {
				// The exporter may be the cause, for example if this receiver cannot reach it.
				s.recordFailure(item.exporter, err)
			}
		})
	}
}

// renewStagedFiles keeps the receivers from deleting the file of an item that has not been submitted.
func (s *Session) renewStagedFiles(item *Item) {
	for _, stage := range item.stages {
		switch age := s.calls.Now.Sub(stage.renewedAt); {
		case item.Phase != Staging || !stage.isStaged:
		case age >= stagedFileLifetime:
			stage.isStaged = false
		case age >= renewalInterval && !s.calls.IsOutstanding(stage.renewalCallID):
			sentAt, request := s.calls.Now, proto.CloneOf(stage.request)
			request.MaxBytesPerSecond, request.Forwarder, request.IsForwarded = s.MaxBytesPerSecond, nil, false
			request.Chunk, request.BlockSizes = nil, nil // One check of the file with this checksum suffices.
			stage.renewalCallID = StartCall(s.calls, stage.address, request, metadataCallTimeout,
				func(_ *messagepb.Empty, err error) { stage.isStaged, stage.renewedAt = err == nil, sentAt })
		}
	}
}

// updateStagingRate repeats MaxBytesPerSecond to the receivers of each item that has had a limit, so that a
// change applies to the downloads in progress.
func (s *Session) updateStagingRate(item *Item) {
	if item.hasHadRateLimit = item.hasHadRateLimit || s.MaxBytesPerSecond > 0; !item.hasHadRateLimit {
		return
	}
	for _, address := range s.ListDownloaders(item) {
		latest := s.rateUpdates[address]
		if s.calls.IsOutstanding(latest.callID) || s.calls.Now.Sub(latest.sentAt) < rateUpdateInterval {
			continue
		}
		request := &clusterpb.LimitStagingRateRequest{
			StoreId: s.config.ReceiverStoreID, MaxBytesPerSecond: s.MaxBytesPerSecond,
		}
		callID := StartCall(s.calls, address, request, metadataCallTimeout, func(*messagepb.Empty, error) {})
		s.rateUpdates[address] = rateUpdate{callID, s.calls.Now}
	}
}

// GetArrivedBytes returns the logical bytes that have reached the receiver at address, of the chunks outside coverage.
func (s *Session) GetArrivedBytes(address clusterpb.PeerAddress, coverage keyrange.Set) (logicalBytes uint64) {
	for _, item := range s.Items {
		if item.IsChunk() && item.Phase != Exporting && item.Phase != Done &&
			!keyrange.Contains(coverage, item.keyRange) {
			logicalBytes += uint64(s.getDownloadedShare(item, address) * float64(item.GetLogicalBytes()))
		}
	}
	return logicalBytes
}

// GetArrivedChangeBytes is GetArrivedBytes for the change batches that follow log index changesThrough.
func (s *Session) GetArrivedChangeBytes(address clusterpb.PeerAddress, changesThrough uint64) (logicalBytes uint64) {
	for _, item := range s.ListChanges() {
		if item.Phase != Exporting && item.changes.From >= changesThrough {
			logicalBytes += uint64(s.getDownloadedShare(item, address) * float64(item.Transfer.Changes.LogicalBytes))
		}
	}
	return logicalBytes
}

// getDownloadedShare returns the fraction of item's file that the receiver at address has downloaded.
func (s *Session) getDownloadedShare(item *Item, address clusterpb.PeerAddress) float64 {
	index := slices.IndexFunc(item.stages, func(stage *stage) bool { return stage.address == address })
	switch {
	case index < 0:
		return 0
	case item.stages[index].isStaged:
		return 1
	}
	return float64(s.calls.GetProgress(item.stages[index].callID)) / float64(item.Transfer.ListStagedFiles()[0].Size)
}

// DescribeBottleneck names the step for which most items of the window are waiting, or returns "" if it is empty.
func (s *Session) DescribeBottleneck() string {
	var steps []string
	for _, item := range s.Items {
		downloaders := s.ListDownloaders(item)
		switch {
		case item.Phase == Exporting:
			steps = append(steps, fmt.Sprintf("node %d: export", item.exporter.GetNodeID()))
		case len(downloaders) > 0:
			for _, address := range downloaders {
				steps = append(steps, fmt.Sprintf("node %d: download", address.GetNodeID()))
			}
		case item.Phase != Done:
			steps = append(steps, "applying files")
		}
	}
	if len(steps) == 0 {
		return ""
	}
	counts := map[string]int{}
	for _, step := range steps {
		counts[step]++
	}
	return slices.MaxFunc(steps, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
}
