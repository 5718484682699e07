package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

const (
	formatVersion = 1

	// barrierKey never has a record.
	barrierKey        = "barrier"
	lastIDKey         = "last-id"
	loadedTermKey     = "loaded-term"
	groupChangesKey   = "group-changes"
	sequenceKeyPrefix = "sequence/"
)

func formatGroupKey(id uint64) string   { return fmt.Sprintf("group/%020d", id) }
func formatMoveKey(id uint64) string    { return fmt.Sprintf("move/%020d", id) }
func formatEntryKey(name string) string { return "partition/" + name }

// changeSet is one atomic change to the records. A nil entry or move is a deletion.
type changeSet struct {
	// lastID is the new value of the ID counter.
	lastID  uint64
	groups  map[uint64]*clusterpb.GroupRecord
	entries map[string]*clusterpb.DirectoryEntry
	moves   map[uint64]*clusterpb.MoveRecord
	// groupChanges replaces the stored list unless it is nil.
	groupChanges []*clusterpb.GroupChange
	// minSequenceNumbers changes session.minSequenceNumbers; 0 is a deletion.
	minSequenceNumbers map[string]uint64
	// reservation, unless it is zero, replaces that of replacedReservationTerm and deletes unreservedTerm.
	reservation             sequenceReservation
	replacedReservationTerm uint64
	// unreservedTerm is only loaded. It is the latest term since the reservation whose leader ran an earlier release, or 0.
	unreservedTerm uint64
	// progress has records of the recorder, which stores most of them outside transactions.
	progress map[uint64]*clusterpb.GroupProgress
	// rebuiltProgress is the element of progress that replaces the recorder's record; nil if none.
	rebuiltProgress *clusterpb.GroupProgress
	// intent is the handle of the creation or drop that the change begins; nil if none.
	intent *partitionIntent
}

func newChangeSet(lastID uint64) *changeSet {
	return &changeSet{
		lastID:  lastID,
		groups:  map[uint64]*clusterpb.GroupRecord{},
		entries: map[string]*clusterpb.DirectoryEntry{},
		moves:   map[uint64]*clusterpb.MoveRecord{},

		minSequenceNumbers: map[string]uint64{},
		progress:           map[uint64]*clusterpb.GroupProgress{},
	}
}

func (c *changeSet) allocateID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *changeSet) isEmpty() bool {
	return len(c.groups)+len(c.entries)+len(c.moves)+len(c.groupChanges)+len(c.minSequenceNumbers) == 0 &&
		c.reservation.limit == 0
}

// editGroup adds a copy of record to the change set and returns the copy.
func (c *changeSet) editGroup(record *clusterpb.GroupRecord) *clusterpb.GroupRecord {
	c.groups[record.Id] = proto.CloneOf(record)
	return c.groups[record.Id]
}

// editEntry adds a copy of entry to the change set and returns the copy.
func (c *changeSet) editEntry(entry *clusterpb.DirectoryEntry) *clusterpb.DirectoryEntry {
	c.entries[entry.Name] = proto.CloneOf(entry)
	return c.entries[entry.Name]
}

// editMove adds a copy of record to the change set and returns the copy.
func (c *changeSet) editMove(record *clusterpb.MoveRecord) *clusterpb.MoveRecord {
	c.moves[record.Move.Id] = proto.CloneOf(record)
	return c.moves[record.Move.Id]
}

func (c *changeSet) encodeMutations() ([]*bulkmoverpb.Mutation, error) {
	records := map[string]*clusterpb.ControlRecord{
		lastIDKey: {Kind: &clusterpb.ControlRecord_LastId{LastId: c.lastID}},
	}
	if c.groupChanges != nil {
		records[groupChangesKey] = &clusterpb.ControlRecord{
			Kind: &clusterpb.ControlRecord_GroupChanges{GroupChanges: &clusterpb.GroupChanges{Changes: c.groupChanges}},
		}
	}
	if c.reservation.limit != 0 {
		records[loadedTermKey], records[formatReservationKey(c.replacedReservationTerm)] = nil, nil
		kind := &clusterpb.ControlRecord_MinSequenceNumber{MinSequenceNumber: c.reservation.limit}
		records[formatReservationKey(c.reservation.term)] = &clusterpb.ControlRecord{Kind: kind}
	}
	for object, number := range c.minSequenceNumbers {
		records[sequenceKeyPrefix+object] = nil
		if number != 0 {
			kind := &clusterpb.ControlRecord_MinSequenceNumber{MinSequenceNumber: number}
			records[sequenceKeyPrefix+object] = &clusterpb.ControlRecord{Kind: kind}
		}
	}
	for id, group := range c.groups {
		records[formatGroupKey(id)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Group{Group: group}}
	}
	for id, progress := range c.progress {
		records[formatProgressKey(id)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_GroupProgress{GroupProgress: progress}}
	}
	for name, entry := range c.entries {
		records[formatEntryKey(name)] = nil
		if entry != nil {
			records[formatEntryKey(name)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Entry{Entry: entry}}
		}
	}
	for id, move := range c.moves {
		records[formatMoveKey(id)] = nil
		if move != nil {
			records[formatMoveKey(id)] = &clusterpb.ControlRecord{Kind: &clusterpb.ControlRecord_Move{Move: move}}
		}
	}
	return encodeRecords(records)
}

// encodeRecords returns one mutation for each key of records. A nil record deletes its key.
func encodeRecords(records map[string]*clusterpb.ControlRecord) ([]*bulkmoverpb.Mutation, error) {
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

// decodeRecord adds a stored record to the change set.
func (c *changeSet) decodeRecord(key, value []byte) error {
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
		expectedKey, c.unreservedTerm = loadedTermKey, kind.LoadedTerm
	case *clusterpb.ControlRecord_LastId:
		expectedKey, c.lastID = lastIDKey, kind.LastId
	case *clusterpb.ControlRecord_GroupChanges:
		expectedKey, c.groupChanges = groupChangesKey, kind.GroupChanges.Changes
	case *clusterpb.ControlRecord_MinSequenceNumber:
		if term, isReservation := parseReservationTerm(string(key)); isReservation {
			c.reservation = sequenceReservation{term: term, limit: kind.MinSequenceNumber}
			return nil
		}
		object := strings.TrimPrefix(string(key), sequenceKeyPrefix)
		expectedKey, c.minSequenceNumbers[object] = sequenceKeyPrefix+object, kind.MinSequenceNumber
	case *clusterpb.ControlRecord_Group:
		expectedKey, c.groups[kind.Group.Id] = formatGroupKey(kind.Group.Id), kind.Group
	case *clusterpb.ControlRecord_GroupProgress:
		groupID := kind.GroupProgress.Group
		expectedKey, c.progress[groupID] = formatProgressKey(groupID), kind.GroupProgress
	case *clusterpb.ControlRecord_Entry:
		expectedKey, c.entries[kind.Entry.Name] = formatEntryKey(kind.Entry.Name), kind.Entry
	case *clusterpb.ControlRecord_Move:
		move := kind.Move.GetMove()
		if move.GetOptions() == nil || move.GetProgress() == nil {
			return fmt.Errorf("control record %q is a move without options or progress", key)
		}
		expectedKey, c.moves[move.Id] = formatMoveKey(move.Id), kind.Move
	default:
		return fmt.Errorf("control record %q has an unknown kind", key)
	}
	if string(key) != expectedKey {
		return fmt.Errorf("control record %q holds the value of key %q", key, expectedKey)
	}
	return nil
}
