package benchmark

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/cputime"
	"github.com/porchester-graph/bulkmover/internal/base/processusage"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
)

const (
	processSampleInterval = 250 * time.Millisecond
	statusSampleInterval  = time.Second
)

// counter accumulates a value that rises and returns to zero when its process restarts.
type counter struct{ total, last float64 }

func (c *counter) update(value float64) {
	if value < c.last {
		c.last = 0
	}
	c.total, c.last = c.total+value-c.last, value
}

type nodeSample struct {
	group                                  uint64
	hasProcess                             bool
	cpuSeconds, readBytes, writtenBytes    counter
	receivedMoveBytes, receivedRepairBytes counter
	stealSeconds, machineSeconds           counter // only for an existing cluster
	sentBytes, receivedBytes               counter
	cacheHitCount, cacheMissCount          counter
	peakCacheBytes                         uint64
	term, electionCount                    uint64
	// Disk use has an arbitrary origin. peakDiskBytes is valid if hasDiskSample.
	firstDiskBytes, peakDiskBytes int64
	hasDiskSample                 bool
	// logGrowthBytes sums the increases of logBytes, so it omits a sample period with a truncation.
	logBytes, logGrowthBytes uint64
	peakResidentBytes        float64 // since the previous snapshot
}

type snapshot struct {
	time  time.Time
	nodes map[uint64]nodeSample
	// machineCPU is that of the generator's machine.
	machineCPU procfs.CPUStat
	// generatorCPUSeconds is that of this process.
	generatorCPUSeconds float64
}

// monitor samples the data nodes: their status, and for a local cluster their processes.
type monitor struct {
	environment *environment
	stop        func()

	mutex sync.Mutex
	nodes map[uint64]nodeSample
}

func startMonitor(ctx context.Context, e *environment) *monitor {
	m := &monitor{environment: e, nodes: map[uint64]nodeSample{}}
	m.sampleStatus(ctx)
	stopProcesses := runPeriodically(ctx, processSampleInterval, func(context.Context) { m.sampleProcesses() })
	stopStatus := runPeriodically(ctx, statusSampleInterval, m.sampleStatus)
	m.stop = func() {
		stopProcesses()
		stopStatus()
	}
	return m
}

// sampleStatus skips a sample that fails, since the next one includes its counts.
func (m *monitor) sampleStatus(ctx context.Context) {
	groups, _ := m.environment.getGroups(ctx)
	localDiskBytes := m.measureLocalDisks()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, group := range groups {
		for _, node := range group.Nodes {
			// A node without an applied index has not reported to its current leader.
			if !node.Live || node.AppliedIndex == 0 {
				continue
			}
			sample := m.nodes[node.Id]
			sample.logGrowthBytes += node.LogBytes - min(node.LogBytes, sample.logBytes)
			sample.group, sample.logBytes = group.Id, node.LogBytes
			sample.receivedMoveBytes.update(float64(node.ReceivedMoveBytes))
			sample.receivedRepairBytes.update(float64(node.ReceivedRepairBytes))
			sample.sentBytes.update(float64(node.NetworkSentBytes))
			sample.receivedBytes.update(float64(node.NetworkReceivedBytes))
			sample.cacheHitCount.update(float64(node.CacheHitCount))
			sample.cacheMissCount.update(float64(node.CacheMissCount))
			sample.peakCacheBytes = max(sample.peakCacheBytes, node.CacheBytes)
			if node.Usage != nil && m.environment.local == nil {
				sample.recordUsage(node.Usage)
			}
			sample.recordTerm(node.SyncedTerm)
			diskBytes, isLocal := localDiskBytes[node.Id]
			if !isLocal {
				diskBytes = -int64(node.FreeDiskBytes)
			}
			sample.recordDiskUse(diskBytes)
			m.nodes[node.Id] = sample
		}
	}
}

