package control

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func newNotFound(format string, arguments ...any) error {
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil, format, arguments...)
}

func newOverloaded(format string, arguments ...any) error {
	return bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil, format, arguments...)
}

// newOutcomeUnknown returns an error without a Refusal, for a request that may still take effect.
func newOutcomeUnknown(format string, arguments ...any) error {
	return status.Errorf(codes.Unavailable, format, arguments...)
}

// newUnrepeatable is newOutcomeUnknown with a code that keeps a client from repeating the request.
func newUnrepeatable(format string, arguments ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, arguments...)
}

// newDeferredByOutage is the error of a recorded request that cannot complete before an unavailable group returns.
func newDeferredByOutage(format string, arguments ...any) error {
	return newUnrepeatable(format, arguments...)
}

func getReason(err error) bulkmoverpb.Refusal_Reason {
	return bulkmoverpb.GetRefusal(err).GetReason()
}

func getMessage(err error) string {
	return status.Convert(err).Message()
}

// isRejected reports whether err is a final refusal.
func isRejected(err error) bool {
	refusal := bulkmoverpb.GetRefusal(err)
	return refusal != nil && !refusal.IsRetryable()
}

// convertReadError turns the error of a call that changed nothing into a refusal. It drops the data
// group's route, which a client would take for the control group's.
func convertReadError(groupID uint64, err error) error {
	if isRejected(err) {
		return bulkmoverpb.NewRefusal(getReason(err), nil, "group %d: %s", groupID, getMessage(err))
	}
	return bulkmoverpb.NewUnavailable("group %d is unavailable: %s", groupID, getMessage(err))
}

// convertWriteError is convertReadError for a call of which an earlier attempt may have taken effect.
func convertWriteError(groupID uint64, err error) error {
	if bulkmoverpb.GetRefusal(err).GetSuperseded() {
		return err
	}
	if isRejected(err) {
		return convertReadError(groupID, err)
	}
	return newOutcomeUnknown("group %d did not confirm the request, which may still take effect: %s",
		groupID, getMessage(err))
}
