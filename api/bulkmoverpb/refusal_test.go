package bulkmoverpb

import (
	"errors"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestRefusalSurvivesConversionToStatusAndBack(t *testing.T) {
	for expectedCode, original := range map[codes.Code]error{
		codes.InvalidArgument: messagepb.NewStaleFenceRefusal("users", []byte("fence")),
		codes.Unavailable: fmt.Errorf("read: %w",
			messagepb.NewRefusal(Refusal_REASON_MOVED, &Route{Group: 2}, "moved")),
		codes.FailedPrecondition: messagepb.NewWrongNode("cluster", "another node"),
	} {
		sent := ConvertToStatus(original)
		if code := status.Code(sent); code != expectedCode {
			t.Errorf("%q has code %s; expected %s", original, code, expectedCode)
		}
		received := ConvertFromStatus(status.ErrorProto(status.Convert(sent).Proto()))
		if !proto.Equal(messagepb.GetRefusal(received), GetRefusal(original)) || received.Error() != original.Error() {
			t.Errorf("%q arrived as %q with refusal {%v}", original, received, messagepb.GetRefusal(received))
		}
	}
}

func TestUnknownOutcomeDoesNotBecomeRefusal(t *testing.T) {
	for _, original := range []error{errors.New("lost"), status.Error(codes.InvalidArgument, "lost")} {
		if received := ConvertFromStatus(ConvertToStatus(original)); received.Error() != "lost" ||
			GetRefusal(received) != nil {
			t.Errorf("%q arrived as %q with refusal {%v}", original, received, GetRefusal(received))
		}
	}
}
