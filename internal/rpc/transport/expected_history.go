package transport

import (
	"context"
	"fmt"

	"google.golang.org/grpc/metadata"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// expectedHistoryHeader has the log history of the receiving group for which a command was made. It is never logged, so
// it needs no cluster version. The previous release neither sends nor reads it.
const expectedHistoryHeader, expectedHistoryFormat = "bulkmover-expected-history", "%d/%d"

// AddExpectedHistory returns ctx with history for its outgoing calls. history may be nil.
func AddExpectedHistory(ctx context.Context, history *clusterpb.LogHistory) context.Context {
	if history == nil {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, expectedHistoryHeader,
		fmt.Sprintf(expectedHistoryFormat, history.Incarnation, history.RestoreCount))
}

// GetExpectedHistory returns the history of the incoming call of ctx, or nil if it names none.
func GetExpectedHistory(ctx context.Context) (*clusterpb.LogHistory, error) {
	values := metadata.ValueFromIncomingContext(ctx, expectedHistoryHeader)
	if len(values) == 0 {
		return nil, nil
	}
	history := &clusterpb.LogHistory{}
	if _, err := fmt.Sscanf(values[0], expectedHistoryFormat, &history.Incarnation, &history.RestoreCount); err != nil {
		return nil, fmt.Errorf("header %s has the value %q: %w", expectedHistoryHeader, values[0], err)
	}
	return history, nil
}
