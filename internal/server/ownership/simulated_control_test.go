package ownership

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

// controlDisks is what a backup of the control group holds.
type controlDisks struct {
	Records
	groups  [groupCount + 1]Group
	origins Origins
	// rebuildID and incarnation are 0 for the first control group.
	rebuildID, incarnation uint64
	// isAbandoned means that an earlier backup has been restored since this one was made.
	isAbandoned bool
}

func (d controlDisks) clone() controlDisks {
	d.Entries, d.Moves, d.OpenMoveIDs = maps.Clone(d.Entries), maps.Clone(d.Moves), maps.Clone(d.OpenMoveIDs)
	d.Ranges = RangeIndex{}
	for _, entry := range d.Entries {
		d.Ranges.ReplaceEntry(nil, entry)
	}
	return d
}

// simulatedControl does the bookkeeping of package control around the real reconciler.
type simulatedControl struct {
	controlDisks
	backups        []controlDisks
	startID        uint64
	clusterVersion uint32
	// The fields below are the leader's memory. The rounds are by move ID and by group ID.
	moveRounds, pollRounds map[uint64]*simulatedRound
	comparison             *simulatedRound
	claims                 ClaimIndex
	isSourceRebuilt        map[uint64]bool
	mergeOutcomes          map[uint64]mergeOutcome
	isReplaced             bool
}

// simulatedRound is a Round whose requests are performed one in each step.
type simulatedRound struct {
	*Round
	startStep int
	requests  Actions
	survey    Survey
}

func (c *simulatedControl) GetUnprovenStartID() uint64 { return c.startID }
func (c *simulatedControl) ListGroupIDs() []uint64     { return groupIDs }
func (c *simulatedControl) GetGroup(id uint64) Group   { return c.groups[id] }

func (c *simulatedControl) getStart() ControlStart {
	return ControlStart{
		Incarnation: 1 + c.incarnation, UnprovenStartID: c.startID, RebuildID: c.rebuildID, ClusterVersion: c.clusterVersion, Origins: c.origins,
	}
}

// sendCommand is sendMessage for the control group.
func (s *simulation) sendCommand(sent message) error {
	if err := s.control.getStart().AuthorizeCommand(s.control.groups[sent.groupID].Record, sent.command); err != nil {
		return err
	}
	return s.sendMessage(sent)
}

func (c *simulatedControl) changeLeader() {
	c.moveRounds, c.pollRounds, c.isSourceRebuilt = map[uint64]*simulatedRound{}, map[uint64]*simulatedRound{}, map[uint64]bool{}
	c.mergeOutcomes = map[uint64]mergeOutcome{}
	c.comparison, c.claims, c.Groups, c.Start, c.isReplaced = nil, ClaimIndex{}, c, c.getStart(), false
	for _, id := range groupIDs {
		c.groups[id].IsAnswering, c.groups[id].HasOutage = false, false
	}
}

func (c *simulatedControl) storeChanges(actions Actions) {
	for _, entry := range actions.Entries {
		c.setEntry(entry.Name, entry)
	}
	for _, record := range actions.Moves {
		id, name := record.Move.Id, record.Move.Partition
		if c.Moves[id] = record; !HasEnded(record) {
			c.OpenMoveIDs[name] = id
		} else if c.OpenMoveIDs[name] == id {
			delete(c.OpenMoveIDs, name)
		}
	}
	for _, record := range actions.Groups {
		c.groups[record.Id].Record, c.IsOld = record, c.IsOld || record.UnknownOperationId != 0
	}
}

// setEntry deletes name if entry is nil.
func (c *simulatedControl) setEntry(name string, entry *clusterpb.DirectoryEntry) {
	c.Ranges.ReplaceEntry(c.Entries[name], entry)
	if c.Entries[name] = entry; entry == nil {
		delete(c.Entries, name)
	}
}

func (c *simulatedControl) editGroup(id uint64, edit func(*clusterpb.GroupRecord)) {
	edited := proto.CloneOf(c.groups[id].Record)
	edit(edited)
	c.storeChanges(Actions{Groups: []*clusterpb.GroupRecord{edited}})
}

