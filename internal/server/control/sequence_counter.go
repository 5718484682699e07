package control

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// This file issues sequence numbers. A number is used only once a durable reservation covers it, and each session starts
// above the stored reservation. See journal/sequence-numbers.md.

const (
	// sequenceStep leaves an unused number after each issued one, which records the refusal of its request.
	sequenceStep = 2
	// reservationSize is the count of numbers that one write reserves.
	reservationSize = 1024
	// reservationObjectPrefix and a term form the object under which a reservation is stored. The previous release loads
	// it as the number of an object, and so continues above it too.
	reservationObjectPrefix = "reserved/"
	// A leader of the previous release issues numbers from term << unreservedTermShift, modulo 2^64, or from the highest
	// stored one. It stores only its term, and is taken to have used at most unreservedCount numbers.
	unreservedTermShift = 32
	unreservedCount     = 1 << 31
	// maxSkipDivisor limits the numbers that a session skips to a fraction of those that remain below 2^64.
	maxSkipDivisor = 1024
)

// sequenceReservation says that no leader through term has issued a number of limit or more.
type sequenceReservation struct{ term, limit uint64 }

func formatReservationKey(term uint64) string {
	return fmt.Sprintf("%s%s%d", sequenceKeyPrefix, reservationObjectPrefix, term)
}

// parseReservationTerm is the inverse of formatReservationKey.
func parseReservationTerm(key string) (term uint64, isReservation bool) {
	term, err := strconv.ParseUint(strings.TrimPrefix(key, sequenceKeyPrefix+reservationObjectPrefix), 10, 64)
	return term, err == nil && key == formatReservationKey(term)
}

// computeSequenceStart returns a number that is at least as high as every one that was issued before a session in term
// loaded records.
//
// Records from old disks lack later reservations. Such a start raises the term to the Unix time in milliseconds, so
// skipping one reservation for each term passes all that were made at a rate below one per millisecond.
func computeSequenceStart(records *changeSet, term uint64) uint64 {
	start := max(records.reservation.limit, records.unreservedTerm<<unreservedTermShift)
	for _, number := range records.minSequenceNumbers {
		start = max(start, number)
	}
	termCount := term - min(term, max(records.reservation.term, records.unreservedTerm))
	maxSkippedCount := (math.MaxUint64 - start) / maxSkipDivisor
	skippedCount := min(termCount, maxSkippedCount/reservationSize) * reservationSize
	if records.unreservedTerm != 0 {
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
	if s.sequence.last += sequenceStep; s.sequence.last >= s.reservation.limit {
		changes.reservation = sequenceReservation{term: s.term, limit: s.sequence.last + reservationSize}
		changes.replacedReservationTerm = s.reservation.term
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
