package kv

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// readGroupAddresses returns the addresses at which the group of the node's log has run. They come from its snapshot or
// its first entry, whose member IDs must be those of group. A damaged entry gives none, so that the node can still
// answer its peers.
func (n *Node) readGroupAddresses(files raft.SnapshotStore, group raft.Configuration) (addresses []raft.ServerAddress, err error) {
	var stored raft.Configuration
	err = addRecoverySteps(replacementSteps, func() error {
		newestFirst, err := files.List()
		if err != nil {
			return err
		}
		if len(newestFirst) > 0 {
			stored = newestFirst[0].Configuration // checkedSnapshotStore verifies its members.
			return nil
		}
		var first raft.Log
		if err := n.Log.BoltStore.GetLog(1, &first); errors.Is(err, raft.ErrLogNotFound) {
			stored = group
		} else if err == nil && first.Type == raft.LogConfiguration && isEntryIntact(1, &first) {
			if stored = raft.DecodeConfiguration(first.Data); !hasSameMembers(stored, group) {
				return fmt.Errorf("%s has the log of another group, with the members %v. Start the node with its original "+
					"directory", n.Config.Directory, stored.Servers)
			}
		}
		return nil
	})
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
