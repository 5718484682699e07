package control

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// This file makes admin requests safe to delay and to repeat. A caller fetches a sequence number before its first
// attempt. The requests that change one object apply in the order of their numbers, and a request that has received a
// final refusal never applies. See journal/bugs/control.md#delayed-admin-commands.

const (
	// maxSequencedObjects bounds session.minSequenceNumbers.
	maxSequencedObjects = 1024
	// evictedObjects is the key of session.minSequenceNumbers that stands for every object without one.
	evictedObjects = ""
)

func formatNodeKey(id uint64) string        { return fmt.Sprintf("node/%d", id) }
func formatLeaderKey(groupID uint64) string { return fmt.Sprintf("leader/%d", groupID) }

type sequencedRequest interface {
	proto.Message
	GetSequenceNumber() uint64
}

// orderedAction is one attempt of a request that changes object.
type orderedAction struct {
	*session
	object string
	// sequenceNumber is the request's. If that is 0, commitChanges issues one.
	sequenceNumber uint64
	isCommitted    bool
	// checkPrecondition and balancerReason are set only for the balancer's actions. The former requires mutex.
	checkPrecondition func() error
	balancerReason    string
}

// runOrderedAction calls execute, which must call commitChanges before the request has any effect.
func runOrderedAction[Request sequencedRequest, Response any](
	ctx context.Context, s *Service, name, object string, request Request,
	execute func(*orderedAction, context.Context, Request) (*Response, error),
) (*Response, error) {
	current, err := s.beginAction(ctx, name, request)
	if err != nil {
		return nil, err
	}
	if current.replacingRebuildID.Load() != 0 {
		return nil, current.newReplacedRefusal()
	}
	number := request.GetSequenceNumber()
	if number > current.sequence.raiseLast(0) {
		return nil, bulkmoverpb.NewInvalid("sequence_number %d was not returned by GetSequenceNumber", number)
	}
	action := &orderedAction{session: current, object: object, sequenceNumber: number}
	response, err := execute(action, ctx, request)
	if isRejected(err) && number != 0 && !action.isCommitted {
		return nil, action.recordRefusal(err)
	}
	return response, err
}

// getMinSequenceNumber requires mutex.
func (a *orderedAction) getMinSequenceNumber() uint64 {
	return max(a.minSequenceNumbers[a.object], a.minSequenceNumbers[evictedObjects])
}

// isRepeated reports whether an earlier attempt of this request was the last to change object. It requires mutex.
func (a *orderedAction) isRepeated() bool { return a.minSequenceNumbers[a.object] == a.sequenceNumber }

// commitChanges is runTransaction, unless a later request has superseded this one.
func (a *orderedAction) commitChanges(build func(changes *changeSet) error) error {
	err := a.runTransaction(func(changes *changeSet) error {
		if a.permit.isMissing {
			return a.checkHasDirectory() // The change would vanish with the return of the volumes.
		}
		if a.checkPrecondition != nil {
			if err := a.checkPrecondition(); err != nil {
				return err
			}
		}
		if a.sequenceNumber == 0 {
			var err error
			if a.sequenceNumber, err = a.issueSequenceNumber(changes); err != nil {
				return err
			}
		}
		switch minNumber := a.getMinSequenceNumber(); {
		case minNumber == a.sequenceNumber+1:
			// No attempt has applied, or will. build normally repeats the refusal that the caller has missed.
			return cmp.Or(build(changes), bulkmoverpb.NewInvalid("an earlier attempt of the request was refused; repeat it"))
		case minNumber > a.sequenceNumber:
			return bulkmoverpb.ConvertToStatus(messagepb.NewSupersededRefusal(a.sequenceNumber))
		}
		a.setMinSequenceNumber(changes, a.sequenceNumber)
		return build(changes)
	})
	a.isCommitted = err == nil
	return err
}

// commitSequenceNumber is commitChanges for a request whose effect is not in the records.
func (a *orderedAction) commitSequenceNumber() error {
	return a.commitChanges(func(*changeSet) error { return nil })
}

// recordRefusal returns refusal once no other attempt of the request can apply, and otherwise another error.
func (a *orderedAction) recordRefusal(refusal error) error {
	err := a.runTransaction(func(changes *changeSet) error {
		switch minNumber := a.getMinSequenceNumber(); {
		case minNumber == a.sequenceNumber:
			return newUnrepeatable("an earlier attempt of the request was accepted, and this one was refused: %s",
				getMessage(refusal))
		case minNumber < a.sequenceNumber:
			a.setMinSequenceNumber(changes, a.sequenceNumber+1)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return refusal
}

// setMinSequenceNumber evicts the object with the lowest number if there are too many. It requires mutex.
func (a *orderedAction) setMinSequenceNumber(changes *changeSet, number uint64) {
	changes.MinSequenceNumbers[a.object] = number
	if a.minSequenceNumbers[a.object] != 0 || len(a.minSequenceNumbers) < maxSequencedObjects {
		return
	}
	oldestObject, lowestNumber := "", uint64(math.MaxUint64)
	for object, other := range a.minSequenceNumbers {
		if object != evictedObjects && other < lowestNumber {
			oldestObject, lowestNumber = object, other
		}
	}
	changes.MinSequenceNumbers[oldestObject] = 0
	changes.MinSequenceNumbers[evictedObjects] = max(lowestNumber, a.minSequenceNumbers[evictedObjects])
}

// applySequenceNumbers requires mutex.
func (s *session) applySequenceNumbers(changes *changeSet) {
	s.reservation = cmp.Or(changes.Reservation, s.reservation)
	for object, number := range changes.MinSequenceNumbers {
		if s.minSequenceNumbers[object] = number; number == 0 {
			delete(s.minSequenceNumbers, object)
		}
	}
}
