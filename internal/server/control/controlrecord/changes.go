// Package controlrecord has the keys and the encoding of the control group's records, and the atomic change to them.
package controlrecord

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	formatVersion = 1

	// BarrierKey never has a record.
	BarrierKey        = "barrier"
	lastIDKey         = "last-id"
	LoadedTermKey     = "loaded-term"
	groupChangesKey   = "group-changes"
	rebuildKey        = "rebuild"
	originsKey        = "operation-origins"
	SequenceKeyPrefix = "sequence/"

	BalancerSettingsKey = "balancer/settings"
	balancerHistoryKey  = "balancer/history"
)

// FormatGroupKey, FormatMoveKey, FormatEntryKey and FormatProgressKey return the key of each kind of record.

func FormatGroupKey(id uint64) string         { return fmt.Sprintf("group/%020d", id) }
func FormatMoveKey(id uint64) string          { return fmt.Sprintf("move/%020d", id) }
func FormatProgressKey(groupID uint64) string { return fmt.Sprintf("progress/%020d", groupID) }
func FormatEntryKey(name string) string       { return "partition/" + name }

// Changes is one atomic change to the records. A nil entry or move is a deletion.
type Changes struct {
	// LastID is the new value of the ID counter.
	LastID  uint64
	Groups  map[uint64]*clusterpb.GroupRecord
	Entries map[string]*clusterpb.DirectoryEntry
	Moves   map[uint64]*clusterpb.MoveRecord
	// GroupChanges replaces the stored list unless it is nil.
	GroupChanges []*clusterpb.GroupChange
	// Origins replaces the stored list unless it is nil. It needs cluster version 5.
	Origins []*bulkmoverpb.OperationOrigin
	// Rebuild replaces the stored one unless it is nil. It needs cluster version 6.
	Rebuild *clusterpb.ControlRebuild
	// BalancerSettings and BalancerHistory replace the stored ones unless they are nil. They need cluster version 6.
	BalancerSettings *bulkmoverpb.BalancerSettings
	BalancerHistory  []*bulkmoverpb.BalancerAction
	// MinSequenceNumbers changes the lowest sequence number of each object; 0 is a deletion.
	MinSequenceNumbers map[string]uint64
	// Reservation, unless it is zero, replaces that of ReplacedReservationTerm and deletes UnreservedTerm.
	Reservation             SequenceReservation
	ReplacedReservationTerm uint64
	// UnreservedTerm is only loaded. It is the latest term since the reservation whose leader ran an earlier release, or 0.
	UnreservedTerm uint64
	// Progress has records of the recorder, which stores most of them outside transactions.
	Progress map[uint64]*clusterpb.GroupProgress
	// RebuiltProgress is the element of Progress that replaces the recorder's record; nil if none.
	RebuiltProgress *clusterpb.GroupProgress
}

// NewChanges returns an empty change to records whose highest ID is lastID.
func NewChanges(lastID uint64) *Changes {
	return &Changes{
		LastID:  lastID,
		Groups:  map[uint64]*clusterpb.GroupRecord{},
		Entries: map[string]*clusterpb.DirectoryEntry{},
		Moves:   map[uint64]*clusterpb.MoveRecord{},

		MinSequenceNumbers: map[string]uint64{},
		Progress:           map[uint64]*clusterpb.GroupProgress{},
	}
}

// AllocateID returns the ID of a new operation.
func (c *Changes) AllocateID() uint64 {
	c.LastID++
	return c.LastID
}

// IsEmpty reports whether c needs no write.
func (c *Changes) IsEmpty() bool {
	return len(c.Groups)+len(c.Entries)+len(c.Moves)+len(c.GroupChanges)+len(c.MinSequenceNumbers) == 0 &&
		c.BalancerSettings == nil && c.BalancerHistory == nil && c.Reservation.Limit == 0
}

// EditGroup adds a copy of record to the change set and returns the copy.
func (c *Changes) EditGroup(record *clusterpb.GroupRecord) *clusterpb.GroupRecord {
	c.Groups[record.Id] = proto.CloneOf(record)
	return c.Groups[record.Id]
}

