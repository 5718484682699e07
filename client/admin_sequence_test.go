package client

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

func TestSequenceNumberChangesOnlyWhileRequestCannotHaveApplied(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		superseded := bulkmoverpb.ConvertToStatus(messagepb.NewSupersededRefusal(1))
		results, numbers := []error{superseded, errMockUnknownOutcome, superseded}, make(chan uint64, 3)
		node := startMockNode(t, func(_ context.Context, request any) (proto.Message, error) {
			update, ok := request.(*bulkmoverpb.UpdateMoveRequest)
			if !ok {
				return nil, errMockUnknownOutcome
			}
			numbers <- update.SequenceNumber
			return nil, results[len(numbers)-1]
		})
		_, err := newTestClient(t, []string{node.address}).Admin().UpdateMove(newTestContext(t),
			&bulkmoverpb.UpdateMoveRequest{Id: 7})
		requireErrorClass(t, err, ErrOutcomeUnknown)
		if actual, expected := [3]uint64{<-numbers, <-numbers, <-numbers}, [3]uint64{1, 2, 2}; actual != expected {
			t.Fatalf("the attempts had the sequence numbers %v; expected %v", actual, expected)
		}
	})
}