// measureLocalDisks returns the size of each local node's files, because those nodes share their free space.
func (m *monitor) measureLocalDisks() map[uint64]int64 {
	diskBytes := map[uint64]int64{}
	if m.environment.local != nil {
		for _, node := range m.environment.local.GetNodes() {
			diskBytes[node.ID] = int64(faultinject.MeasureDirectory(node.DataDirectory))
		}
	}
	return diskBytes
}

func (s *nodeSample) recordUsage(usage *bulkmoverpb.ProcessUsage) {
	s.hasProcess = true
	s.cpuSeconds.update(usage.CpuSeconds)
	s.readBytes.update(float64(usage.DiskReadBytes))
	s.writtenBytes.update(float64(usage.DiskWrittenBytes))
	s.stealSeconds.update(usage.MachineStealSeconds)
	s.machineSeconds.update(usage.MachineSeconds)
	s.peakResidentBytes = max(s.peakResidentBytes, float64(usage.ResidentBytes))
}

func (s *nodeSample) recordDiskUse(diskBytes int64) {
	if !s.hasDiskSample {
		s.firstDiskBytes, s.peakDiskBytes, s.hasDiskSample = diskBytes, diskBytes, true
	}
	s.peakDiskBytes = max(s.peakDiskBytes, diskBytes)
}

func (m *monitor) sampleProcesses() {
	if m.environment.local == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.environment.local.GetNodes() {
		usage, err := processusage.ReadProcess(node.PID)
		if err != nil || node.Group == 0 {
			continue
		}
		sample := m.nodes[node.ID]
		sample.group = node.Group
		sample.recordUsage(usage)
		m.nodes[node.ID] = sample
	}
}

// takeSnapshot returns the totals so far, and starts a new period for the peaks.
func (m *monitor) takeSnapshot() snapshot {
	m.sampleProcesses()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	taken := snapshot{
		time: time.Now(), nodes: maps.Clone(m.nodes), machineCPU: processusage.ReadMachine(),
		generatorCPUSeconds: cputime.GetProcessTime().Seconds(),
	}
	for id, sample := range m.nodes {
		sample.peakResidentBytes = 0
		m.nodes[id] = sample
	}
	return taken
}

// computeStealPercent returns the highest share of its CPU time that a hypervisor withheld from the machine of the
// generator or of a node, or NaN if none is known.
func computeStealPercent(start, end snapshot) Number {
	highest := computeCPUPercent(start, end, func(c procfs.CPUStat) float64 { return c.Steal })
	for id, first := range start.nodes {
		last := end.nodes[id]
		percent := Number(100 * (last.stealSeconds.total - first.stealSeconds.total) /
			(last.machineSeconds.total - first.machineSeconds.total))
		if first.hasProcess && cmp.Less(highest, percent) {
			highest = percent
		}
	}
	return highest
}

func computeBusyPercent(start, end snapshot) Number {
	return 100 - computeCPUPercent(start, end, func(c procfs.CPUStat) float64 { return c.Idle + c.Iowait })
}

func computeCPUPercent(start, end snapshot, getSeconds func(procfs.CPUStat) float64) Number {
	seconds := getSeconds(end.machineCPU) - getSeconds(start.machineCPU)
	return Number(100 * seconds / (processusage.SumSeconds(end.machineCPU) - processusage.SumSeconds(start.machineCPU)))
}

// usagePeriods holds the snapshots around the second baseline, the moves and the period after.
type usagePeriods struct {
	beforeBaseline, beforeMove, afterMove, atEnd snapshot
	// isInMemory is set if the files are on tmpfs, whose writes the kernel does not count.
	isInMemory bool
}

// measureGrowth returns a counter's growth from the start of the moves until end, and how much of that
// exceeds its growth at the baseline's rate.
func (u *usagePeriods) measureGrowth(id uint64, end snapshot, get func(nodeSample) counter) (total, added float64) {
	atStart := get(u.beforeMove.nodes[id]).total
	baselineRate := (atStart - get(u.beforeBaseline.nodes[id]).total) /
		u.beforeMove.time.Sub(u.beforeBaseline.time).Seconds()
	total = get(end.nodes[id]).total - atStart
	return total, total - baselineRate*end.time.Sub(u.beforeMove.time).Seconds()
}