// EditEntry adds a copy of entry to the change set and returns the copy.
func (c *Changes) EditEntry(entry *clusterpb.DirectoryEntry) *clusterpb.DirectoryEntry {
	c.Entries[entry.Name] = proto.CloneOf(entry)
	return c.Entries[entry.Name]
}

// EditMove adds a copy of record to the change set and returns the copy.
func (c *Changes) EditMove(record *clusterpb.MoveRecord) *clusterpb.MoveRecord {
	c.Moves[record.Move.Id] = proto.CloneOf(record)
	return c.Moves[record.Move.Id]
}

// EncodeMutations returns the write that stores c.
func (c *Changes) EncodeMutations() ([]*bulkmoverpb.Mutation, error) {
	records := map[string]*clusterpb.ControlRecord{
		lastIDKey: {Kind: &clusterpb.ControlRecord_LastId{LastId: c.LastID}},
	}
	if c.GroupChanges != nil {
		records[groupChangesKey] = &clusterpb.ControlRecord{
			Kind: &clusterpb.ControlRecord_GroupChanges{GroupChanges: &clusterpb.GroupChanges{Changes: c.GroupChanges}},
		}
	}
	if c.Origins != nil {
		kind := &clusterpb.ControlRecord_OperationOrigins{OperationOrigins: &clusterpb.OperationOrigins{FirstOperations: c.Origins}}
		records[originsKey] = &clusterpb.ControlRecord{Kind: kind}
	}
	if c.Rebuild != nil {
		records[rebuildKey] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Rebuild{Rebuild: c.Rebuild}}
	}
	if c.BalancerSettings != nil {
		records[BalancerSettingsKey] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_BalancerSettings{BalancerSettings: c.BalancerSettings}}
	}
	if c.BalancerHistory != nil {
		kind := &clusterpb.ControlRecord_BalancerHistory{BalancerHistory: &bulkmoverpb.BalancerHistory{Actions: c.BalancerHistory}}
		records[balancerHistoryKey] = &clusterpb.ControlRecord{Kind: kind}
	}
	if c.Reservation.Limit != 0 {
		records[LoadedTermKey], records[formatReservationKey(c.ReplacedReservationTerm)] = nil, nil
		kind := &clusterpb.ControlRecord_MinSequenceNumber{MinSequenceNumber: c.Reservation.Limit}
		records[formatReservationKey(c.Reservation.Term)] = &clusterpb.ControlRecord{Kind: kind}
	}
	for object, number := range c.MinSequenceNumbers {
		records[SequenceKeyPrefix+object] = nil
		if number != 0 {
			kind := &clusterpb.ControlRecord_MinSequenceNumber{MinSequenceNumber: number}
			records[SequenceKeyPrefix+object] = &clusterpb.ControlRecord{Kind: kind}
		}
	}
	for id, group := range c.Groups {
		records[FormatGroupKey(id)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Group{Group: group}}
	}
	for id, progress := range c.Progress {
		records[FormatProgressKey(id)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_GroupProgress{GroupProgress: progress}}
	}
	for name, entry := range c.Entries {
		records[FormatEntryKey(name)] = nil
		if entry != nil {
			records[FormatEntryKey(name)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Entry{Entry: entry}}
		}
	}
	for id, move := range c.Moves {
		records[FormatMoveKey(id)] = nil
		if move != nil {
			records[FormatMoveKey(id)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Move{Move: move}}
		}
	}
	return EncodeRecords(records)
}

// EncodeRecords returns one mutation for each key of records. A nil record deletes its key.
func EncodeRecords(records map[string]*clusterpb.ControlRecord) ([]*bulkmoverpb.Mutation, error) {
	var mutations []*bulkmoverpb.Mutation
	for _, key := range slices.Sorted(maps.Keys(records)) {
		mutation := &bulkmoverpb.Mutation{Key: []byte(key), Delete: true}
		if record := records[key]; record != nil {
			record.FormatVersion = formatVersion
			value, err := proto.Marshal(record)
			if err != nil {
				return nil, fmt.Errorf("encode control record %q: %w", key, err)
			}
			mutation.Value, mutation.Delete = value, false
		}
		mutations = append(mutations, mutation)
	}
	return mutations, nil
}

