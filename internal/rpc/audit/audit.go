// Package audit writes the log of admin actions. Its lines appear at every log level.
//
// An action has one line before it takes effect, and one with its result. A call that its caller's role does not permit has one line.
package audit

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

const adminMethodPrefix = "/bulkmover.v1.Admin/"

// The limit on denials keeps a caller without permission from filling the log's buffer, which would drop other lines.
var (
	denialLimiter       = rate.NewLimiter(10, 100)
	unloggedDenialCount atomic.Uint64
)

func writeLine(ctx context.Context, logger *slog.Logger, level slog.Level, message string, attributes ...any) {
	record := slog.NewRecord(time.Now(), level, message, 0)
	record.Add(append(attributes, "caller", security.DescribeCaller(ctx))...)
	// Unlike the logger, its handler does not compare the level.
	_ = logger.Handler().Handle(ctx, record)
}

type resultLoggerKey struct{}

// resultLogger is nil until the call's action has begun.
type resultLogger func(error)

// LogAction must precede any effect of action. Intercept logs its result.
func LogAction(ctx context.Context, logger *slog.Logger, action string, request proto.Message) {
	arguments := protojson.MarshalOptions{UseProtoNames: true}.Format(request)
	writeLine(ctx, logger, slog.LevelInfo, "admin action", "action", action, "arguments", arguments)
	if logResult, isIntercepted := ctx.Value(resultLoggerKey{}).(*resultLogger); isIntercepted {
		*logResult = func(err error) {
			attributes := []any{"action", action, "arguments", arguments, "result", describeResult(err)}
			if err != nil {
				attributes = append(attributes, "error", status.Convert(err).Message())
			}
			writeLine(ctx, logger, slog.LevelInfo, "admin result", attributes...)
		}
	}
}

func describeResult(err error) string {
	switch {
	case err == nil:
		return "ok"
	case bulkmoverpb.GetRefusal(err) != nil:
		return "refused"
	default:
		return "unknown"
	}
}

// Intercept logs the result of a call whose handler has called LogAction.
func Intercept(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if !strings.HasPrefix(info.FullMethod, adminMethodPrefix) {
		return handler(ctx, request)
	}
	var logResult resultLogger
	response, err := handler(context.WithValue(ctx, resultLoggerKey{}, &logResult), request)
	if logResult != nil {
		logResult(err)
	}
	return response, err
}

// LogDenial records that the caller's role does not permit method, if that belongs to the Admin service.
func LogDenial(ctx context.Context, logger *slog.Logger, method string) {
	action, isAdmin := strings.CutPrefix(method, adminMethodPrefix)
	if !isAdmin {
		return
	}
	if !denialLimiter.Allow() {
		unloggedDenialCount.Add(1)
		return
	}
	writeLine(ctx, logger, slog.LevelWarn, "admin call denied", "action", action, "role", string(security.GetCaller(ctx).Role),
		"unlogged_denials", unloggedDenialCount.Swap(0))
}
