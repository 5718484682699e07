package kv

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/hashicorp/raft"
)

// checkedSnapshotStore verifies the metadata of a raft.FileSnapshotStore, whose checksum covers only the content. With a
// damaged index or term, a node could win an election although it lacks committed entries.
type checkedSnapshotStore struct {
	raft.SnapshotStore
	group raft.Configuration
}

// checkMetadata compares the term and the index with the snapshot's ID, which repeats them, and the members with the
// group's. It replaces their addresses, which can differ between nodes, by the group's.
func (s checkedSnapshotStore) checkMetadata(metadata *raft.SnapshotMeta) error {
	servers := metadata.Configuration.Servers
	isIntact := strings.HasPrefix(metadata.ID, fmt.Sprintf("%d-%d-", metadata.Term, metadata.Index)) &&
		metadata.Version == raft.SnapshotVersionMax && metadata.ConfigurationIndex == 1 && hasSameMembers(metadata.Configuration, s.group)
	if !isIntact {
		return fmt.Errorf("the metadata of snapshot %q is damaged, or is not of the group in -members: it has term %d, index %d "+
			"and the members %v", metadata.ID, metadata.Term, metadata.Index, servers)
	}
	metadata.Configuration = s.group.Clone()
	return nil
}

// List implements raft.SnapshotStore.
func (s checkedSnapshotStore) List() ([]*raft.SnapshotMeta, error) {
	newestFirst, err := s.SnapshotStore.List()
	for _, metadata := range newestFirst {
		if err := s.checkMetadata(metadata); err != nil {
			return nil, err
		}
	}
	return newestFirst, err
}

// Open implements raft.SnapshotStore.
func (s checkedSnapshotStore) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	metadata, content, err := s.SnapshotStore.Open(id)
	if err != nil {
		return nil, nil, err
	}
	if err := s.checkMetadata(metadata); err != nil {
		return nil, nil, errors.Join(err, content.Close())
	}
	return metadata, content, nil
}