// allocateID returns the ID of a new operation on the groups with ids.
func (c *simulatedControl) allocateID(ids ...uint64) uint64 {
	c.LastID++
	if extended := c.getStart().ExtendOrigins(c.LastID); extended != nil {
		c.origins = extended
	}
	for _, id := range ids {
		c.editGroup(id, func(record *clusterpb.GroupRecord) { record.LastId = new(c.LastID) })
	}
	return c.LastID
}

func (c *simulatedControl) listTrackedMoves() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.Moves)), func(id uint64) bool { return HasEnded(c.Moves[id]) && !NeedsTracker(c.Moves[id]) })
}

// stepRound performs one request of round, and returns false once the round has ended.
func (s *simulation) stepRound(round *simulatedRound) bool {
	if round.requests.IsEmpty() {
		actions, findings := s.reconcile(&s.control.Records, round.Round)
		if findings.IsSourceRebuilt != nil {
			s.control.isSourceRebuilt[round.move.Move.Id] = *findings.IsSourceRebuilt
		}
		s.countActions(actions)
		if actions.Rebuilt != nil {
			s.storeRebuiltRecords(actions.Rebuilt)
			return false
		}
		if actions.HasChanges() {
			s.logStep("the control group stores %v %v %v", actions.Entries, actions.Moves, actions.Groups)
			if len(actions.Entries) == 2 && s.events[eventMerge] > 0 {
				s.events[eventLostMerge]++
			}
			s.control.storeChanges(actions)
			round.RecordChanges(actions)
			return true
		}
		if round.requests, round.survey = actions, (Survey{}); actions.IsEmpty() {
			return false
		}
	}
	switch requests := &round.requests; {
	case requests.Read != nil:
		round.RecordReport(*requests.Read, s.fetchReport(*requests.Read, round.move.Move))
		requests.Read = nil
	case len(requests.Proposals) > 0:
		proposal := requests.Proposals[0]
		round.RecordOutcome(proposal, s.sendCommand(message{
			groupID: proposal.GroupID, command: proposal.Command, expectedHistory: proposal.ExpectedHistory, evidenceStep: round.startStep,
		}))
		requests.Proposals = requests.Proposals[1:]
	default:
		if g := s.groups[requests.SurveyedGroupIDs[0]]; g.hasLeader() && !s.isLost() {
			round.survey[g.id] = s.fetchInventory(g)
		}
		if requests.SurveyedGroupIDs = requests.SurveyedGroupIDs[1:]; len(requests.SurveyedGroupIDs) == 0 {
			round.RecordSurvey(round.survey)
		}
	}
	return true
}

func (s *simulation) fetchReport(read Read, move *messagepb.Move) *Report {
	kind, g := read.Kind, s.groups[move.DestinationGroup]
	switch kind {
	case ReadOutgoingMove, ReadSource:
		g = s.groups[move.SourceGroup]
	case ReadOwner:
		entries := s.control.ListOverlappingRanges(messagepb.GetPartitionName(move.Partition), move.Bounds)
		if len(entries) == 0 || slices.ContainsFunc(entries, s.isUnserved) {
			return nil
		}
		return &Report{}
	}
	if !g.hasLeader() || s.isLost() || g.isRecovering() && (kind == ReadSource || kind == ReadDestination) {
		return nil
	}
	if kind != ReadOutgoingMove {
		record := g.catalog.GetPartition(cmp.Or(read.Name, move.Partition))
		return &Report{
			OriginMoveID: g.catalog.GetStore(record.GetStoreId()).GetOriginMove().GetId(),
			Partition:    record, LastIndex: g.catalog.GetStore(record.GetStoreId()).GetLastIndex(),
			CopiedIndex: new(g.stores[record.GetStoreId()].copiedIndex),
		}
	}
	report := &Report{Outgoing: g.catalog.GetMove(move.Id), Progress: &messagepb.MoveProgress{State: stateRunning}}
	switch outgoing := report.Outgoing; {
	case outgoing == nil:
	case outgoing.Spec.Partition != move.Partition || outgoing.Spec.Destination.Id != move.DestinationGroup:
		return nil // Restored records have used the ID again.
	case !s.isHealed && s.drawEvent(eventStaleRead, 0.03):
		report.Outgoing = nil // A new leader has yet to apply its log.
	case outgoing.Decision == catalog.Aborted:
		report.Progress.State = stateAborted
	case outgoing.Delivered:
		report.Progress.State = stateCompleted
	}
	return report
}

