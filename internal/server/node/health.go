package node

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	healthInterval = 200 * time.Millisecond
	// maxHealthAge is exceeded only if the process was paused, or a check of the replica hangs.
	maxHealthAge = notify.IdlePollInterval + time.Second
)

// healthService answers from a periodic check, because a probe of a connection must wait for no lock of the replica.
type healthService struct {
	*health.Server
	// checkedAt is the start of the check whose result is published, or nil before the first.
	checkedAt atomic.Pointer[time.Time]
}

func newHealthService() *healthService {
	service := &healthService{Server: health.NewServer()}
	// The default is SERVING, which a watcher could see before publishReadiness runs.
	service.SetServingStatus("", grpc_health_v1.HealthCheckResponse_NOT_SERVING)
	return service
}

// publishReadiness publishes the result of checkReady at intervals, until ctx ends.
func (h *healthService) publishReadiness(ctx context.Context, checkReady func() error) {
	_ = notify.RunPeriodically(ctx, healthInterval, func() error {
		startedAt, status := time.Now(), grpc_health_v1.HealthCheckResponse_SERVING
		if checkReady() != nil {
			status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		h.SetServingStatus("", status)
		h.checkedAt.Store(&startedAt)
		return nil
	})
}

// Check returns NOT_SERVING instead of a result that is older than maxHealthAge.
func (h *healthService) Check(
	ctx context.Context, request *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	checkedAt := h.checkedAt.Load()
	response, err := h.Server.Check(ctx, request)
	if err == nil && (checkedAt == nil || time.Since(*checkedAt) > maxHealthAge) {
		response.Status = grpc_health_v1.HealthCheckResponse_NOT_SERVING
	}
	return response, err
}
