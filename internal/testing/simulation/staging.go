package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/digest"
	"github.com/porchester-graph/bulkmover/move/storemachine"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// The limits are those of packages staging and move.
const (
	maxUnappliedBytes   = 2 << 30
	maxAppliedBytes     = 2 << 30
	appliedRetention    = 20 * time.Second
	unappliedRetention  = 60 * time.Second
	downloadIdleTimeout = 5 * time.Second
	// downloadStepDuration is how often a download notices faults and its share of the rate.
	downloadStepDuration = 200 * time.Millisecond
)

var (
	errFileNotHeld  = errors.New("the peer does not hold the file")
	errStagingFull  = errors.New("the staging area is full")
	errDiskLow      = errors.New("the disk is below its margin")
	errCancelled    = errors.New("the download was cancelled")
	errWrongRecords = errors.New("the file's records differ from the chunk's summary")
)

type stagedFileID struct {
	storeID uint64
	file    fileID
}

type stagedFile struct {
	sizeBytes            uint64
	isApplied, isCorrupt bool
	retainedSince        time.Duration
}

type exportedFile struct {
	referenceCount int
	expiresAt      time.Duration
}

// download is a file in transit. followers are the calls that wait for the same file.
type download struct {
	sizeBytes, arrivedBytes uint64
	followers               []func()
}

// downloadLimit is the operator's limit on one store's downloads, which are within it until nextAt.
type downloadLimit struct {
	bytesPerSecond uint64
	nextAt         time.Duration
}

func (n *node) limitDownloads(storeID, bytesPerSecond uint64) {
	n.downloadLimits[storeID] = downloadLimit{bytesPerSecond, n.downloadLimits[storeID].nextAt}
}

// admitDownloadStep returns how many of remainingBytes the next step of a download carries, and how long it takes.
func (n *node) admitDownloadStep(request *clusterpb.StageFileRequest, remainingBytes uint64) (uint64, time.Duration) {
	rate, limit := n.getRate(n.downloadCount), n.downloadLimits[request.StoreId]
	byteCount := min(remainingBytes, uint64(rate*downloadStepDuration.Seconds())+1)
	if limit.bytesPerSecond == 0 || request.Priority == clusterpb.Priority_PRIORITY_CUTOVER || request.Priority == clusterpb.Priority_PRIORITY_REPAIR {
		return byteCount, getDuration(byteCount, rate)
	}
	limitedRate := float64(limit.bytesPerSecond) * float64(request.File.Size) / float64(request.LogicalBytes)
	byteCount = min(byteCount, uint64(limitedRate*downloadStepDuration.Seconds())+1)
	limit.nextAt = max(limit.nextAt, n.now) + getDuration(byteCount, limitedRate)
	n.downloadLimits[request.StoreId] = limit
	return byteCount, max(getDuration(byteCount, rate), limit.nextAt-n.now)
}

// limitSendStep returns the offset at which a download's next step ends. A limited link sends short steps, so that
// the downloads that share it still notice a cancellation soon.
func (n *node) limitSendStep(offset, sizeBytes uint64) uint64 {
	if n.sendBytesPerSecond == 0 {
		return sizeBytes
	}
	return min(sizeBytes, offset+uint64(n.sendBytesPerSecond*downloadStepDuration.Seconds()/transfer.WindowChunks))
}

// reserveSendTime returns the time until the node has sent byteCount more bytes.
func (n *node) reserveSendTime(byteCount uint64) time.Duration {
	if n.sendBytesPerSecond == 0 {
		return 0
	}
	n.nextSendAt = max(n.nextSendAt, n.now) + getDuration(byteCount, n.sendBytesPerSecond)
	return n.nextSendAt - n.now
}

func (n *node) getRate(operationCount int) float64 {
	return n.bytesPerSecond / n.rateDivisor / float64(operationCount)
}

