package simulation

import (
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// With config.linkBytesPerSecond, all downloads share the nodes' rates as package pacing divides them: among the stores
// in turn, and within a store to the oldest download that can advance. That costs more events than the default model.
const (
	linkTickDuration = 5 * time.Millisecond
	blocksPerTick    = 8
	// One export runs on one core.
	maxExportBytesPerSecond = 300e6
)

// flow is a download in that model.
type flow struct {
	*download
	id                                 stagedFileID
	receiver                           *node
	process                            *process
	holder, sender                     *node
	waitedForSending, forwarderTimeout time.Duration
	isCancelled                        func() bool
	respond                            func(error)
}

func (n *node) startFlow(request *clusterpb.StageFileRequest, running *download, isCancelled func() bool, respond func(error)) {
	started := &flow{
		download: running, id: stagedFileID{request.StoreId, getFileID(request.File)}, receiver: n, process: n.process,
		holder: n.nodesByAddress[request.Holder.HostPort], isCancelled: isCancelled, respond: respond,
		forwarderTimeout: transfer.GetForwarderTimeout(request),
	}
	if started.sender = started.holder; request.Forwarder != nil {
		started.sender = n.nodesByAddress[request.Forwarder.HostPort]
	}
	n.flows = append(n.flows, started)
}

// getAvailableBytes returns how much of the file the sender has.
func (f *flow) getAvailableBytes() uint64 {
	switch sender := f.sender; {
	case !f.receiver.isRunning() || !f.receiver.canReach(sender):
		return 0
	case sender.exports[f.id.file] != nil || sender.staging[f.id] != nil:
		return f.sizeBytes
	case sender.downloads[f.id] != nil:
		return sender.downloads[f.id].arrivedBytes
	}
	return 0
}

// tickLinks moves the bytes of one tick, and schedules the next.
func (s *simulation) tickLinks() {
	s.schedule(linkTickDuration, s.tickLinks)
	s.flows = slices.DeleteFunc(s.flows, func(f *flow) bool { return f.receiver.process != f.process })
	for _, n := range s.nodes {
		n.sendCredit = uint64(s.linkBytesPerSecond * linkTickDuration.Seconds())
		if n.sendBytesPerSecond > 0 {
			n.sendCredit = uint64(n.sendBytesPerSecond * linkTickDuration.Seconds())
		}
		n.receiveCredit = uint64(min(n.getRate(1), s.linkBytesPerSecond) * linkTickDuration.Seconds())
	}
	type job struct {
		receiver *node
		storeID  uint64
	}
	var jobs [][]*flow
	jobIndexes := map[job]int{}
	for _, f := range s.flows {
		key := job{f.receiver, f.id.storeID}
		if _, isKnown := jobIndexes[key]; !isKnown {
			jobIndexes[key], jobs = len(jobs), append(jobs, nil)
		}
		jobs[jobIndexes[key]] = append(jobs[jobIndexes[key]], f)
	}
	blockBytes := uint64(s.linkBytesPerSecond*linkTickDuration.Seconds()) / blocksPerTick
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, index := range s.random.Perm(len(jobs)) {
			hasAdvanced = slices.ContainsFunc(jobs[index], func(f *flow) bool { return f.sendBlock(blockBytes) }) || hasAdvanced
		}
	}
	ticked := s.flows
	s.flows = nil
	for _, f := range ticked {
		if !f.receiver.isRunning() || !f.finishTick() {
			s.flows = append(s.flows, f)
		}
	}
}

// sendBlock returns false if the flow cannot advance.
func (f *flow) sendBlock(maxBytes uint64) bool {
	byteCount := min(maxBytes, f.sender.sendCredit, f.receiver.receiveCredit)
	if byteCount > 0 {
		byteCount = min(byteCount, max(f.getAvailableBytes(), f.arrivedBytes)-f.arrivedBytes)
	}
	f.arrivedBytes += byteCount
	f.sender.sendCredit, f.sender.sentBytes = f.sender.sendCredit-byteCount, f.sender.sentBytes+byteCount
	f.receiver.receiveCredit, f.receiver.receivedBytes = f.receiver.receiveCredit-byteCount, f.receiver.receivedBytes+byteCount
	return byteCount > 0
}

// finishTick returns true if the flow has ended.
func (f *flow) finishTick() bool {
	if report := f.receiver.progressReporters[f.id]; report != nil && f.receiver.now%downloadStepDuration == 0 {
		report(f.arrivedBytes)
	}
	if f.receiver.receiveCredit > 0 {
		f.waitedForSending += linkTickDuration
	}
	switch isForwarded := f.sender != f.holder; {
	case f.arrivedBytes == f.sizeBytes:
		f.respond(nil)
	case f.isCancelled():
		f.respond(errCancelled)
	case isForwarded && (f.sender.process == nil || f.waitedForSending > f.forwarderTimeout):
		f.sender = f.holder
		f.receiver.counts["forwarder bypassed"]++
		return false
	case isForwarded:
		return false
	case f.sender.process == nil:
		f.respond(errConnectionLost)
	case f.sender.exports[f.id.file] != nil:
		f.sender.exports[f.id.file].expiresAt = f.sender.now + transfer.UnreadExportTimeout
		return false
	case f.sender.staging[f.id] == nil:
		f.respond(errFileNotHeld)
	default:
		return false
	}
	return true
}

// reserveExportTime returns the time until an export of byteCount has ended. The oldest export reads first.
func (n *node) reserveExportTime(byteCount uint64) time.Duration {
	n.nextExportAt = max(n.nextExportAt, n.now) + getDuration(byteCount, n.getRate(1))
	return max(n.nextExportAt-n.now, getDuration(byteCount, maxExportBytesPerSecond))
}
