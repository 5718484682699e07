package moves

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"

	"github.com/dgraph-io/badger/v4"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"

	"example.com/embedded/kv"
)

// checkRecords compares a store's records with its digest. After damage to its manifest or to a memtable's file,
// Badger opens without an error, and without some of its records.
//
// In format version 1, deleted keys could reappear on every replica, which leaves none to repair from. So the first
// check of such a store accepts and stores a surplus of records. Writes change the records and the digest alike, so
// later checks expect the same surplus.
func (s storage) checkRecords(snapshot *view) error {
	if snapshot.state.IsSummaryUnknown {
		return nil
	}
	actual, err := snapshot.scanRecords(context.Background(), pacing.Unlimited{})
	if err != nil {
		return err
	}
	difference := subtractSummary(actual, snapshot.state.Summary)
	surplus, err := s.loadOrStoreSurplus(snapshot, difference)
	if err != nil || actual.HasSameRecords(snapshot.state.Summary) {
		return err
	}
	if !difference.HasSameRecords(surplus) {
		return fmt.Errorf("%w: its %d records do not match its digest of %d",
			move.ErrDamaged, actual.KeyCount, snapshot.state.Summary.KeyCount)
	}
	slog.Warn("deleted keys have reappeared under an earlier release; the partition can be neither moved nor repaired "+
		"until POST /partitions/NAME/accept-records",
		"store", snapshot.id, "keys", surplus.KeyCount)
	return nil
}

// ComputeSummary leaves out the surplus that checkRecords has accepted. Otherwise a rescan would stop every replica.
func (v *view) ComputeSummary(ctx context.Context, pacer pacing.Pacer) (*clusterpb.Summary, error) {
	actual, err := v.scanRecords(ctx, pacer)
	if err != nil || actual.HasSameRecords(v.state.Summary) {
		return actual, err
	}
	surplus, _, err := readSurplus(v.transaction, v.id)
	if err != nil {
		return nil, err
	}
	remainder := subtractSummary(actual, surplus)
	remainder.Version = actual.Version
	return remainder, nil
}

// loadOrStoreSurplus returns the store's accepted surplus. At the first check of a store of format version 1, that
// becomes difference if its key count is positive, and zero otherwise.
func (s storage) loadOrStoreSurplus(snapshot *view, difference *clusterpb.Summary) (*clusterpb.Summary, error) {
	surplus, isStored, err := readSurplus(snapshot.transaction, snapshot.id)
	if err != nil || isStored || snapshot.state.FormatVersion > 1 {
		return surplus, err
	}
	if int64(difference.KeyCount) > 0 {
		surplus = difference
	}
	encoded, err := proto.Marshal(surplus)
	if err != nil {
		return nil, err
	}
	storeSurplus := func(transaction *badger.Txn) error {
		return transaction.Set(newPrefix(snapshot.id, surplusTag), encoded)
	}
	return surplus, updateDatabase(s.database, s.flushMutex, storeSurplus)
}

func readSurplus(transaction *badger.Txn, storeID uint64) (surplus *clusterpb.Summary, isStored bool, err error) {
	surplus = &clusterpb.Summary{}
	stored, err := kv.ReadRecord(transaction, newPrefix(storeID, surplusTag), nil)
	return surplus, !stored.IsDeleted, errors.Join(err, proto.Unmarshal(stored.Value, surplus))
}

// subtractSummary is the inverse of Summary.Add. Each field wraps around.
func subtractSummary(minuend, subtrahend *clusterpb.Summary) *clusterpb.Summary {
	low, borrow := bits.Sub64(minuend.DigestLow, subtrahend.DigestLow, 0)
	return &clusterpb.Summary{
		DigestLow: low, DigestHigh: minuend.DigestHigh - subtrahend.DigestHigh - borrow,
		KeyCount: minuend.KeyCount - subtrahend.KeyCount, LogicalBytes: minuend.LogicalBytes - subtrahend.LogicalBytes,
	}
}
