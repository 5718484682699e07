package storemachine

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A store keeps the result of each write that has an ID, so that the write applies at most once. That rests on
// three rules, none of which involves a clock (journal/write-ids.md):
//
//  1. A write applies only if the table holds no result for its ID, and floor <= ID.Position <= end.
//  2. Its result gets the position end+1, which is above ID.Position.
//  3. A result is evicted only when floor reaches its position. Rule 1 then rejects its ID for good.

// GenerationSize is the Write.GenerationSize that this binary puts in log entries. A table holds between one and
// two times as many results. It can be tuned, because a store obeys the size in the entry.
const GenerationSize = 1 << 17

// WriteID identifies a write in all of its attempts.
type WriteID struct {
	Position uint64
	Nonce    [messagepb.NonceBytes]byte
}

// NewWriteID converts an ID that bulkmoverpb.ValidateRequest has accepted.
func NewWriteID(id *messagepb.WriteID) WriteID {
	converted := WriteID{Position: id.Position}
	copy(converted.Nonce[:], id.Nonce)
	return converted
}

// Outcome is what every attempt of a write returns.
type Outcome struct {
	// Applied is false if the write's condition was not met.
	Applied bool
	// Version is the partition's version after the write, or redirectBit plus a Write.Redirect.
	Version uint64
}

const (
	redirectBit = 1 << 62
	// MaxRedirect is the limit of Write.Redirect.
	MaxRedirect = redirectBit - 1
)

// GetRedirect returns the Write.Redirect that is the result of the write's ID, or 0 if the ID has an outcome.
func (r WriteResult) GetRedirect() uint64 {
	if r.Version&redirectBit == 0 {
		return 0
	}
	return r.Version & MaxRedirect
}

// StoredResult is one entry of a store's result table.
type StoredResult struct {
	Position uint64
	ID       WriteID
	Outcome
}

func (r StoredResult) computeHash() uint64 {
	var buffer [3*8 + messagepb.NonceBytes + 1]byte
	encoded := buffer[:0]
	for _, number := range [...]uint64{r.Position, r.ID.Position, r.Version} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	if encoded = append(encoded, r.ID.Nonce[:]...); r.Applied {
		buffer[len(encoded)] = 1
	}
	return xxh3.Hash(buffer[:])
}

// ResultStorage is the host's storage of a result table. The host commits its changes atomically with the state.
type ResultStorage interface {
	// FindResult returns the outcome that was added for id, also since the last commit.
	FindResult(id WriteID) (outcome Outcome, isFound bool, err error)
	// AddResult stores result, whose position follows that of the last one, or the floor.
	AddResult(result StoredResult) error
	// EvictResults may remove the results at or below floor, and FindResult may forget the IDs below it.
	EvictResults(floor uint64) error
}

// NewWritePosition returns the position at which the table of the partition with creationID starts. It is far from
// those of other partitions, so a write to a dropped partition does not apply again in a new one of the same name.
func NewWritePosition(creationID uint64) uint64 { return creationID % (1 << 19) << 44 }

// IsStaleWriteID reports whether a leader whose copy has table should answer a write with id as stale, without
// proposing it. A first attempt must leave half a generation for later ones. The copy may lag, which lets more through.
func IsStaleWriteID(table *clusterpb.ResultTable, id *messagepb.WriteID, generationSize uint32) bool {
	return id.Position < table.GetFloor() ||
		id.IsFirstAttempt && table.GetEnd()-min(id.Position, table.GetEnd()) > uint64(generationSize/2)
}

// findEarlierResult returns the answer to a write with id that must not apply: it has applied before, or is stale.
func findEarlierResult(
	table *clusterpb.ResultTable,
	id WriteID,
	storage ResultStorage,
) (result WriteResult, isFound bool, err error) {
	if id.Position < table.GetFloor() || id.Position > table.GetEnd() {
		return WriteResult{IsStale: true, Position: table.GetEnd()}, true, nil
	}
	if id.Position == table.GetEnd() {
		return WriteResult{}, false, nil // By rule 2, its result would be past the end.
	}
	outcome, isFound, err := storage.FindResult(id)
	return WriteResult{Applied: outcome.Applied, Version: outcome.Version, Position: table.End}, isFound, err
}

// editResults returns the table of state, which the caller may modify.
func editResults(state *clusterpb.StoreState) *clusterpb.ResultTable {
	if state.Summary.Results == nil {
		state.Summary.Results = &clusterpb.ResultTable{}
	}
	return state.Summary.Results
}

// recordResult appends the result of a write that has just applied, after it has evicted a generation if necessary.
func recordResult(
	table *clusterpb.ResultTable,
	id WriteID,
	outcome Outcome,
	generationSize uint32,
	storage ResultStorage,
) error {
	if table.End-table.Split >= uint64(max(generationSize, 1)) {
		if err := advanceGenerations(table, table.Split, table.End, storage); err != nil {
			return err
		}
	}
	return appendResult(table, StoredResult{Position: table.End + 1, ID: id, Outcome: outcome}, storage)
}

// advanceGenerations gives table a later pair of generations, which start after floor and split.
func advanceGenerations(table *clusterpb.ResultTable, floor, split uint64, storage ResultStorage) error {
	if floor != table.Split {
		table.NewerChecksum = 0 // Both generations are evicted.
	}
	table.OlderChecksum, table.NewerChecksum = table.NewerChecksum, 0
	table.Floor, table.Split, table.End = floor, split, max(table.End, floor)
	if storage == nil {
		return nil
	}
	return storage.EvictResults(floor)
}

func appendResult(table *clusterpb.ResultTable, result StoredResult, storage ResultStorage) error {
	if table.End = result.Position; result.Position <= table.Split {
		table.OlderChecksum += result.computeHash()
	} else {
		table.NewerChecksum += result.computeHash()
	}
	return storage.AddResult(result)
}

// GetResultsFrom returns ChangeBatch.ResultsFrom for an exporter with table, and a receiver whose table ends at
// receiverEnd.
func GetResultsFrom(table *clusterpb.ResultTable, receiverEnd uint64) uint64 {
	return min(max(receiverEnd, table.GetFloor()), table.GetEnd())
}

// continuesResults reports whether batch carries every result of its exporter that a receiver with table lacks.
func continuesResults(table *clusterpb.ResultTable, batch *clusterpb.ChangeBatch) bool {
	return batch.ResultsFrom <= max(table.GetEnd(), batch.ExporterSummary.GetResults().GetFloor())
}

// MergeResults brings the table of state up to the exporter's. The result at a position never changes, so those that
// the receiver has are skipped. It computes the checksums from the results that arrive, for the cutover to compare.
func MergeResults(
	state *clusterpb.StoreState,
	exporter *clusterpb.ResultTable,
	results []StoredResult,
	storage ResultStorage,
) error {
	if exporter.GetEnd() <= state.Summary.Results.GetEnd() {
		return nil
	}
	table := editResults(state)
	if exporter.Split != table.Split {
		if err := advanceGenerations(table, exporter.Floor, exporter.Split, storage); err != nil {
			return err
		}
	}
	for _, result := range results {
		if result.Position != table.End+1 {
			continue
		}
		if err := appendResult(table, result, storage); err != nil {
			return err
		}
	}
	return nil
}
