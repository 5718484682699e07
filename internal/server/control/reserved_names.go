package control

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/server/control/nodelist"
)

// A group that is removed before it has confirmed a creation or a drop can return and serve that partition. The name
// therefore stays reserved until the group, or its rebuild, has applied a drop.

// reserveUnconfirmedNames moves the entries of the group of removed, which is in changes, to its reserved names.
// It requires mutex.
func (s *session) reserveUnconfirmedNames(changes *changeSet, removed *clusterpb.GroupRecord) {
	for name := range s.entryIndex.ListEntries(removed.Id) {
		changes.Entries[name], removed.ReservedNames = nil, append(removed.ReservedNames, name)
		s.releaseSources(changes, name)
	}
}

// applyReservedNames takes the record of a removed group. It requires mutex.
func (s *session) applyReservedNames(removed *clusterpb.GroupRecord) {
	if delete(s.reservedNames, removed.Id); len(removed.ReservedNames) > 0 {
		s.reservedNames[removed.Id] = removed.ReservedNames
		s.workers.Go(func() { s.dropReservedNames(removed) })
	}
}

// checkNameNotReserved requires mutex.
func (s *session) checkNameNotReserved(name string) error {
	for groupID, names := range s.reservedNames {
		if slices.ContainsFunc(names, func(reserved string) bool { return messagepb.GetPartitionName(reserved) == name }) {
			return bulkmoverpb.NewInvalid("the removed group %d could still serve a partition %q; use another name, "+
				"or start that group's nodes, with empty data directories if their disks are lost", groupID, name)
		}
	}
	return nil
}

// dropReservedNames returns once the names are free, or the session has ended.
func (s *session) dropReservedNames(removed *clusterpb.GroupRecord) {
	target := &group{
		id: removed.Id, leader: clustergrpc.NewPeerClient(s.Pool.NewGroupCaller(nodelist.ListCallAddresses(removed))), recorder: s.recorder,
	}
	for _, name := range removed.ReservedNames {
		// This ID supersedes each operation that the records have sent to the group, and no other.
		drop := &clusterpb.Command_DropPartition{DropPartition: &clusterpb.DropPartition{Partition: name, Id: removed.GetLastId() + 1}}
		command := &clusterpb.Command{Kind: drop}
		if s.rebuild != nil {
			command.ControlStartId = s.readControlStart().GetID() // A group that has adopted a rebuild requires it.
		}
		for s.findOldRecords() != "" || target.proposeCommand(s.ctx, command) != nil {
			if notify.Sleep(s.ctx, groupPollInterval) != nil {
				return
			}
		}
	}
	// A failed write ends the session, and the next one repeats the drops.
	_ = s.runTransaction(func(changes *changeSet) error {
		changes.EditGroup(removed).ReservedNames = nil
		return nil
	})
}
