package ownership

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// Claim is a group's report that it owns a key range. Two claims conflict if they share a key of one Partition,
// whatever their names.
type Claim struct {
	GroupID uint64
	// Name is the store's name in the group's catalog and in the directory.
	Name string
	// Partition is the key space to which Bounds refers.
	Partition string
	// Bounds is nil for all keys.
	Bounds *clusterpb.KeyRange
	// OperationID is the ID of the creation or the move that made the group the owner.
	OperationID, Epoch uint64
	// CreationID and IsCreationKnown are as in OwnedPartition.
	CreationID      uint64
	IsCreationKnown bool
}

// getKnownCreationID returns 0 if the ID of the partition's creation is unknown.
func (c Claim) getKnownCreationID() uint64 {
	if !c.IsCreationKnown {
		return 0
	}
	return c.CreationID
}

// creationSpan summarizes claims of one Partition. Every operation on a partition precedes the next creation of its name.
type creationSpan struct{ minOperationID, maxCreationID uint64 }

func newCreationSpan(claims ...Claim) creationSpan {
	span := creationSpan{minOperationID: math.MaxUint64}
	for _, claim := range claims {
		span = span.extend(claim)
	}
	return span
}

func (s creationSpan) extend(claim Claim) creationSpan {
	// An unfinished split can apply to a restored range of an earlier creation, so OperationID alone does not show that.
	return creationSpan{min(s.minOperationID, claim.OperationID, cmp.Or(claim.CreationID, claim.OperationID)), max(s.maxCreationID, claim.getKnownCreationID())}
}

// isMixed reports whether the claims are from different creations, which must never be served as one partition.
func (s creationSpan) isMixed() bool { return s.minOperationID < s.maxCreationID }

func (c Claim) overlaps(other Claim) bool {
	return c.Partition == other.Partition && keyrange.Overlaps(toSet(c.Bounds), other.Bounds)
}

// isWithin reports whether bounds, which is nil for all keys, has every key of c.
func (c Claim) isWithin(bounds *clusterpb.KeyRange) bool {
	return keyrange.Contains(toSet(bounds), toSet(c.Bounds)...)
}

func (c Claim) equals(other Claim) bool {
	hasSameBounds := c.isWithin(other.Bounds) && other.isWithin(c.Bounds)
	c.Bounds, other.Bounds = nil, nil
	return c == other && hasSameBounds
}

func toKeyRange(bounds *messagepb.RangeBounds) *clusterpb.KeyRange {
	if bounds.IsFull() {
		return nil
	}
	return &clusterpb.KeyRange{Start: bounds.StartKey, End: bounds.EndKey}
}

func toSet(bounds *clusterpb.KeyRange) keyrange.Set {
	if bounds == nil {
		return keyrange.NewFull()
	}
	return keyrange.Set{bounds}
}

// Inventory is the result of one linearizable read of a group's catalog.
type Inventory struct {
	History History
	// IsChecked is whether the leader has checked its disk against the control group's record.
	IsChecked          bool
	HighestOperationID uint64
	SuspendedNames     []string
	ClusterVersion     uint32
	// IncomingMoveIDs has, by name, each move that has begun a copy here, and is not activated.
	IncomingMoveIDs map[string]uint64
	// IncomingBounds has the bounds of those copies that lack some keys.
	IncomingBounds map[string]*messagepb.RangeBounds
	// IncomingCreationIDs has the known creations of those copies.
	IncomingCreationIDs map[string]uint64
	// OutgoingMoveIDs has each unfinished move out of the group, and each name's latest one.
	OutgoingMoveIDs []uint64
	// Claims is in order of name.
	Claims []Claim
	// IsRecovering is whether the group knows of a forced recovery that it has not completed.
	IsRecovering   bool
	ControlStartID uint64
	// Catalog is nil unless the status has one, which a survey requests only during a rebuild.
	Catalog *catalog.Catalog
}

// NewInventory takes a status that has been requested with the list of owned partitions.
func NewInventory(status *messagepb.GroupStatus, isChecked bool) *Inventory {
	inventory := &Inventory{
		History: History{status.Incarnation, status.RestoreCount}, IsChecked: isChecked, ClusterVersion: status.ClusterVersion,
		HighestOperationID: status.Inventory.GetHighestOperationId(), SuspendedNames: status.Inventory.GetSuspendedPartitions(),
		IncomingMoveIDs: status.Inventory.GetIncomingMoveIds(), OutgoingMoveIDs: status.Inventory.GetOutgoingMoveIds(),
		IncomingBounds: status.Inventory.GetIncomingBounds(), IsRecovering: status.AcceptedRestoreCount != 0,
		ControlStartID: status.Inventory.GetControlStartId(), IncomingCreationIDs: status.Inventory.GetIncomingCreationIds(),
	}
	if encoded := status.Inventory.GetEncodedCatalog(); len(encoded) > 0 {
		inventory.Catalog, _ = catalog.Decode(encoded) // A rebuild waits for a group without one.
	}
	for name, owned := range status.Inventory.GetOwnedPartitions() {
		inventory.Claims = append(inventory.Claims, Claim{
			GroupID: status.Id, Name: name, Partition: messagepb.ResolvePartitionName(name, owned.Bounds), Bounds: toKeyRange(owned.Bounds),
			OperationID: owned.OperationId, Epoch: owned.Epoch, CreationID: owned.CreationId, IsCreationKnown: owned.IsCreationKnown,
		})
	}
	slices.SortFunc(inventory.Claims, func(a, b Claim) int { return cmp.Compare(a.Name, b.Name) })
	return inventory
}

