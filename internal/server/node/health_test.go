package node

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
)

func TestHealthCheckDoesNotRepeatAnOldResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, results := newHealthService(), make(chan error)
		defer close(results)
		go service.publishReadiness(t.Context(), func() error { return <-results })
		requireStatus := func(expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
			t.Helper()
			synctest.Wait()
			if response, err := service.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}); response.GetStatus() != expected {
				t.Fatalf("the status is %v (error: %v); expected %v", response.GetStatus(), err, expected)
			}
		}
		results <- nil
		requireStatus(grpc_health_v1.HealthCheckResponse_SERVING)
		time.Sleep(2 * maxHealthAge)
		requireStatus(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		results <- nil // This check began before the pause.
		requireStatus(grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		results <- nil
		requireStatus(grpc_health_v1.HealthCheckResponse_SERVING)
	})
}
