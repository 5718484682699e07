package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/resources"
)

const (
	cacheTuningInterval = time.Second
	// storedBytesInterval is longer, because measuring the stored bytes locks each store's database.
	storedBytesInterval = time.Minute
)

// newResourceBudget derives the node's budget from its environment and its flags.
func newResourceBudget(config Config) (*resources.Budget, error) {
	environment, err := resources.ReadEnvironment()
	if err != nil {
		return nil, err
	}
	if environment.DescriptorCount < resources.MinDescriptorCount {
		return nil, fmt.Errorf("the open file limit (RLIMIT_NOFILE) is %d; the minimum is %d",
			environment.DescriptorCount, resources.MinDescriptorCount)
	}
	resources.PreallocateDescriptorTable(environment.DescriptorCount)
	stores, err := os.ReadDir(filepath.Join(config.DataDirectory, "stores"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	availableBytes := environment.GetAvailableBytes()
	budget := resources.NewBudget(resources.Limits{
		MemoryBytes:     min(cmp.Or(int64(config.MemoryLimitBytes), environment.SelectMemoryLimit(1)), availableBytes),
		DescriptorCount: environment.DescriptorCount, CacheBytes: int64(config.CacheBytes),
		CgroupBytes: environment.CgroupBytes, ExistingStoreCount: len(stores),
	})
	config.Logger.Info("resource budget", "memory_bytes", budget.MemoryBytes, "cache_bytes", budget.CacheBytes,
		"open_files", budget.DescriptorCount, "max_partitions", budget.StoreCount,
		"max_cached_tables", budget.CachedTableCount, "max_open_tables", budget.OpenTableCount,
		"max_client_connections", budget.ClientConnectionCount)
	if budget.MemoryBytes > availableBytes {
		config.Logger.Warn(
			"under load this node can use more memory than it has; raise its limit or lower --cache-size",
			"required_bytes", budget.MemoryBytes, "available_bytes", availableBytes)
	}
	if isPebbleInHeap {
		config.Logger.Warn("this binary was built without cgo, so garbage collections delay requests by hundreds of milliseconds " +
			"once the block cache is full; use a Linux release archive, or build with a C compiler")
	}
	return budget, nil
}

// tuneCache keeps the block cache from taking memory that the page cache or other processes of the machine need,
// unless --cache-size is set. Nodes that share a machine each derive their limit from the whole of it.
func (n *node) tuneCache(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	if n.config.CacheBytes != 0 || err != nil {
		return
	}
	release := func() {}
	defer func() { release() }()
	var measuredAt time.Time
	_ = notify.RunPeriodically(ctx, cacheTuningInterval, func() error {
		if time.Since(measuredAt) >= storedBytesInterval {
			n.engine.YieldCache(n.resources.SelectPageCacheBytes(n.engine.GetStoredBytes()))
			measuredAt = time.Now()
		}
		memory, err := proc.Meminfo()
		if err != nil || memory.MemTotalBytes == nil || memory.MemAvailableBytes == nil {
			return nil
		}
		cacheBytes := n.resources.SelectCacheSize(
			n.engine.GetCacheMetrics().Size, int64(*memory.MemTotalBytes), int64(*memory.MemAvailableBytes))
		release()
		release = n.engine.WithholdCache(n.resources.CacheBytes - cacheBytes)
		return nil
	})
}
