package rebalance

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

// Metric is the quantity that counts as load. A pointer to one is a command-line flag.
type Metric string

// The metrics.
const (
	Requests  Metric = "requests"
	Writes    Metric = "writes"
	Bandwidth Metric = "bandwidth"
	Size      Metric = "size"
	// All is Requests. A plan by it also evens out the CPU use, the disks' fullness and the partition counts.
	All Metric = "all"
)

// Set implements pflag.Value.
func (m *Metric) Set(text string) error {
	switch *m = Metric(text); *m {
	case Requests, Writes, Bandwidth, Size, All:
		return nil
	}
	return fmt.Errorf("the metrics are %s, %s, %s and %s; a plan can also weigh %s resources", Requests, Writes, Bandwidth, Size, All)
}

func (m *Metric) String() string { return string(*m) }

// Type implements pflag.Value.
func (m *Metric) Type() string { return "metric" }

// Subject is a partition or a group.
type Subject interface {
	GetLoad() *bulkmoverpb.Load
	GetLogicalBytes() uint64
}

// GetValue returns the load of subject.
func (m Metric) GetValue(subject Subject) float64 {
	switch load := subject.GetLoad(); m {
	case Writes:
		return load.GetWritesPerSecond()
	case Bandwidth:
		return load.GetReadBytesPerSecond() + load.GetWriteBytesPerSecond()
	case Size:
		return float64(subject.GetLogicalBytes())
	default:
		return load.GetReadsPerSecond() + load.GetWritesPerSecond()
	}
}

// getMinLoad returns the load below which a group is not worth unloading.
func (m Metric) getMinLoad() float64 {
	switch m {
	case Bandwidth:
		return 10_000
	case Size:
		return 0
	default:
		return 10
	}
}

// FormatValue returns a result of GetValue with its unit.
func (m Metric) FormatValue(value float64) string {
	switch m {
	case Bandwidth:
		return textformat.FormatByteRate(value)
	case Size:
		return humanize.Bytes(uint64(value))
	case All:
		return Requests.FormatValue(value)
	default:
		return fmt.Sprintf("%.0f %s/s", value, string(m))
	}
}

// Measure samples every partition, or each of its ranges, for window. See Window.BuildCluster.
func Measure(
	ctx context.Context, admin bulkmoverpb.AdminClient, metric Metric, window time.Duration,
) (*Cluster, error) {
	sampleCount, samples := 1+int(window/bulkmoverpb.LoadInterval), NewWindow(metric)
	for index := 1; ; index++ {
		// A move that ends between these calls is in status, so its partition is never planned twice.
		status, err := admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		listed, err := admin.ListPartitions(ctx, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
		if err != nil {
			return nil, err
		}
		if samples.AddSample(status, messagepb.FlattenRanges(listed.Partitions...)); index >= sampleCount {
			return samples.BuildCluster(), nil
		}
		if err := notify.Sleep(ctx, bulkmoverpb.LoadInterval); err != nil {
			return nil, err
		}
	}
}
