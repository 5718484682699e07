package kv

import (
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// checkStoredMembers fails if the first entry of the node's log has other member IDs than group. It accepts a damaged
// entry, so that the node can still answer its peers.
func (n *Node) checkStoredMembers(files raft.SnapshotStore, group raft.Configuration) error {
	return addRecoverySteps(replacementSteps, func() error {
		if newestFirst, err := files.List(); err != nil || len(newestFirst) > 0 {
			return err // checkedSnapshotStore verifies the members of a snapshot.
		}
		var first raft.Log
		if err := n.Log.BoltStore.GetLog(1, &first); err == nil && first.Type == raft.LogConfiguration && isEntryIntact(1, &first) {
			if stored := raft.DecodeConfiguration(first.Data); !hasSameMembers(stored, group) {
				return fmt.Errorf("%s has the log of another group, with the members %v. Start the node with its original "+
					"directory", n.Config.Directory, stored.Servers)
			}
		}
		return nil
	})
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
