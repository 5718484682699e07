package client

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// The classes of a failed call, for errors.Is.
var (
	// ErrRetryable means that the call did not and will not take effect, and may succeed later.
	ErrRetryable = errors.New("refused, retryable")
	// ErrInvalid means that the call did not and will not take effect, and that a retry cannot help.
	ErrInvalid = errors.New("refused, final")
	// ErrOutcomeUnknown means that the write may have taken effect, or may still do so.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrNotFound means that the partition, group, node or move does not exist. It implies ErrInvalid.
	ErrNotFound = fmt.Errorf("not found: %w", ErrInvalid)
)

// callError is the error of every failed call.
type callError struct {
	class  error
	status *status.Status
	// cause is why the client stopped retrying; nil if the status itself ended the call.
	cause error
}

// newCallError classifies the status error err. mayHaveApplied tells whether a write could have
// taken effect.
func newCallError(err error, mayHaveApplied bool, cause error) *callError {
	result := &callError{class: ErrRetryable, status: status.Convert(err), cause: cause}
	refusal := bulkmoverpb.GetRefusal(err)
	switch {
	case refusal.GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND:
		result.class = ErrNotFound
	case refusal.GetSnapshotLost():
		result.class = ErrSnapshotLost
	case refusal != nil && !refusal.IsRetryable():
		result.class = ErrInvalid
	case mayHaveApplied:
		return newUnknownOutcomeError(err, cause)
	}
	return result
}

// newUnknownOutcomeError returns the error of a write that may have applied, and whose last attempt ended with err.
func newUnknownOutcomeError(err, cause error) *callError {
	result := &callError{class: ErrOutcomeUnknown, status: status.Convert(err), cause: cause}
	if bulkmoverpb.GetRefusal(err) != nil {
		// The refusal covers only the last attempt, so a proxy must not pass it on.
		result.status = status.New(result.status.Code(), result.status.Message())
	}
	return result
}

func (e *callError) Error() string {
	message := e.status.Message()
	if e.cause != nil {
		message = fmt.Sprintf("%v; last error: %s", e.cause, message)
	}
	if errors.Is(e.class, ErrOutcomeUnknown) {
		return "outcome unknown: " + message
	}
	return message
}

func (e *callError) Unwrap() []error {
	if e.cause == nil {
		return []error{e.class}
	}
	return []error{e.class, e.cause}
}

// GRPCStatus returns the status of the last attempt, with its details.
func (e *callError) GRPCStatus() *status.Status { return e.status }
