// Package messagepb holds the messages of the public API, and does not depend on gRPC. Package bulkmoverpb has an
// alias for each of them, together with the services.
package messagepb

import (
	"errors"
	"fmt"
)

// RefusalError is the error of a request that did not and will not take effect. bulkmoverpb.ConvertToStatus
// turns it into a gRPC status, and bulkmoverpb.ConvertFromStatus turns it back.
type RefusalError struct {
	Refusal *Refusal
	Message string
}

func (e *RefusalError) Error() string { return e.Message }

// NewRefusal returns a *RefusalError. route may be nil.
func NewRefusal(reason Refusal_Reason, route *Route, format string, arguments ...any) error {
	return &RefusalError{Refusal: &Refusal{Reason: reason, Route: route}, Message: fmt.Sprintf(format, arguments...)}
}

// NewInvalid returns a final refusal with REASON_INVALID.
func NewInvalid(format string, arguments ...any) error {
	return NewRefusal(Refusal_REASON_INVALID, nil, format, arguments...)
}

// NewUnavailable returns a retryable refusal with REASON_UNAVAILABLE.
func NewUnavailable(format string, arguments ...any) error {
	return NewRefusal(Refusal_REASON_UNAVAILABLE, nil, format, arguments...)
}

// NewWrongNode returns the refusal, by a node of cluster clusterID, of a call that is meant for another node.
func NewWrongNode(clusterID, format string, arguments ...any) error {
	return &RefusalError{
		Refusal: &Refusal{Reason: Refusal_REASON_WRONG_NODE, ClusterId: []byte(clusterID)},
		Message: fmt.Sprintf(format, arguments...),
	}
}

// NewStaleFenceRefusal returns the refusal of a batch that does not carry currentFence.
func NewStaleFenceRefusal(partition string, currentFence []byte) error {
	return &RefusalError{
		Refusal: &Refusal{Reason: Refusal_REASON_INVALID, CurrentFence: currentFence},
		Message: fmt.Sprintf("the batch carries an earlier fence of partition %q", partition),
	}
}

// NewSupersededRefusal returns the refusal of an admin request whose sequenceNumber is too old.
func NewSupersededRefusal(sequenceNumber uint64) error {
	return &RefusalError{
		Refusal: &Refusal{Reason: Refusal_REASON_INVALID, Superseded: true},
		Message: fmt.Sprintf("the request with sequence_number %d was superseded by a later one", sequenceNumber),
	}
}

// GetRefusal returns the Refusal of the *RefusalError in err's chain, or nil if there is none.
func GetRefusal(err error) *Refusal {
	if refused, isRefused := errors.AsType[*RefusalError](err); isRefused {
		return refused.Refusal
	}
	return nil
}

// IsRetryable reports whether the same request may succeed later or at another node.
func (r *Refusal) IsRetryable() bool {
	return r.GetReason() >= Refusal_REASON_NOT_LEADER
}
