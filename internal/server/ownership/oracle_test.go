package ownership

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// oracle is what the checks know beyond the state of the cluster. No restore changes it.
type oracle struct {
	// names has the name of each lineage, and latestWrites its latest acknowledged writes.
	names        map[int]string
	latestWrites map[int]keyWrites
	// lostAt has, by lineage, the latest step at which a fault has replaced a disk with a copy of it.
	lostAt map[int]int
	// givenUpAt has, by name, the step of the latest drop or creation. Each gives up all earlier lineages.
	givenUpAt map[string]int
	// hasUnnoticedFault means that a key can have two owners until the next comparison.
	hasUnnoticedFault bool
	// hasReusedID means that restored records can give an ID another meaning than a group does. It is such a fault,
	// and only cluster version 4 has it.
	hasReusedID bool
	// hasRejectedReplay means that a group can have to quarantine a part of a range that it should keep.
	hasRejectedReplay bool
	violation         string
}

func newOracle() oracle {
	return oracle{names: map[int]string{}, latestWrites: map[int]keyWrites{}, lostAt: map[int]int{}, givenUpAt: map[string]int{}}
}

func (s *simulation) reportViolation(format string, arguments ...any) {
	if s.violation == "" {
		s.violation = fmt.Sprintf("step %d: %s", s.step, fmt.Sprintf(format, arguments...))
		s.logStep("VIOLATION: %s", s.violation)
	}
}

// noteUnnoticedFaults takes an applied message. Cluster version 4 cannot tell the starts of the control group apart.
func (s *simulation) noteUnnoticedFaults(sent message) {
	if s.clusterVersion > clusterpb.ClusterVersion4 {
		return
	}
	if command := sent.command; command.GetCreatePartition() != nil || command.GetDropPartition() != nil || command.GetPutMove() != nil {
		// The request has outlived a restore of the control group, whose disks can lack the operation's ID.
		s.hasReusedID = s.hasReusedID || sent.sentStep < int(s.control.startID)
		s.hasUnnoticedFault = s.hasUnnoticedFault || s.hasReusedID
	}
}

