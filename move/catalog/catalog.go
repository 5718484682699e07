// Package catalog is the replicated state machine that decides what a group owns: its members, its
// partitions and their lifecycle, and the outcome of its moves.
//
// It is pure and deterministic. It sees every log entry in order, and no verdict depends on the
// content of a store, so a replica whose stores lag still reaches the same verdicts. A Catalog is
// not safe for concurrent use; its getters return copies.
package catalog

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// A catalog of any version from minFormatVersion is also a valid one of formatVersion. Version 2 added states
// that an older binary would misread, such as a store that two moves share. Version 3 added the table of terms.
// A higher format version equals the catalog's cluster version, so an earlier release refuses such a catalog.
const minFormatVersion, formatVersion = 1, 3

// Catalog is one replica's instance of the state machine.
type Catalog struct {
	state *clusterpb.Catalog
	// registryDigest is HashGroupIDs of the data groups in state.Registry.
	registryDigest uint64
	// removedStore is the record of the latest Effect.RemovedStoreID. It is no part of the replicated state.
	removedStore *clusterpb.StoreRecord
}

// Effect tells the replica what an accepted command requires of its stores.
type Effect struct {
	// StoreID is the store that the command concerns; 0 if none.
	StoreID uint64
	// IsStoreCommand is true if that store must apply the command. Its last index is then the
	// command's index.
	IsStoreCommand bool
	// SecondStoreID is another store that must apply the command; 0 if none. If the command is a split, it is the new
	// store, which begins as a clone of StoreID at the applied index SecondStoreBaseIndex.
	SecondStoreID, SecondStoreBaseIndex uint64
	// RetainChangesUntilUnixMs is the time until which the store's change index has its larger
	// limit, because a move or the reversal of one needs it.
	RetainChangesUntilUnixMs int64
	// HoldChangesUntilUnixMs is the time until which a backup needs that limit.
	HoldChangesUntilUnixMs int64
	// RemovedStoreID is a store that no longer exists; 0 if none.
	RemovedStoreID uint64
}

// New returns the catalog of a new group, at clusterpb.MinClusterVersion.
func New(members []*clusterpb.Member) *Catalog {
	return newFromState(proto.CloneOf(&clusterpb.Catalog{FormatVersion: formatVersion, Members: members}))
}

// Decode returns the catalog that Encode produced data from.
func Decode(data []byte) (*Catalog, error) {
	state := &clusterpb.Catalog{}
	if err := proto.Unmarshal(data, state); err != nil {
		return nil, fmt.Errorf("decode catalog: %w", err)
	}
	if err := checkFormatVersion(state); err != nil {
		return nil, err
	}
	state.FormatVersion = max(state.FormatVersion, formatVersion)
	if err := checkInvariants(state); err != nil {
		return nil, fmt.Errorf("decode catalog: %w", err)
	}
	return newFromState(state), nil
}

func newFromState(state *clusterpb.Catalog) *Catalog {
	if state.Partitions == nil {
		state.Partitions = map[string]*clusterpb.PartitionRecord{}
	}
	if state.Stores == nil {
		state.Stores = map[uint64]*clusterpb.StoreRecord{}
	}
	if state.Moves == nil {
		state.Moves = map[uint64]*clusterpb.OutgoingMove{}
	}
	return &Catalog{state: state, registryDigest: HashGroupIDs(maps.Keys(state.Registry.GetDataGroups()))}
}

// Encode returns the whole state. Equal catalogs have equal encodings.
func (c *Catalog) Encode() ([]byte, error) {
	return proto.MarshalOptions{Deterministic: true}.Marshal(c.state)
}

// Apply applies the command at index. An error is a refusal, and the catalog is then unchanged.
func (c *Catalog) Apply(index uint64, command *clusterpb.Command) (Effect, error) {
	if err := c.CheckCommandVersion(command); err != nil {
		return Effect{}, err
	}
	if err := c.checkSender(command); err != nil {
		return Effect{}, err
	}
	if len(c.state.SuspendedPartitions) > 0 && IsMoveCommand(command) {
		if err := c.checkNotSuspended(c.getMovedPartition(command)); err != nil {
			return Effect{}, err
		}
	}
	effect, err := c.dispatchCommand(index, command)
	if err != nil {
		return Effect{}, err
	}
	c.recordOrigin(command)
	if effect.IsStoreCommand {
		effect.RetainChangesUntilUnixMs, effect.HoldChangesUntilUnixMs = c.recordStoreCommand(effect.StoreID, index)
	}
	if effect.SecondStoreID != 0 {
		retainUntilUnixMs, holdUntilUnixMs := c.recordStoreCommand(effect.SecondStoreID, index)
		effect.RetainChangesUntilUnixMs = max(effect.RetainChangesUntilUnixMs, retainUntilUnixMs)
		effect.HoldChangesUntilUnixMs = max(effect.HoldChangesUntilUnixMs, holdUntilUnixMs)
	}
	if effect.RemovedStoreID != 0 {
		c.removedStore = c.state.Stores[effect.RemovedStoreID]
	}
	c.removeStoreRecord(effect.RemovedStoreID)
	return effect, nil
}

// recordStoreCommand makes index the last one of store id, and returns that store's times for the Effect.
func (c *Catalog) recordStoreCommand(id, index uint64) (retainUntilUnixMs, holdUntilUnixMs int64) {
	store := c.state.Stores[id]
	store.LastIndex = index
	record := c.state.Partitions[store.Partition]
	if record.State == Incoming || record.OutgoingMoveId != 0 {
		return math.MaxInt64, 0
	}
	return record.Incoming.GetRetainChangesUntilUnixMs(), record.HoldChangesUntilUnixMs
}

