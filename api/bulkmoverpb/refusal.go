// Package bulkmoverpb is the public gRPC API: its services, its messages, its limits and its error model.
package bulkmoverpb

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// ClusterIDHeader is the metadata key that names the cluster that a call is meant for. A node of any other
// cluster refuses the call with REASON_WRONG_NODE. The -bin suffix makes gRPC encode the value, so it need not be
// ASCII.
const ClusterIDHeader = "bulkmover-cluster-bin"

// maxRefusalMessageBytes leaves space for a route in the 8 KiB of headers that a gRPC client may be
// limited to. A message is sent twice: percent-encoded and in base64.
const maxRefusalMessageBytes = 1 << 10

// NewRefusal returns the status error for a request that did not and will not take effect.
// route may be nil.
func NewRefusal(reason Refusal_Reason, route *Route, format string, arguments ...any) error {
	return newRefusalError(&Refusal{Reason: reason, Route: route}, format, arguments...)
}

// NewWrongNode returns the refusal, by a node of cluster clusterID, of a call that is meant for another node.
func NewWrongNode(clusterID, format string, arguments ...any) error {
	return ConvertToStatus(messagepb.NewWrongNode(clusterID, format, arguments...))
}

// ConvertToStatus returns the status error for a *messagepb.RefusalError, and any other error unchanged. A server
// must apply it to the errors of package move, or its callers take a refusal for an unknown outcome.
func ConvertToStatus(err error) error {
	if refusal := messagepb.GetRefusal(err); refusal != nil {
		return newRefusalError(refusal, "%s", err)
	}
	return err
}

// ConvertFromStatus returns a *messagepb.RefusalError for a status with a Refusal, and an error with only the
// message for any other. It returns nil for nil.
func ConvertFromStatus(err error) error {
	if err == nil {
		return nil
	}
	message := status.Convert(err).Message()
	if refusal := GetRefusal(err); refusal != nil {
		return &messagepb.RefusalError{Refusal: refusal, Message: message}
	}
	return errors.New(message)
}

func newRefusalError(refusal *Refusal, format string, arguments ...any) error {
	code := codes.Unavailable
	switch refusal.Reason {
	case Refusal_REASON_WRONG_NODE:
		code = codes.FailedPrecondition
	case Refusal_REASON_INVALID:
		code = codes.InvalidArgument
	case Refusal_REASON_NOT_FOUND:
		code = codes.NotFound
	case Refusal_REASON_OVERLOADED:
		code = codes.ResourceExhausted
	}
	// gRPC omits the details of a status whose message is not UTF-8.
	message := strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "?")
	if len(message) > maxRefusalMessageBytes {
		const keptBytes = maxRefusalMessageBytes/2 - 2
		message = strings.ToValidUTF8(message[:keptBytes]+"..."+message[len(message)-keptBytes:], "")
	}
	detailed, err := status.New(code, message).WithDetails(refusal)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// NewInvalid returns a final refusal with REASON_INVALID.
func NewInvalid(format string, arguments ...any) error {
	return NewRefusal(Refusal_REASON_INVALID, nil, format, arguments...)
}

// NewUnavailable returns a retryable refusal with REASON_UNAVAILABLE.
func NewUnavailable(format string, arguments ...any) error {
	return NewRefusal(Refusal_REASON_UNAVAILABLE, nil, format, arguments...)
}

// GetRefusal returns the Refusal detail of err, or nil if err is nil or its outcome is unknown.
func GetRefusal(err error) *Refusal {
	if refusal := messagepb.GetRefusal(err); refusal != nil {
		return refusal
	}
	for _, detail := range status.Convert(err).Details() {
		if refusal, ok := detail.(*Refusal); ok {
			return refusal
		}
	}
	return nil
}