func (u *usagePeriods) summarizeNodes(result *RunResult) []NodeResult {
	var nodes []NodeResult
	for _, id := range slices.Sorted(maps.Keys(u.atEnd.nodes)) {
		first, last := u.beforeMove.nodes[id], u.atEnd.nodes[id]
		outgoing, incoming := result.listMovesOfGroup(last.group)
		if len(outgoing)+len(incoming) == 0 {
			continue
		}
		hitCount, missCount :=
			last.cacheHitCount.total-first.cacheHitCount.total, last.cacheMissCount.total-first.cacheMissCount.total
		node := NodeResult{
			ID: id, Group: last.group, LogGrowthBytes: last.logGrowthBytes - first.logGrowthBytes,
			ReceivedMoveBytes:    uint64(last.receivedMoveBytes.total - first.receivedMoveBytes.total),
			ReceivedRepairBytes:  uint64(last.receivedRepairBytes.total - first.receivedRepairBytes.total),
			NetworkSentBytes:     uint64(last.sentBytes.total - first.sentBytes.total),
			NetworkReceivedBytes: uint64(last.receivedBytes.total - first.receivedBytes.total),
			PeakCacheBytes:       last.peakCacheBytes,
			ElectionCount:        last.electionCount - first.electionCount,
			AddedCacheBytes:      last.peakCacheBytes - first.peakCacheBytes,
			CacheHitRate:         Number(hitCount / (hitCount + missCount)),
		}
		var storedBytes, logicalBytes float64
		for _, moveIndex := range slices.Concat(outgoing, incoming) {
			logicalBytes += float64(result.Moves[moveIndex].LogicalBytes)
			if len(incoming) == 0 || slices.Contains(incoming, moveIndex) {
				storedBytes += float64(result.Moves[moveIndex].StoredBytes)
			}
		}
		peakDiskBytes := float64(last.peakDiskBytes - last.firstDiskBytes)
		for _, moveIndex := range outgoing {
			peakDiskBytes += float64(result.Moves[moveIndex].SourceStoredBytes)
		}
		node.PeakDiskRatio = Number(peakDiskBytes / logicalBytes)
		if last.hasProcess {
			node.Process = u.summarizeProcess(id, storedBytes, logicalBytes)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func (u *usagePeriods) summarizeProcess(id uint64, storedBytes, logicalBytes float64) *ProcessResult {
	written, addedWritten := u.measureGrowth(id, u.atEnd, func(s nodeSample) counter { return s.writtenBytes })
	read, _ := u.measureGrowth(id, u.afterMove, func(s nodeSample) counter { return s.readBytes })
	cpu, addedCPU := u.measureGrowth(id, u.afterMove, func(s nodeSample) counter { return s.cpuSeconds })
	peak := max(u.afterMove.nodes[id].peakResidentBytes, u.atEnd.nodes[id].peakResidentBytes)
	if u.isInMemory {
		storedBytes = math.NaN()
	}
	return &ProcessResult{
		DiskReadBytes: uint64(read), DiskWrittenBytes: uint64(written),
		WrittenPerStoredByte:      Number(written / storedBytes),
		AddedWrittenPerStoredByte: Number(addedWritten / storedBytes),
		CPUSecondsPerGB:           Number(cpu / logicalBytes * 1e9),
		AddedCPUSecondsPerGB:      Number(addedCPU / logicalBytes * 1e9),
		PeakRSSBytes:              uint64(peak), AddedRSSBytes: int64(peak - u.beforeMove.nodes[id].peakResidentBytes),
	}
}

// recordTerm counts a rise of the term as elections. A step to the Unix time in milliseconds, which a start without a
// leader can cause, counts as one.
func (s *nodeSample) recordTerm(term uint64) {
	const maxElectionsPerSample = 1000
	switch {
	case s.term == 0 || term <= s.term:
	case term-s.term > maxElectionsPerSample:
		s.electionCount++
	default:
		s.electionCount += term - s.term
	}
	s.term = max(s.term, term)
}
