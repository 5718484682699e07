package moves

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/hashicorp/raft"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/catalog"

	"example.com/embedded/kv"
)

const (
	// commandEntryTag is the first byte of a log entry that holds one of the library's commands.
	commandEntryTag = 2
	// version6EntryTag replaces it from cluster version 6 on. An earlier release exits at such an entry, instead of skipping it.
	version6EntryTag = 3
	// peerPortOffset selects the port of the library's calls and files.
	peerPortOffset = 2
)

func listCatalogMembers(members []kv.Member) (listed []*clusterpb.Member) {
	for _, node := range members {
		address := node.GetAddress(peerPortOffset)
		listed = append(listed, &clusterpb.Member{NodeId: node.ID, ReplicaId: node.ID, Address: address, Voter: true})
	}
	return listed
}

func encodeCommand(command *clusterpb.Command) ([]byte, error) {
	header := []byte{commandEntryTag}
	if catalog.GetIntroducingVersion(command) >= clusterpb.ClusterVersion6 {
		header[0] = version6EntryTag
	}
	return proto.MarshalOptions{}.MarshalAppend(header, command)
}

// decodeCommand returns the library's form of a log entry. Writes keep the plain store's encoding in the log.
func decodeCommand(entry []byte) (*clusterpb.Command, error) {
	if len(entry) > 0 && (entry[0] == commandEntryTag || entry[0] == version6EntryTag) {
		command := &clusterpb.Command{}
		return command, proto.Unmarshal(entry[1:], command)
	}
	decoded, err := kv.DecodeWrite(entry)
	write := &clusterpb.Write{Partition: decoded.Partition}
	for _, record := range decoded.Records {
		mutation := &messagepb.Mutation{Key: record.Key, Value: record.Value, Delete: record.IsDeleted}
		write.Mutations = append(write.Mutations, mutation)
	}
	return &clusterpb.Command{Kind: &clusterpb.Command_Write{Write: write}}, err
}

// group implements move.Group on hashicorp/raft.
type group struct{ *host }

func (g group) GetGroupAddress() *clusterpb.GroupAddress {
	return clusterpb.NewGroupAddress(g.groupID, listCatalogMembers(g.node.Config.Members))
}

func (g group) GetLeadership() move.Leadership {
	_, leader := g.node.Raft.LeaderWithID()
	id, _ := strconv.ParseUint(string(leader), 10, 64) // It is 0 without a leader.
	return move.Leadership{NodeID: id, Term: g.node.Raft.CurrentTerm(), IsLeader: id == g.node.Config.Self.ID}
}

func (g group) Propose(ctx context.Context, command *clusterpb.Command) (move.Result, error) {
	entry, err := encodeCommand(command)
	if err != nil {
		return move.Result{}, err
	}
	return g.proposeEntry(ctx, entry)
}

func (g group) ConfirmLeader(ctx context.Context) error { return g.node.ConfirmLeader(ctx) }

func (g group) TransferLeader(ctx context.Context, nodeID uint64) error {
	members := g.node.Config.Members
	position := slices.IndexFunc(members, func(member kv.Member) bool { return member.ID == nodeID })
	if position < 0 {
		return fmt.Errorf("node %d is no member of group %d", nodeID, g.groupID)
	}
	target := members[position].GetRaftServer()
	return kv.WaitForFuture(ctx, g.node.Raft.LeadershipTransferToServer(target.ID, target.Address))
}

func (g group) ReadCommand(index uint64) (*clusterpb.Command, error) {
	var entry raft.Log
	if err := g.node.Log.GetLog(index, &entry); err != nil {
		return nil, err
	}
	return decodeCommand(entry.Data)
}

func (g group) IsCatalogCurrent() bool {
	return g.hasReplayedLog.Load() && g.GetLeadership().NodeID != 0
}
