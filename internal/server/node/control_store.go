package node

import (
	"bytes"
	"context"
	"errors"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/replica"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

// The control group keeps its records in an ordinary partition, which the first write creates.
const (
	controlPartition = "control"
	controlStoreID   = 1
)

// controlStore implements control.Store.
type controlStore struct{ replica *replica.Replica }

func (s controlStore) GetLeaderTerm() (term uint64, isLeader bool) {
	leadership := s.replica.GetLeadership()
	return leadership.Term, leadership.IsLeader
}

func (s controlStore) GetMembers() *clusterpb.GroupAddress { return s.replica.GetGroupAddress() }

func (s controlStore) GetJoinedMembers() *clusterpb.GroupAddress { return s.replica.GetJoinedAddress() }

func (s controlStore) GetUnprovenStartID() uint64 { return s.replica.GetUnprovenStartID() }

func (s controlStore) GetIncarnation() uint64 { return s.replica.GetIncarnation() }

func (s controlStore) GetClusterVersion() uint32 { return s.replica.GetClusterVersion() }

func (s controlStore) NewNotLeaderError() error { return s.replica.NewNotLeaderError() }

func (s controlStore) Confirm(ctx context.Context, term uint64) error {
	if err := s.replica.WaitForReadIndex(ctx); err != nil {
		return err
	}
	if current, isLeader := s.GetLeaderTerm(); !isLeader || current != term {
		return s.NewNotLeaderError()
	}
	return nil
}

func (s controlStore) Load(ctx context.Context, term uint64, visit func(key, value []byte) error) error {
	if err := s.Confirm(ctx, term); err != nil {
		return err
	}
	_, err := s.replica.ReadLocally(ctx, controlPartition, func(store *partition.Store) error {
		view, err := store.NewView()
		if err != nil {
			return err
		}
		defer view.Close()
		var visitErr error
		scanErr := view.Scan(nil, nil, func(key, value []byte) bool {
			visitErr = visit(bytes.Clone(key), bytes.Clone(value))
			return visitErr == nil
		})
		return errors.Join(scanErr, visitErr)
	})
	return err
}

func (s controlStore) Write(ctx context.Context, term uint64, mutations []*bulkmoverpb.Mutation) error {
	if s.replica.GetMoves().GetCopy(controlStoreID) == nil {
		create := &clusterpb.CreatePartition{Partition: controlPartition, Id: controlStoreID}
		if _, err := s.replica.Propose(ctx,
			&clusterpb.Command{Kind: &clusterpb.Command_CreatePartition{CreatePartition: create}}); err != nil {
			return err
		}
	}
	_, err := s.replica.Write(ctx, &clusterpb.Write{Partition: controlPartition, Mutations: mutations}, term)
	return err
}
