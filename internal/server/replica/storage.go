package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftStorage is the log, except that its snapshot is the current catalog. The stored snapshot can be older than a
// new learner's membership, and raft ignores a snapshot that does not list its receiver.
type raftStorage struct {
	raft.Storage
	replica *Replica
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	point, err := s.replica.captureTruncationPoint()
	return point.snapshot, err
}

// logReadError is the panic with which Entries ends the Raft loop. raft itself panics on such an error.
type logReadError struct{ error }

func (e logReadError) Unwrap() error { return e.error }

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Storage.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(logReadError{err})
	}
	return entries, err
}

// recoverLogReadFailure, when deferred, turns the panic of a logReadError into that error.
func recoverLogReadFailure(err *error) {
	switch value := recover().(type) {
	case nil:
	case logReadError:
		*err = value
	default:
		panic(value)
	}
}
