package catalog

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// GetMembers returns the members in order of node ID.
func (c *Catalog) GetMembers() []*clusterpb.Member {
	return proto.CloneOf(&clusterpb.Catalog{Members: c.state.Members}).Members
}

// FindMember returns the member with nodeID, or nil.
func FindMember(members []*clusterpb.Member, nodeID uint64) *clusterpb.Member {
	for _, member := range members {
		if member.NodeId == nodeID {
			return member
		}
	}
	return nil
}

// HasMajority reports whether isCounted holds for a majority of the voters among members.
func HasMajority(members []*clusterpb.Member, isCounted func(*clusterpb.Member) bool) bool {
	voterCount, count := 0, 0
	for _, member := range members {
		if member.Voter {
			voterCount++
			if isCounted(member) {
				count++
			}
		}
	}
	return count > voterCount/2
}

// applyInSequence calls apply, unless a later request of the operator has superseded the one with sequenceNumber.
func (c *Catalog) applyInSequence(sequenceNumber uint64, apply func() error) error {
	if sequenceNumber != 0 && sequenceNumber < c.state.MembershipSequenceNumber {
		return messagepb.NewSupersededRefusal(sequenceNumber)
	}
	if err := apply(); err != nil {
		return err
	}
	c.state.MembershipSequenceNumber = max(c.state.MembershipSequenceNumber, sequenceNumber)
	return nil
}

func (c *Catalog) expectMember(command *clusterpb.ExpectMember) error {
	return c.applyInSequence(command.GetSequenceNumber(), func() error { return c.addMember(command) })
}

func (c *Catalog) changeMember(command *clusterpb.ChangeMember) error {
	return c.applyInSequence(command.GetSequenceNumber(), func() error { return c.editMember(command) })
}

func (c *Catalog) addMember(command *clusterpb.ExpectMember) error {
	node, replacedID := command.GetNode(), command.GetReplacesNodeId()
	if node.GetId() == 0 || node.GetAddress() == "" {
		return messagepb.NewInvalid("a new node needs an ID above 0 and an address")
	}
	for _, member := range c.state.Members {
		switch {
		case member.NodeId == node.Id && member.Address == node.Address:
			return c.checkSameReplacement(member, replacedID)
		case member.NodeId == node.Id || member.Address == node.Address:
			return messagepb.NewInvalid("node %d at %s is already a member", member.NodeId, member.Address)
		case replacedID != 0 && member.ReplacesNodeId == replacedID:
			return messagepb.NewInvalid("node %d is already replacing node %d", member.NodeId, replacedID)
		}
	}
	if replacedID != 0 && FindMember(c.state.Members, replacedID) == nil {
		return messagepb.NewInvalid("node %d is not a member", replacedID)
	}
	c.state.Members = append(c.state.Members, &clusterpb.Member{NodeId: node.Id, Address: node.Address, ReplacesNodeId: replacedID})
	slices.SortFunc(c.state.Members, func(a, b *clusterpb.Member) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return nil
}

// checkSameReplacement refuses a second announcement of member that names another node to remove than the first.
func (c *Catalog) checkSameReplacement(member *clusterpb.Member, replacedID uint64) error {
	if FindMember(c.state.Members, replacedID) == nil {
		replacedID = 0 // The removal of that node has also cleared member.ReplacesNodeId.
	}
	if member.ReplacesNodeId == replacedID {
		return nil
	}
	return messagepb.NewInvalid("node %d was announced by a different command; run 'bulkmover node remove %[1]d' first", member.NodeId)
}

func (c *Catalog) editMember(command *clusterpb.ChangeMember) error {
	member := FindMember(c.state.Members, command.GetNodeId())
	if member == nil {
		return messagepb.NewRefusal(messagepb.Refusal_REASON_NOT_FOUND, nil, "node %d is not a member", command.GetNodeId())
	}
	if command.Action == clusterpb.ChangeMember_ACTION_ADD_LEARNER && member.ReplicaId == 0 {
		member.ReplicaId = command.ReplicaId
		return nil
	}
	hasOtherVoter := slices.ContainsFunc(c.state.Members, func(other *clusterpb.Member) bool { return other.Voter && other != member })
	switch action := command.Action; {
	case member.ReplicaId != command.ReplicaId:
		return messagepb.NewUnavailable("node %d has replica ID %x, not %x", member.NodeId, member.ReplicaId, command.ReplicaId)
	case action == clusterpb.ChangeMember_ACTION_PROMOTE && member.ReplicaId != 0:
		member.Voter = true
	case action == clusterpb.ChangeMember_ACTION_RETIRE_REPLICA && hasOtherVoter:
		member.ReplicaId, member.Voter = 0, false
	case action == clusterpb.ChangeMember_ACTION_REMOVE_MEMBER && hasOtherVoter:
		c.state.Members = slices.DeleteFunc(c.state.Members, func(other *clusterpb.Member) bool { return other == member })
		for _, other := range c.state.Members {
			if other.ReplacesNodeId == member.NodeId {
				other.ReplacesNodeId = 0
			}
		}
	default:
		return messagepb.NewInvalid("%s does not apply to node %d, or would leave the group no voter", action, member.NodeId)
	}
	return nil
}
