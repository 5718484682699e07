package control

import (
	"context"
	"math"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

// This file issues sequence numbers. A number is used only once a durable reservation covers it, and each session starts
// above the stored reservation. See journal/sequence-numbers.md.

const (
	// sequenceStep leaves an unused number after each issued one, which records the refusal of its request.
	sequenceStep = 2
	// reservationSize is the count of numbers that one write reserves.
	reservationSize = 1024
	// A leader of the previous release issues numbers from term << unreservedTermShift, modulo 2^64, or from the highest
	// stored one. It stores only its term, and is taken to have used at most unreservedCount numbers.
	unreservedTermShift = 32
	unreservedCount     = 1 << 31
	// maxSkipDivisor limits the numbers that a session skips to a fraction of those that remain below 2^64.
	maxSkipDivisor = 1024
)

// computeSequenceStart returns a number that is at least as high as every one that was issued before a session in term
// loaded records.
//
// Records from old disks lack later reservations. Such a start raises the term to the Unix time in milliseconds, so
// skipping one reservation for each term passes all that were made at a rate below one per millisecond.
func computeSequenceStart(records *changeSet, term uint64) uint64 {
	start := max(records.Reservation.Limit, records.UnreservedTerm<<unreservedTermShift)
	for _, number := range records.MinSequenceNumbers {
		start = max(start, number)
	}
	termCount := term - min(term, max(records.Reservation.Term, records.UnreservedTerm))
	maxSkippedCount := (math.MaxUint64 - start) / maxSkipDivisor
	skippedCount := min(termCount, maxSkippedCount/reservationSize) * reservationSize
	if records.UnreservedTerm != 0 {
		skippedCount += unreservedCount
	}
	return start + min(skippedCount, maxSkippedCount)
}

// sequenceCounter is at least as high as every number that any leader has issued.
type sequenceCounter struct {
	mutex sync.Mutex
	last  uint64
}

// raiseLast makes every later number higher than number, and returns the highest so far.
func (c *sequenceCounter) raiseLast(number uint64) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.last = max(c.last, number)
	return c.last
}

// issueSequenceNumber returns a number that may be used once changes is durable. It requires a transaction.
func (s *session) issueSequenceNumber(changes *changeSet) (uint64, error) {
	s.sequence.mutex.Lock()
	defer s.sequence.mutex.Unlock()
	if s.sequence.last > math.MaxUint64-sequenceStep-reservationSize {
		return 0, bulkmoverpb.NewInvalid("the sequence numbers are exhausted at %d", s.sequence.last)
	}
	if s.sequence.last += sequenceStep; s.sequence.last >= s.reservation.Limit {
		changes.Reservation = controlrecord.SequenceReservation{Term: s.term, Limit: s.sequence.last + reservationSize}
		changes.ReplacedReservationTerm = s.reservation.Term
	}
	return s.sequence.last, nil
}

// GetSequenceNumber returns a number that is higher than every one that any leader returned before the call.
func (s *Service) GetSequenceNumber(
	ctx context.Context, _ *bulkmoverpb.Empty,
) (*bulkmoverpb.GetSequenceNumberResponse, error) {
	current, err := s.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	response := &bulkmoverpb.GetSequenceNumberResponse{}
	err = current.runTransaction(func(changes *changeSet) (err error) {
		response.SequenceNumber, err = current.issueSequenceNumber(changes)
		return err
	})
	switch {
	case err == nil:
		return response, nil
	case bulkmoverpb.GetRefusal(err) == nil:
		return nil, current.newEndedRefusal() // A reservation that applies later only skips numbers.
	}
	return nil, err
}
