package kv

import (
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// readGroupAddresses returns the addresses at which the group of the node's log has run. For a log without an identity
// they come from its snapshot or its first entry, whose member IDs must be those of group.
func (n *Node) readGroupAddresses(files raft.SnapshotStore, group raft.Configuration) (addresses []raft.ServerAddress, err error) {
	stored := group
	if identity, _ := n.Log.GetUint64(groupIdentityKey); identity == 0 {
		err = addRecoverySteps(replacementSteps, func() error {
			var first raft.Log
			newestFirst, err := files.List()
			if len(newestFirst) > 0 {
				stored = newestFirst[0].Configuration // checkedSnapshotStore verifies its members.
			} else if n.Log.GetLog(1, &first) == nil && first.Type == raft.LogConfiguration {
				if stored = raft.DecodeConfiguration(first.Data); !hasSameMembers(stored, group) {
					return fmt.Errorf("%s has the log of another group, with the members %v. Start the node with its original "+
						"directory", n.Config.Directory, stored.Servers)
				}
			}
			return err
		})
	}
	for _, server := range stored.Servers {
		addresses = append(addresses, server.Address)
	}
	return addresses, err
}

// hasSameMembers ignores the addresses, which can differ between nodes.
func hasSameMembers(stored, group raft.Configuration) bool {
	isSame := len(stored.Servers) == len(group.Servers)
	for _, expected := range group.Servers {
		isSame = isSame && slices.ContainsFunc(stored.Servers, func(server raft.Server) bool {
			return server.ID == expected.ID && server.Suffrage == expected.Suffrage
		})
	}
	return isSame
}