// stepTracker admits the move with id, or advances its round.
func (s *simulation) stepTracker(id uint64) {
	c := &s.control
	switch record := c.Moves[id]; {
	case IsQueued(record) && c.AreConfirmed():
		c.storeChanges(editMove(record, func(edited *clusterpb.MoveRecord) {
			edited.Move.Progress.State = stateRunning
			edited.SourceHistory, edited.DestinationHistory =
				c.groups[record.Move.SourceGroup].History.Encode(), c.groups[record.Move.DestinationGroup].History.Encode()
		}))
	case NeedsTracker(record):
		if c.moveRounds[id] == nil {
			c.moveRounds[id] = &simulatedRound{Round: NewMoveRound(&c.Records, record), startStep: s.step}
		}
		if !s.stepRound(c.moveRounds[id]) {
			delete(c.moveRounds, id)
		}
	}
}

// stepPoll polls g, or advances the round of its forced recovery.
func (s *simulation) stepPoll(g *simulatedGroup) {
	c := &s.control
	if s.hasMerges && g.hasLeader() {
		s.releaseMergeSources(g)
	}
	if round := c.pollRounds[g.id]; round != nil {
		if !s.stepRound(round) {
			delete(c.pollRounds, g.id)
		}
		return
	}
	known := &c.groups[g.id]
	if !g.hasLeader() || s.isLost() {
		known.IsAnswering, known.HasOutage = false, !known.IsAnswering
		c.claims.SetClaims(g.id, nil)
		return
	}
	status := g.getStatus()
	if c.getStart().IsReplaced(status.Inventory) {
		known.IsAnswering, known.HasOutage, c.isReplaced = false, true, true
		s.events[eventReplacedControl]++
		return
	}
	if status.AcceptedRestoreCount > known.History.RestoreCount {
		known.History, known.IsRecovering = History{g.incarnation, status.AcceptedRestoreCount}, true
	}
	inventory := NewInventory(status, true)
	adoption := c.getStart().NewAdoption(status)
	if s.compareInventory(status, adoption == nil); adoption != nil && s.sendMessage(message{groupID: g.id, command: adoption}) == nil {
		return
	}
	c.claims.SetClaims(g.id, inventory.Claims)
	if inventory.History.Incarnation != known.History.Incarnation || inventory.History.RestoreCount >= known.History.RestoreCount {
		known.History, known.IsRecovering = inventory.History, false
	}
	known.IsAnswering, known.HasOutage, known.PolledHistory = !known.IsRecovering, false, inventory.History
	if known.AwaitsDirectory(inventory) {
		c.pollRounds[g.id] = &simulatedRound{Round: NewGroupRound(&c.Records, []uint64{g.id}), startStep: s.step}
	}
	for _, garbage := range c.ListGarbage(g.id, status.Inventory) {
		if !slices.ContainsFunc(garbage.Successors, s.isUnserved) {
			_ = s.sendCommand(message{groupID: g.id, command: garbage.Command, evidenceStep: s.step})
		}
	}
}

func (s *simulation) isUnserved(entry *clusterpb.DirectoryEntry) bool {
	return s.groups[entry.Group].getServedStore(entry.Name) == 0
}

func (s *simulation) compareInventory(status *messagepb.GroupStatus, isFinal bool) {
	c, record := &s.control, s.control.groups[status.Id].Record
	foreignID := cmp.Or(c.origins.FindForeignOperation(status.Inventory.LatestOrigin), c.FindRevivedClaim(status), c.FindOperationOfReplacedControl(status))
	if record.UnknownOperationId != 0 || HasReported(record, c.startID) && !record.IsDeclaredLost &&
		status.Inventory.HighestOperationId <= record.GetLastId() && foreignID == 0 {
		return
	}
	c.editGroup(status.Id, func(edited *clusterpb.GroupRecord) {
		if edited.UnknownOperationId = cmp.Or(c.FindUnknownOperation(record, status.Inventory), foreignID); edited.UnknownOperationId != 0 {
			s.events[eventOldRecords]++
			return
		}
		if !isFinal {
			return
		}
		if record.IsDeclaredLost && !c.IsOld && c.rebuildID != 0 {
			edited.LastId = new(c.LastID)
		}
		edited.ReportedStartId, edited.IsDeclaredLost = c.startID, false
		for _, id := range ListStartedMoves(status.Inventory) {
			if IsQueued(c.Moves[id]) {
				c.storeChanges(editMove(c.Moves[id], func(started *clusterpb.MoveRecord) { started.Move.Progress.State = stateRunning }))
			}
		}
	})
	s.logStep("the control group has the report {%v}", c.groups[status.Id].Record)
}

