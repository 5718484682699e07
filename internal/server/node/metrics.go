package node

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/grpc"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const maxConcurrentScrapes = 8

// requestMetrics measures the calls of the public API that this node handles. A call that it forwards
// is also counted by the node that serves it. No label value comes from a request's content.
type requestMetrics struct {
	counts    *prometheus.CounterVec
	durations *prometheus.HistogramVec
	// durationByMethod has the methods of the KV service.
	durationByMethod map[string]prometheus.Observer
}

func newRequestMetrics() *requestMetrics {
	durations := prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "bulkmover_request_duration_seconds",
		Help: "The time that successful reads and writes spent in this node.",
		// From 50 µs to 9.6 s, in steps small enough to resolve a doubling of p99.
		Buckets: prometheus.ExponentialBuckets(50e-6, 1.5, 31),
	}, []string{"kind"})
	read, write := durations.WithLabelValues("read"), durations.WithLabelValues("write")
	return &requestMetrics{
		counts: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "bulkmover_requests_total",
			Help: "Calls by method and result: ok, the reason of a refusal, or unknown.",
		}, []string{"method", "result"}),
		durations: durations,
		durationByMethod: map[string]prometheus.Observer{
			"KV/Get": read, "KV/MultiGet": read, "KV/Scan": read, "KV/Put": write, "KV/Delete": write,
			"KV/CompareAndSwap": write, "KV/Batch": write, "KV/OpenSnapshot": read, "KV/ScanSnapshot": read,
			"KV/ConditionalBatch": write,
		},
	}
}

func (m *requestMetrics) intercept(
	ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	method, isPublic := strings.CutPrefix(info.FullMethod, publicMethodPrefix)
	if !isPublic {
		return handler(ctx, request)
	}
	startedAt := time.Now()
	response, err := handler(ctx, request)
	m.recordCall(method, startedAt, err)
	return response, err
}

func (m *requestMetrics) recordCall(method string, startedAt time.Time, err error) {
	result := "ok"
	if err != nil {
		result = "unknown"
		if refusal := bulkmoverpb.GetRefusal(err); refusal != nil {
			result = strings.ToLower(strings.TrimPrefix(refusal.Reason.String(), "REASON_"))
		}
	} else if duration := m.durationByMethod[method]; duration != nil {
		duration.Observe(time.Since(startedAt).Seconds())
	}
	m.counts.WithLabelValues(method, result).Inc()
}

func (n *node) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	labels := prometheus.Labels{
		"cluster_id": strings.ToValidUTF8(n.config.ClusterID, "?"), "group": strconv.FormatUint(n.config.Group, 10),
		"node": strconv.FormatUint(n.config.ID, 10),
	}
	prometheus.WrapRegistererWith(labels, registry).MustRegister(n.requests.counts,
		n.requests.durations, stateCollector{n},
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes})
}