func (c *Catalog) dispatchCommand(index uint64, command *clusterpb.Command) (Effect, error) {
	switch kind := command.GetKind().(type) {
	case *clusterpb.Command_Write:
		return c.admitWrite(kind.Write)
	case *clusterpb.Command_AdvanceFence:
		return Effect{}, c.advanceFence(index, kind.AdvanceFence)
	case *clusterpb.Command_VerifyPartition:
		resolve := c.ResolveRead
		if kind.VerifyPartition.GetEvictsResults() {
			resolve = c.ResolveWrite
		}
		owned, err := resolve(kind.VerifyPartition.GetPartition())
		return Effect{StoreID: owned.StoreID, IsStoreCommand: true}, err
	case *clusterpb.Command_HoldChanges:
		return c.holdChanges(kind.HoldChanges)
	case *clusterpb.Command_SampleDigests:
		return Effect{}, nil
	case *clusterpb.Command_CreatePartition:
		return c.createPartition(kind.CreatePartition)
	case *clusterpb.Command_DropPartition:
		return c.dropPartition(kind.DropPartition)
	case *clusterpb.Command_SplitPartition:
		return c.splitPartition(index, kind.SplitPartition)
	case *clusterpb.Command_SetAtomicPrefix:
		return Effect{}, c.setAtomicPrefix(kind.SetAtomicPrefix)
	case *clusterpb.Command_AdjustDigest:
		return c.adjustDigest(index, kind.AdjustDigest)
	case *clusterpb.Command_MergePartitions:
		return c.mergePartitions(index, kind.MergePartitions)
	case *clusterpb.Command_ReleaseMergeSource:
		return c.releaseMergeSource(kind.ReleaseMergeSource), nil
	case *clusterpb.Command_PutMove:
		return c.putMove(kind.PutMove)
	case *clusterpb.Command_Freeze:
		return c.freeze(index, kind.Freeze)
	case *clusterpb.Command_Unfreeze:
		return Effect{}, c.unfreeze(kind.Unfreeze)
	case *clusterpb.Command_CommitMove:
		return Effect{}, c.commitMove(kind.CommitMove)
	case *clusterpb.Command_AbortMove:
		return Effect{}, c.abortMove(kind.AbortMove)
	case *clusterpb.Command_MarkDelivered:
		return Effect{}, c.markDelivered(kind.MarkDelivered)
	case *clusterpb.Command_ReleaseSource:
		return c.releaseSource(kind.ReleaseSource)
	case *clusterpb.Command_BeginIncoming:
		return c.beginIncoming(index, kind.BeginIncoming)
	case *clusterpb.Command_Ingest:
		return c.ingest(kind.Ingest)
	case *clusterpb.Command_Activate:
		return c.activate(index, kind.Activate)
	case *clusterpb.Command_DiscardIncoming:
		return c.discardIncoming(kind.DiscardIncoming)
	case *clusterpb.Command_RevokeIncoming:
		return Effect{}, c.revokeIncoming(kind.RevokeIncoming)
	case *clusterpb.Command_ApplyDirectoryOwnership:
		return c.applyDirectoryOwnership(kind.ApplyDirectoryOwnership)
	case *clusterpb.Command_QuarantinePartition:
		c.quarantinePartition(kind.QuarantinePartition)
		return Effect{}, nil
	case *clusterpb.Command_DiscardQuarantined:
		return c.discardQuarantined(kind.DiscardQuarantined), nil
	case *clusterpb.Command_UpdateRegistry:
		c.updateRegistry(kind.UpdateRegistry)
		return Effect{}, nil
	case *clusterpb.Command_ForgetNames:
		c.forgetNames(kind.ForgetNames)
		return Effect{}, nil
	case *clusterpb.Command_SetClusterVersion:
		return Effect{}, c.setClusterVersion(kind.SetClusterVersion.GetVersion())
	case *clusterpb.Command_AdoptControlStart:
		return Effect{}, c.adoptControlStart(kind.AdoptControlStart)
	case *clusterpb.Command_ExpectMember:
		return Effect{}, c.expectMember(kind.ExpectMember)
	case *clusterpb.Command_ChangeMember:
		return Effect{}, c.changeMember(kind.ChangeMember)
	default:
		return Effect{}, messagepb.NewInvalid("the command has no known kind")
	}
}

// GetPartition returns the record for name, or nil.
func (c *Catalog) GetPartition(name string) *clusterpb.PartitionRecord {
	return proto.CloneOf(c.state.Partitions[name])
}

// GetStore returns the record of store id, or nil.
func (c *Catalog) GetStore(id uint64) *clusterpb.StoreRecord {
	return proto.CloneOf(c.state.Stores[id])
}

// GetMove returns outgoing move id, or nil.
func (c *Catalog) GetMove(id uint64) *clusterpb.OutgoingMove {
	return proto.CloneOf(c.state.Moves[id])
}

// GetLastIndexes returns the last index of each store, by store ID.
func (c *Catalog) GetLastIndexes() map[uint64]uint64 {
	lastIndexes := make(map[uint64]uint64, len(c.state.Stores))
	for id, store := range c.state.Stores {
		lastIndexes[id] = store.LastIndex
	}
	return lastIndexes
}

// ListUnfinishedMoves returns, in order, the IDs of the outgoing moves that need a mover.
func (c *Catalog) ListUnfinishedMoves() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.state.Moves)), func(id uint64) bool {
		return c.state.Moves[id].Finished
	})
}

// ListPartitions returns, in order, the names of the partitions that are in one of the states.
func (c *Catalog) ListPartitions(states ...clusterpb.PartitionRecord_State) []string {
	var names []string
	for name, record := range c.state.Partitions {
		if slices.Contains(states, record.State) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