func (s *simulation) awaitsDirectory(g *simulatedGroup) bool {
	return g.hasLeader() && s.control.groups[g.id].AwaitsDirectory(NewInventory(g.getStatus(), true))
}

// stepComparison advances the round of the groups whose claims conflict.
func (s *simulation) stepComparison() {
	c := &s.control
	if c.comparison == nil {
		ids := c.claims.ListGroupsToCompare(&c.Records)
		// The control group tests the latest poll. The healing passes have a fixed order, in which a poll's round can always have ended here.
		if c.IsOld && (len(c.pollRounds) > 0 || s.isHealed && slices.ContainsFunc(s.groups[1:], s.awaitsDirectory)) || c.IsRebuilding {
			ids = groupIDs
		}
		if len(ids) == 0 {
			return
		}
		c.comparison = &simulatedRound{Round: NewGroupRound(&c.Records, ids), startStep: s.step}
	}
	if !s.stepRound(c.comparison) {
		c.comparison = nil
	}
}

// stepIntent proposes the unfinished creation or drop of name, if any.
func (s *simulation) stepIntent(name string) {
	c, entry := &s.control, s.control.Entries[name]
	if entry.GetMergeId() != 0 && (entry.State == clusterpb.DirectoryEntry_STATE_ACTIVE || s.random.IntN(2) == 0) {
		s.stepMerge(entry)
		return
	}
	if entry.GetState() == clusterpb.DirectoryEntry_STATE_ACTIVE || !c.AreConfirmed() {
		return
	}
	propose := func(command *clusterpb.Command) error {
		content := storeContent{lineage: s.lineages[entry], isComplete: true}
		return s.sendCommand(message{
			groupID: entry.Group, command: command, expectedHistory: c.groups[entry.Group].History.Encode(), content: content, evidenceStep: s.step,
		})
	}
	if entry.State == clusterpb.DirectoryEntry_STATE_CREATING {
		creation := &clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{
			CreatePartition: &clusterpb.CreatePartition{Partition: name, Id: entry.OperationId},
		}}
		if IsUnfinishedSplit(entry) {
			parent := c.FindRange("p", entry.Bounds.StartKey)
			if err := propose(NewAtomicPrefixCommand(parent.Name, entry.OperationId, splitPrefix)); err != nil && !isRejected(err) {
				return
			}
			creation = NewSplitCommand(parent.Name, entry)
		}
		err := propose(creation)
		if isRejected(err) {
			if err = propose(NewDiscardCommand(name, entry.OperationId)); err == nil {
				err = propose(creation)
			}
		}
		if err == nil {
			if IsUnfinishedSplit(entry) {
				c.storeChanges(Actions{Entries: []*clusterpb.DirectoryEntry{c.NarrowParent(entry)}})
				s.events[eventSplit]++
			}
			created := proto.CloneOf(entry)
			created.State = clusterpb.DirectoryEntry_STATE_ACTIVE
			c.setEntry(name, created)
		}
		if !isRejected(err) {
			return
		}
	} else if propose(&clusterpb.Command{Kind: &clusterpb.Command_DropPartition{
		DropPartition: &clusterpb.DropPartition{Partition: name, Id: entry.OperationId},
	}}) != nil {
		return
	}
	c.setEntry(name, nil)
	for _, id := range c.listTrackedMoves() {
		if record := c.Moves[id]; record.Move.Partition == name && record.Move.Options.KeepSourceMs > 0 {
			c.storeChanges(editMove(record, func(edited *clusterpb.MoveRecord) {
				edited.Move.Options.KeepSourceMs, edited.Revision = 0, record.Revision+1
			}))
		}
	}
}