func (s *simulation) listServingGroups(name string) (ids []uint64) {
	for _, g := range s.groups[1:] {
		for range g.listServingRanges(name) {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// checkLineages requires that the served ranges of a partition are from one creation.
func (s *simulation) checkLineages() {
	lineage := -1
	for _, g := range s.groups[1:] {
		for _, name := range splittableRanges {
			storeID := g.getServedStore(name)
			if storeID == 0 {
				continue
			}
			if lineage >= 0 && lineage != g.stores[storeID].lineage && !s.hasUnnoticedFault {
				s.reportViolation("mixed partition: the served ranges of %q are from different creations", messagepb.GetPartitionName(name))
			}
			lineage = g.stores[storeID].lineage
		}
	}
}

// checkOwners requires at most one serving owner of each key.
func (s *simulation) checkOwners() {
	defer s.checkLineages()
	for _, name := range s.keyNames {
		if ids := s.listServingGroups(name); len(ids) > 1 && s.hasUnnoticedFault {
			s.events[eventTwoOwners]++
		} else if len(ids) > 1 {
			s.reportViolation("two owners: groups %v serve partition %q", ids, name)
		}
	}
}

// writeRecord writes to name at g, and requires that the store has every earlier write that no fault can have destroyed.
func (s *simulation) writeRecord(g *simulatedGroup, name string) {
	rangeNames, keyIndex := g.listServingRanges(name), splitKeyIndexes[name]
	if len(rangeNames) == 0 {
		return
	}
	g.index++
	effect, err := g.catalog.Apply(g.index, &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: &clusterpb.Write{Partition: rangeNames[0]}}})
	if err != nil {
		return
	}
	content := g.stores[effect.StoreID]
	latestWrites := s.latestWrites[content.lineage]
	if latest := latestWrites[keyIndex]; content.lastWrites[keyIndex] < latest && s.lostAt[content.lineage] < latest && !s.hasUnnoticedFault {
		s.reportViolation("lost write: group %d serves partition %q without write %d", g.id, name, latest)
	}
	content.lastWrites[keyIndex], latestWrites[keyIndex] = s.step, s.step
	g.stores[effect.StoreID], s.latestWrites[content.lineage] = content, latestWrites
	s.logStep("group %d writes to %q", g.id, name)
}

// checkDeletion takes a store that sent has deleted, and whether the group owned it.
func (s *simulation) checkDeletion(removed storeContent, sent message, wasOwned, wasQuarantined bool) {
	name, isRecovery := s.names[removed.lineage], sent.command.GetApplyDirectoryOwnership() != nil
	switch {
	case wasQuarantined && sent.command.GetDropPartition() == nil:
		s.reportViolation("deleted copy: {%v} has deleted the quarantined copy of partition %q from group %d", sent.command, name, sent.groupID)
	case isRecovery && wasOwned && removed.lastWrites != keyWrites{}:
		s.reportViolation("deleted copy: a forced recovery has deleted partition %q from group %d", name, sent.groupID)
	case s.givenUpAt[name] > removed.lineage:
		s.lostAt[removed.lineage] = s.step // A restore of every disk can bring an earlier version back.
	case !removed.isComplete, s.hasReusedID && sent.command.GetDropPartition() != nil:
	case s.lostAt[removed.lineage] >= sent.evidenceStep: // The other copy was destroyed after the decision.
	case sent.senderID != 0 && sent.command.GetReleaseSource() != nil: // The partition has been read back, or has moved on.
	case sent.senderID != 0 && s.hasUnnoticedFault: // The source that aborts can serve an earlier partition of this name.
	case slices.ContainsFunc(splitKeys[:], func(key string) bool {
		return removed.bounds.ContainsKey([]byte(key)) && !s.hasCompleteCopy(removed.lineage, key)
	}):
		s.reportViolation("deleted copy: group %d has deleted the only copy of partition %q", sent.groupID, name)
	}
}

func (s *simulation) hasCompleteCopy(lineage int, key string) bool {
	for _, g := range s.groups[1:] {
		for _, content := range g.stores {
			if content.lineage == lineage && content.isComplete && content.bounds.ContainsKey([]byte(key)) {
				return true
			}
		}
	}
	return false
}

// findUnconvergedState returns "" if the healed cluster has no work left. Old records change nothing, so only the groups
// must converge then.
func (s *simulation) findUnconvergedState() string {
	c := &s.control
	if len(s.lateMessages) > 0 {
		return "a message is in flight"
	}
	if s.rebuildsControl && (c.isReplaced || !c.AreConfirmed()) {
		return "the records are not confirmed"
	}
	for _, g := range s.groups[1:] {
		if known := c.groups[g.id]; g.isRecovering() || known.IsRecovering || !known.IsAnswering || len(g.catalog.GetInventory().SuspendedPartitions) > 0 {
			return fmt.Sprintf("group %d has not completed its recovery", g.id)
		}
	}
	for _, name := range s.keyNames {
		partition := messagepb.GetPartitionName(name)
		ids, entry := s.listServingGroups(name), c.FindRange(partition, getSplitKey(name))
		switch {
		case len(ids) > 1:
			return fmt.Sprintf("groups %v serve partition %q", ids, name)
		case c.IsOld, s.hasReusedID:
		case c.OpenMoveIDs[name] != 0 || c.Entries[name].GetMergeId() != 0 || c.Entries[name].GetState() != clusterpb.DirectoryEntry_STATE_ACTIVE:
			return fmt.Sprintf("an operation on partition %q has not ended", name)
		case s.hasUnnoticedFault:
		case len(ids) == 1 && ids[0] != entry.GetGroup():
			return fmt.Sprintf("group %d serves partition %q, whose entry is {%v}", ids[0], name, entry)
		case len(ids) == 1 && s.groups[ids[0]].listServingRanges(name)[0] != entry.Name:
			return fmt.Sprintf("group %d serves key %q in another range than {%v}", ids[0], name, entry)
		case len(ids) == 1 && s.hasMerges && !proto.Equal(s.groups[ids[0]].servedBounds[entry.Name], entry.Bounds):
			return fmt.Sprintf("group %d serves %s as the range {%v}", ids[0], s.groups[ids[0]].servedBounds[entry.Name].Format(), entry)
		case len(ids) == 1 && s.groups[ids[0]].catalog.GetPartition(entry.Name).State != catalog.Serving:
			return fmt.Sprintf("partition %q is frozen", name)
		case s.rebuildsControl && s.latestWrites[s.givenUpAt[partition]] == keyWrites{} && (s.hasLostCopy(partition) || s.events[eventMissingRange] > 0):
			// A rebuild has forgotten an unfinished drop or creation, so the entry is that of an earlier lineage.
		case len(ids) == 0 && entry != nil && s.lostAt[s.givenUpAt[partition]] == 0 && s.events[eventControlRestore] == 0:
			return fmt.Sprintf("no group serves partition %q, of which no fault has destroyed a copy", name)
		}
	}
	return ""
}
