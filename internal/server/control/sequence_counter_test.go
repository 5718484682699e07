package control

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

// lastTermBeforeWrap is a Unix time in milliseconds whose shift by unreservedTermShift is the closest to 2^64.
const lastTermBeforeWrap = 420<<32 - 1

// startTerm elects a leader in term, after it has stored records.
func (c *testCluster) startTerm(term uint64, records map[string]*clusterpb.ControlRecord) {
	mutations, err := controlrecord.EncodeRecords(records)
	requireNoError(c.t, err)
	c.log.runLocked(func() {
		c.log.term = term
		for _, mutation := range mutations {
			c.log.records[string(mutation.Key)] = mutation.Value
		}
	})
}

// requireHigherNumber returns a new sequence number, which must be above earlierNumber.
func (c *testCluster) requireHigherNumber(earlierNumber uint64) uint64 {
	c.t.Helper()
	number := c.getSequenceNumber()
	if number <= earlierNumber {
		c.t.Fatalf("sequence number %d follows %d", number, earlierNumber)
	}
	return number
}

func TestDelayedDropIsRefusedAfterTermsFromTheClock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.startTerm(lastTermBeforeWrap-1000, nil)
	c.createPartition("p", 1)
	c.startTerm(lastTermBeforeWrap+1000, nil)
	delayed := &bulkmoverpb.PartitionRequest{Name: "p"}
	for range 3 {
		delayed.SequenceNumber = c.requireHigherNumber(delayed.SequenceNumber)
	}
	c.log.changeLeader()
	mustCall(c, (*Service).DropPartition, &bulkmoverpb.PartitionRequest{Name: "p"})
	c.createPartition("p", 1)
	c.requireHigherNumber(delayed.SequenceNumber)
	requireRefusal(c, (*Service).DropPartition, delayed, reasonInvalid, "superseded")
}

func TestSequenceNumbersContinueAboveThoseOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	const highestBase, issuedCount = uint64(math.MaxUint32) << unreservedTermShift, 100_000
	for name, test := range map[string]struct{ term, storedNumber, issuedNumber uint64 }{
		"small term":   {7, 2, 7<<unreservedTermShift + issuedCount},
		"near 2^64":    {lastTermBeforeWrap, 2, highestBase + issuedCount},
		"wrapped term": {lastTermBeforeWrap + 5, highestBase + 2, highestBase + issuedCount},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 0, Config{})
			c.startTerm(test.term+1, map[string]*clusterpb.ControlRecord{
				controlrecord.LoadedTermKey:                 {Kind: &clusterpb.ControlRecord_LoadedTerm{LoadedTerm: test.term}},
				controlrecord.SequenceKeyPrefix + "group/1": {Kind: &clusterpb.ControlRecord_MinSequenceNumber{MinSequenceNumber: test.storedNumber}},
			})
			// This leader issues no number, and must leave the evidence to the next one.
			c.waitForSession()
			number := test.issuedNumber
			for _, termCount := range []uint64{2, 3, 1 << 36, 1<<36 + 1} {
				c.startTerm(test.term+termCount, nil)
				number = c.requireHigherNumber(number)
			}
		})
	}
}

func TestSequenceNumbersRiseAcrossRestoresAndFailedWrites(t *testing.T) {
	t.Parallel()
	c, random := startCluster(t, 0, Config{}), rand.New(rand.NewPCG(1, 2))
	backups, clockTerm := []map[string][]byte{{}}, uint64(lastTermBeforeWrap-5000)
	var number uint64
	for range 30 {
		c.log.runLocked(func() {
			backups = append(backups, maps.Clone(c.log.records))
			switch clockTerm += 1000; random.IntN(3) {
			case 0:
				c.log.term++
			case 1:
				c.log.term, c.log.delayedMutations = clockTerm, nil
				c.log.records = maps.Clone(backups[random.IntN(len(backups))])
			default:
				c.log.faultStep = c.log.stepCount + 1
				c.log.faultKind = []faultKind{faultLost, faultApplied, faultDelayed, faultLeaderChangeAfter}[random.IntN(4)]
			}
		})
		for range random.IntN(reservationSize) {
			number = c.requireHigherNumber(number)
		}
	}
	c.log.runLocked(func() {
		requireEqual(t, "the count of stored reservations", strings.Count(fmt.Sprint(c.log.records), controlrecord.ReservationObjectPrefix), 1)
	})
}

// Ten years of daily reboots start from the highest number that the previous release can have stored.
func TestSequenceNumbersOutlastRebootsNearTheirLimit(t *testing.T) {
	t.Parallel()
	records, term := newChangeSet(0), uint64(lastTermBeforeWrap)
	records.UnreservedTerm = term
	for range 3650 {
		term += 86_400_000
		limit := computeSequenceStart(records, term) + reservationSize
		requireEqual(t, "whether the limit rises", limit > records.Reservation.Limit, true)
		records.Reservation, records.UnreservedTerm = controlrecord.SequenceReservation{Term: term, Limit: limit}, 0
	}
	requireEqual(t, "whether 10^8 numbers remain", math.MaxUint64-records.Reservation.Limit > 1e8, true)
}

func TestExhaustedSequenceNumbersDoNotWrap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0, Config{})
	c.waitForSession().session.Load().sequence.raiseLast(math.MaxUint64 - 1)
	requireRefusal(c, (*Service).GetSequenceNumber, nil, reasonInvalid, "exhausted")
}