// DecodeRecord adds a stored record to the change set.
func (c *Changes) DecodeRecord(key, value []byte) error {
	record := &clusterpb.ControlRecord{}
	if err := proto.Unmarshal(value, record); err != nil {
		return fmt.Errorf("decode control record %q: %w", key, err)
	}
	if record.FormatVersion != formatVersion {
		return fmt.Errorf("control record %q has format version %d; this binary reads version %d",
			key, record.FormatVersion, formatVersion)
	}
	var expectedKey string
	switch kind := record.Kind.(type) {
	case *clusterpb.ControlRecord_LoadedTerm:
		expectedKey, c.UnreservedTerm = LoadedTermKey, kind.LoadedTerm
	case *clusterpb.ControlRecord_LastId:
		expectedKey, c.LastID = lastIDKey, kind.LastId
	case *clusterpb.ControlRecord_GroupChanges:
		expectedKey, c.GroupChanges = groupChangesKey, kind.GroupChanges.Changes
	case *clusterpb.ControlRecord_OperationOrigins:
		expectedKey, c.Origins = originsKey, kind.OperationOrigins.GetFirstOperations()
	case *clusterpb.ControlRecord_Rebuild:
		expectedKey, c.Rebuild = rebuildKey, kind.Rebuild
	case *clusterpb.ControlRecord_BalancerSettings:
		expectedKey, c.BalancerSettings = BalancerSettingsKey, kind.BalancerSettings
	case *clusterpb.ControlRecord_BalancerHistory:
		expectedKey, c.BalancerHistory = balancerHistoryKey, kind.BalancerHistory.GetActions()
	case *clusterpb.ControlRecord_MinSequenceNumber:
		if term, isReservation := parseReservationTerm(string(key)); isReservation {
			c.Reservation = SequenceReservation{Term: term, Limit: kind.MinSequenceNumber}
			return nil
		}
		object := strings.TrimPrefix(string(key), SequenceKeyPrefix)
		expectedKey, c.MinSequenceNumbers[object] = SequenceKeyPrefix+object, kind.MinSequenceNumber
	case *clusterpb.ControlRecord_Group:
		expectedKey, c.Groups[kind.Group.Id] = FormatGroupKey(kind.Group.Id), kind.Group
	case *clusterpb.ControlRecord_GroupProgress:
		groupID := kind.GroupProgress.Group
		expectedKey, c.Progress[groupID] = FormatProgressKey(groupID), kind.GroupProgress
	case *clusterpb.ControlRecord_Entry:
		expectedKey, c.Entries[kind.Entry.Name] = FormatEntryKey(kind.Entry.Name), kind.Entry
	case *clusterpb.ControlRecord_Move:
		move := kind.Move.GetMove()
		if move.GetOptions() == nil || move.GetProgress() == nil {
			return fmt.Errorf("control record %q is a move without options or progress", key)
		}
		expectedKey, c.Moves[move.Id] = FormatMoveKey(move.Id), kind.Move
	default:
		return fmt.Errorf("control record %q has an unknown kind", key)
	}
	if string(key) != expectedKey {
		return fmt.Errorf("control record %q holds the value of key %q", key, expectedKey)
	}
	return nil
}

// ReservationObjectPrefix and a term form the object under which a reservation is stored. The previous release loads
// it as the number of an object, and so continues above it too.
const ReservationObjectPrefix = "reserved/"

// SequenceReservation says that no leader through Term has issued a number of Limit or more.
type SequenceReservation struct{ Term, Limit uint64 }

func formatReservationKey(term uint64) string {
	return fmt.Sprintf("%s%s%d", SequenceKeyPrefix, ReservationObjectPrefix, term)
}

// parseReservationTerm is the inverse of formatReservationKey.
func parseReservationTerm(key string) (term uint64, isReservation bool) {
	term, err := strconv.ParseUint(strings.TrimPrefix(key, SequenceKeyPrefix+ReservationObjectPrefix), 10, 64)
	return term, err == nil && key == formatReservationKey(term)
}