func getDuration(byteCount uint64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

func (n *node) holdExport(file *clusterpb.File) {
	held := n.exports[getFileID(file)]
	if held == nil {
		held = &exportedFile{}
		n.exports[getFileID(file)] = held
	}
	held.referenceCount, held.expiresAt = held.referenceCount+1, n.now+transfer.UnreadExportTimeout
}

func (n *node) releaseExport(file *clusterpb.File) {
	if held := n.exports[getFileID(file)]; held != nil {
		if held.referenceCount--; held.referenceCount == 0 {
			delete(n.exports, getFileID(file))
		}
	}
}

func (n *node) getUnappliedBytes(storeID uint64) (sizeBytes uint64) {
	for id, file := range n.staging {
		if id.storeID == storeID && !file.isApplied {
			sizeBytes += file.sizeBytes
		}
	}
	for id, running := range n.downloads {
		if id.storeID == storeID {
			sizeBytes += running.sizeBytes
		}
	}
	return sizeBytes
}

// stageFile models bulk.Service.StageFile. Concurrent calls for one file share a download.
func (n *node) stageFile(request *clusterpb.StageFileRequest, isCancelled func() bool, respond func(error)) {
	id := stagedFileID{request.StoreId, getFileID(request.File)}
	if running := n.downloads[id]; running != nil {
		running.followers = append(running.followers, func() { n.stageFile(request, isCancelled, respond) })
		return
	}
	if held := n.staging[id]; held != nil && !held.isCorrupt {
		held.isApplied, held.retainedSince = false, n.now
		respond(n.checkChunk(request))
		return
	}
	delete(n.staging, id)
	if n.getUnappliedBytes(id.storeID)+request.File.Size > maxUnappliedBytes {
		n.counts["staging full"]++
		respond(errStagingFull)
		return
	}
	started := &download{sizeBytes: request.File.Size}
	n.downloads[id] = started
	downloadFile := n.downloadFile
	if n.linkBytesPerSecond > 0 {
		downloadFile = n.startFlow
	}
	downloadFile(request, started, isCancelled, func(err error) {
		delete(n.downloads, id)
		if len(started.followers) == 0 {
			delete(n.progressReporters, id)
		}
		if err == nil {
			n.staging[id], n.everStaged[id] = &stagedFile{sizeBytes: request.File.Size, retainedSince: n.now}, true
			err = n.checkChunk(request)
		}
		respond(err)
		for _, retry := range started.followers {
			retry()
		}
	})
}

// checkChunk models the recomputation of a staged chunk's digest.
func (n *node) checkChunk(request *clusterpb.StageFileRequest) error {
	if request.Chunk == nil {
		return nil
	}
	actual := &clusterpb.Summary{}
	for _, member := range n.files[getFileID(request.File)] {
		digest.HashRecord(encodeKey(member.key), encodeValue(member.value)).AddTo(actual)
	}
	if actual.FormatDigest() != request.Chunk.Summary.FormatDigest() {
		n.counts["chunk refused"]++
		return errWrongRecords
	}
	return nil
}

// advanceDownload adds one step's bytes to running, up to availableBytes in all, and returns how long they take.
func (n *node) advanceDownload(request *clusterpb.StageFileRequest, running *download, availableBytes uint64) time.Duration {
	if report := n.progressReporters[stagedFileID{request.StoreId, getFileID(request.File)}]; report != nil {
		report(running.arrivedBytes)
	}
	byteCount, duration := n.admitDownloadStep(request, availableBytes-running.arrivedBytes)
	running.arrivedBytes, n.receivedBytes = running.arrivedBytes+byteCount, n.receivedBytes+byteCount
	return duration
}

func (n *node) downloadFile(request *clusterpb.StageFileRequest, running *download, isCancelled func() bool, respond func(error)) {
	peer, id := n.nodesByAddress[request.Holder.HostPort], getFileID(request.File)
	var progressAt time.Duration
	// server is nil until the peer has opened the file.
	var server *process
	var step func()
	n.downloadCount++
	finish := func(err error) {
		n.downloadCount--
		respond(err)
	}
	step = func() {
		isReachable := n.canReach(peer)
		if server == nil && isReachable && running.arrivedBytes < running.sizeBytes {
			if staged := peer.staging[stagedFileID{request.StoreId, id}]; peer.exports[id] == nil && (staged == nil || staged.isCorrupt) {
				finish(errFileNotHeld)
				return
			}
			server = peer.process
		}
		switch {
		case running.arrivedBytes == running.sizeBytes:
			finish(nil)
		case isCancelled():
			finish(errCancelled)
		case peer.process == nil && !peer.hasLostPower, isReachable && peer.process != server, n.now-progressAt > downloadIdleTimeout:
			finish(errConnectionLost)
		case !isReachable:
			n.runAfter(downloadStepDuration, step)
		default:
			progressAt = n.now
			if held := peer.exports[id]; held != nil {
				held.expiresAt = n.now + transfer.UnreadExportTimeout
			}
			previousBytes := running.arrivedBytes
			duration := n.advanceDownload(request, running, peer.limitSendStep(previousBytes, running.sizeBytes))
			n.runAfter(max(duration, peer.reserveSendTime(running.arrivedBytes-previousBytes)), step)
		}
	}
	downloadFromHolder := func() {
		progressAt = n.now
		step()
	}
	n.runAfter(n.drawDuration(2*minLatency, 2*maxLatency), func() {
		if request.Forwarder == nil {
			downloadFromHolder()
		} else {
			n.downloadFromForwarder(request, running, isCancelled, downloadFromHolder)
		}
	})
}

// markApplied starts the short retention of files that a store has applied.
func (n *node) markApplied(storeID uint64, files []*clusterpb.File) {
	for _, file := range files {
		if held := n.staging[stagedFileID{storeID, getFileID(file)}]; held != nil && !held.isApplied {
			held.isApplied, held.retainedSince = true, n.now
		}
	}
}

// listStagedFiles returns the files, oldest first.
func (n *node) listStagedFiles() (ids []stagedFileID) {
	for id := range n.staging {
		ids = append(ids, id)
	}
	slices.SortFunc(ids, func(a, b stagedFileID) int {
		return cmp.Or(cmp.Compare(n.staging[a].retainedSince, n.staging[b].retainedSince),
			cmp.Compare(a.file.low, b.file.low), cmp.Compare(a.storeID, b.storeID))
	})
	return ids
}

// collectFiles removes expired exports and staged files and, if the catalog is current, orphaned stores.
func (n *node) collectFiles() {
	for _, id := range listKeys(n.copies) {
		n.copies[id].flushAppliedFiles(storemachine.UnflushedFileTimeout)
		n.copies[id].rescanStore()
	}
	for id, held := range n.exports {
		if n.now >= held.expiresAt {
			delete(n.exports, id)
		}
	}
	var totalBytes, appliedBytes uint64
	for _, file := range n.staging {
		if totalBytes += file.sizeBytes; file.isApplied {
			appliedBytes += file.sizeBytes
		}
	}
	n.peakStagingBytes = max(n.peakStagingBytes, totalBytes)
	isCatalogCurrent := n.isCatalogCurrent()
	for _, id := range n.listStagedFiles() {
		file, local := n.staging[id], n.copies[id.storeID]
		switch age := n.now - file.retainedSince; {
		case file.isApplied && (age >= appliedRetention || appliedBytes > maxAppliedBytes):
			appliedBytes -= file.sizeBytes
			delete(n.staging, id)
		case isCatalogCurrent && (local == nil || age >= unappliedRetention && local.isIdle()):
			delete(n.staging, id)
		}
	}
	if isCatalogCurrent && n.appliedIndex >= n.leader.commitIndex {
		for id := range n.stores {
			if n.copies[id] == nil {
				delete(n.stores, id)
				delete(n.clones, id)
			}
		}
	}
}