// requestOperation makes the request of an operator that is possible for name, if any.
func (s *simulation) requestOperation(name string) {
	c, entry, groupID := &s.control, s.control.Entries[name], s.drawGroup().id
	partition := messagepb.GetPartitionName(name)
	switch {
	case c.OpenMoveIDs[name] != 0:
		if s.random.Float64() < 0.15 {
			s.cancelMove(c.OpenMoveIDs[name])
		}
	case !c.AreConfirmed(), c.isReplaced:
	case len(c.ListEntries(partition)) == 0:
		s.requestCreation(partition, groupID)
	case entry == nil:
		s.requestSplit(name)
	case entry.State != clusterpb.DirectoryEntry_STATE_ACTIVE || s.isMoving(entry):
	case s.hasMerges && name != partition && s.random.Float64() < 0.8:
		if groupID = s.requestMerge(entry); groupID != 0 {
			s.requestMove(entry, groupID)
		}
	case s.hasMerges && s.random.Float64() < 0.8: // A partition must outlast several splits and merges.
	case s.drawEvent(eventDrop, 0.15):
		s.requestDrop(partition)
	case groupID != entry.Group && !s.isBusy(entry):
		s.requestMove(entry, groupID)
	}
}

func (s *simulation) requestMove(entry *clusterpb.DirectoryEntry, groupID uint64) {
	c := &s.control
	move := &messagepb.Move{
		Id: c.allocateID(entry.Group, groupID), Partition: entry.Name, Bounds: entry.Bounds, SourceGroup: entry.Group, DestinationGroup: groupID,
		Options: &messagepb.MoveOptions{KeepSourceMs: s.random.Uint64N(2)}, Progress: &messagepb.MoveProgress{State: stateQueued},
	}
	if previous := c.Moves[entry.CompletedMoveId]; IsSourceRetained(previous) && previous.Move.SourceGroup == groupID &&
		proto.Equal(previous.Move.Bounds, entry.Bounds) {
		move.ReversesMoveId = previous.Move.Id
	}
	c.storeChanges(Actions{Moves: []*clusterpb.MoveRecord{{Move: move, Revision: 1}}})
	s.logStep("the operator starts {%v}", move)
}

// isBusy reports whether the range of entry has an open move, a pending abort or an unfinished split or merge.
func (s *simulation) isBusy(entry *clusterpb.DirectoryEntry) bool {
	return s.isMoving(entry) || s.control.FindUnfinishedSplit(entry) != nil || s.control.FindUnfinishedMerge(entry) != nil
}

func (s *simulation) isMoving(entry *clusterpb.DirectoryEntry) bool {
	c := &s.control
	return c.OpenMoveIDs[entry.Name] != 0 || slices.ContainsFunc(c.listTrackedMoves(), func(id uint64) bool {
		return c.Moves[id].IsAbortPending && c.Moves[id].Move.Partition == entry.Name && id > entry.OperationId && !c.isSourceRebuilt[id]
	})
}

func (s *simulation) requestDrop(partition string) {
	c := &s.control
	if slices.ContainsFunc(c.ListEntries(partition), s.isMoving) {
		return
	}
	for _, entry := range c.ListEntries(partition) {
		dropped := proto.CloneOf(entry)
		dropped.State, dropped.OperationId = clusterpb.DirectoryEntry_STATE_DROPPING, c.allocateID(entry.Group)
		c.setEntry(entry.Name, dropped)
		s.logStep("the operator drops {%v}", dropped)
	}
	s.givenUpAt[partition] = s.step
}

func (s *simulation) requestCreation(name string, groupID uint64) {
	c := &s.control
	created := &clusterpb.DirectoryEntry{
		Name: name, Group: groupID, Epoch: 1, State: clusterpb.DirectoryEntry_STATE_CREATING, OperationId: c.allocateID(groupID),
	}
	c.Entries[name], s.lineages[created], s.givenUpAt[name] = created, s.step, s.step
	s.names[s.step] = name
	s.logStep("the operator creates {%v}", created)
}

func (s *simulation) cancelMove(id uint64) {
	if record := s.control.Moves[id]; IsRunning(record) && record.AbortReason == "" {
		s.control.storeChanges(editMove(record, func(edited *clusterpb.MoveRecord) { edited.AbortReason = "cancelled" }))
		s.logStep("the operator cancels move %d", id)
	}
}