func (i *Inventory) hasClaim(claim Claim) bool {
	if i == nil {
		return false
	}
	index, isFound := slices.BinarySearchFunc(i.Claims, claim.Name, func(other Claim, name string) int { return cmp.Compare(other.Name, name) })
	return isFound && i.Claims[index].equals(claim)
}

// describeIncoming returns the keys and the move of the incoming copy with name.
func (i *Inventory) describeIncoming(name string) Claim {
	bounds := i.IncomingBounds[name]
	return Claim{Partition: messagepb.ResolvePartitionName(name, bounds), Bounds: toKeyRange(bounds), OperationID: i.IncomingMoveIDs[name]}
}

// listIncomingNames returns, in order, the names of the incoming copies that have a key of claim.
func (i *Inventory) listIncomingNames(claim Claim) (names []string) {
	for name := range i.IncomingMoveIDs {
		if claim.overlaps(i.describeIncoming(name)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Survey has the Inventory of each group that has answered, by ID. A move between two of its reads shows two owners as
// well, so only the claims that are in two consecutive surveys are known to have held at the same time.
type Survey map[uint64]*Inventory

// hasLaterMove reports whether two other groups have a move of keys of claim that is later than its operation.
// Neither of them claims those keys between that move's commit and its activation.
func (s Survey) hasLaterMove(claim Claim) bool {
	for _, destination := range s {
		for _, name := range destination.listIncomingNames(claim) {
			moveID := destination.IncomingMoveIDs[name]
			for sourceID, source := range s {
				if moveID > claim.OperationID && sourceID != claim.GroupID && slices.Contains(source.OutgoingMoveIDs, moveID) {
					return true
				}
			}
		}
	}
	return false
}

// hasLaterCreation reports whether a group has an incoming copy from a later creation of the partition of claim. Between the
// commit and the activation of its move, no claim shows that creation.
func (s Survey) hasLaterCreation(claim Claim) bool {
	span := newCreationSpan(claim)
	for _, destination := range s {
		for name, creationID := range destination.IncomingCreationIDs {
			if creationID > span.minOperationID && destination.describeIncoming(name).Partition == claim.Partition {
				return true
			}
		}
	}
	return false
}

// RecordSurvey takes the answers to Actions.SurveyedGroupIDs.
func (r *Round) RecordSurvey(survey Survey) { r.surveys = append(r.surveys, survey) }

// readSurvey returns the round's survey with index.
func (d *decision) readSurvey(index int) Survey {
	if index < len(d.surveys) {
		return d.surveys[index]
	}
	d.requestOnce(Actions{SurveyedGroupIDs: d.groupIDs})
	return nil
}

// ClaimIndex has each group's latest known claims, and names the groups that need a round. The cost of an update follows
// that group's claims, and not the cluster's. The zero value is empty.
type ClaimIndex struct {
	byGroup     map[uint64][]Claim
	byPartition map[string][]Claim
	// conflicts has the IDs of the groups with overlapping claims, for each partition that has any.
	conflicts map[string][]uint64
	// splitPartitions has each partition with a claim that lacks some keys.
	splitPartitions map[string]bool
}

// SetClaims replaces the claims of groupID.
func (x *ClaimIndex) SetClaims(groupID uint64, claims []Claim) {
	if x.byGroup == nil {
		x.byGroup, x.byPartition, x.conflicts = map[uint64][]Claim{}, map[string][]Claim{}, map[string][]uint64{}
		x.splitPartitions = map[string]bool{}
	}
	changed := map[string]bool{}
	for _, claim := range slices.Concat(x.byGroup[groupID], claims) {
		if !changed[claim.Partition] {
			changed[claim.Partition] = true
			x.byPartition[claim.Partition] = slices.DeleteFunc(x.byPartition[claim.Partition],
				func(other Claim) bool { return other.GroupID == groupID })
		}
	}
	for _, claim := range claims {
		x.byPartition[claim.Partition] = append(x.byPartition[claim.Partition], claim)
	}
	if x.byGroup[groupID] = claims; len(claims) == 0 {
		delete(x.byGroup, groupID)
	}
	for partition := range changed {
		delete(x.conflicts, partition)
		if delete(x.splitPartitions, partition); slices.ContainsFunc(x.byPartition[partition], func(claim Claim) bool { return claim.Bounds != nil }) {
			x.splitPartitions[partition] = true
		}
		if len(x.byPartition[partition]) == 0 {
			delete(x.byPartition, partition)
		}
		for _, cluster := range groupByOverlap(x.byPartition[partition]) {
			for _, claim := range cluster {
				if len(cluster) > 1 {
					x.conflicts[partition] = append(x.conflicts[partition], claim.GroupID)
				}
			}
		}
	}
}

// ListConflictingGroups returns, in order, the IDs of the groups that have a claim which overlaps another.
func (x *ClaimIndex) ListConflictingGroups() []uint64 {
	ids := slices.Concat(slices.Collect(maps.Values(x.conflicts))...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// groupByOverlap sorts claims, and divides them into the sets that overlaps connect.
func groupByOverlap(claims []Claim) (clusters [][]Claim) {
	slices.SortFunc(claims, func(a, b Claim) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), slices.Compare(a.Bounds.GetStart(), b.Bounds.GetStart()),
			cmp.Compare(a.GroupID, b.GroupID), cmp.Compare(a.Name, b.Name))
	})
	startIndex := 0
	for index := range claims {
		if index+1 == len(claims) || !slices.ContainsFunc(claims[startIndex:index+1], claims[index+1].overlaps) {
			clusters, startIndex = append(clusters, claims[startIndex:index+1]), index+1
		}
	}
	return clusters
}
