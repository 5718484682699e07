package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/catalog"
	"github.com/porchester-graph/bulkmover/internal/durablefs"
	"github.com/porchester-graph/bulkmover/internal/notify"
	"github.com/porchester-graph/bulkmover/internal/raftlog"
)

const (
	metadataFormatVersion = 1
	admissionInterval     = 20 * time.Millisecond
	joinInterval          = 200 * time.Millisecond
	joinTimeout           = 5 * time.Second
	witnessSaveInterval   = time.Second
	waitLogInterval       = 10 * time.Second
)

// errLostState means that the replica ID has promised more than this log holds, or has been retired.
var errLostState = errors.New("the replica's log is older than its group knows it to be")

// newReplicaID returns a Raft ID that the node has not had before.
func newReplicaID(nodeID uint64) uint64 { return nodeID<<32 | uint64(rand.Uint32()) }

func (r *Replica) getLogDirectory() string { return r.config.FS.PathJoin(r.config.Directory, "log") }

// openLog opens the log and returns its metadata. An empty or corrupt log gets a new replica ID.
func (r *Replica) openLog() (*clusterpb.ReplicaMetadata, error) {
	var err error
	if r.log, err = raftlog.Open(r.config.FS, r.getLogDirectory()); errors.Is(err, raftlog.ErrCorrupt) {
		r.logger.Error("the Raft log is corrupt; the node will join its group as a new replica", "error", err)
		err = r.replaceLog()
	}
	if err != nil {
		return nil, err
	}
	metadata := &clusterpb.ReplicaMetadata{FormatVersion: metadataFormatVersion, ReplicaId: newReplicaID(r.config.NodeID)}
	if data := r.log.GetMetadata(); data == nil {
		err = writeMetadata(r.log, metadata)
	} else if err = proto.Unmarshal(data, metadata); err == nil && metadata.FormatVersion != metadataFormatVersion {
		err = fmt.Errorf("replica metadata has format version %d; this binary reads version %d", metadata.FormatVersion, metadataFormatVersion)
	}
	if err != nil {
		return nil, errors.Join(err, r.log.Close())
	}
	return metadata, nil
}

// replaceLog renames the closed log to log.discarded, for inspection, and opens an empty one.
func (r *Replica) replaceLog() (err error) {
	fs, discarded := r.config.FS, r.getLogDirectory()+".discarded"
	if err = fs.RemoveAll(discarded); err == nil {
		err = fs.Rename(r.getLogDirectory(), discarded)
	}
	if err == nil {
		err = durablefs.SyncDirectory(fs, r.config.Directory)
	}
	if err == nil {
		r.log, err = raftlog.Open(fs, r.getLogDirectory())
	}
	return err
}

// saveMetadata makes the current metadata durable, and with it every earlier append.
func (r *Replica) saveMetadata() error {
	r.metadataMutex.Lock()
	defer r.metadataMutex.Unlock()
	return writeMetadata(r.log, r.peers.getMetadata())
}

func writeMetadata(log *raftlog.Log, metadata *clusterpb.ReplicaMetadata) error {
	data, err := proto.Marshal(metadata)
	if err == nil {
		err = log.SetMetadata(data)
	}
	if err == nil {
		err = log.Sync()
	}
	return err
}

// waitForAdmission returns once the replica may take part in Raft: its peers have no evidence of an
// old disk, and it has a log, has formed a new group, or has been added as a learner.
func (r *Replica) waitForAdmission(ctx context.Context) error {
	loggedAt := time.Now()
	for {
		waitReason, err := r.tryAdmission(ctx)
		if waitReason == "" || err != nil {
			return err
		}
		if time.Since(loggedAt) > waitLogInterval {
			loggedAt = time.Now()
			r.logger.Warn("the replica has not started", "reason", waitReason)
		}
		if err := notify.Sleep(ctx, admissionInterval); err != nil {
			return err
		}
	}
}

func (r *Replica) tryAdmission(ctx context.Context) (waitReason string, err error) {
	members := r.peers.getMembers()
	var founders []*clusterpb.Member
	for _, member := range members {
		known := r.peers.getPeer(member.NodeId)
		if member.NodeId != r.config.NodeID && !known.hasEnded {
			return fmt.Sprintf("node %d has not answered", member.NodeId), nil
		}
		if len(known.status.GetFounders()) > 0 {
			founders = known.status.Founders
		}
	}
	if err := r.checkWitness(); err != nil {
		return "", err
	}
	hasMajority := catalog.HasMajority(members, func(member *clusterpb.Member) bool {
		return member.NodeId == r.config.NodeID || r.peers.getStatus(member) != nil
	})
	switch {
	case r.getAppliedIndex() == 0 && founders == nil:
		return r.formGroup(members)
	case !hasMajority:
		return "no majority of the group answers", nil
	case r.getAppliedIndex() > 0:
		return "", nil
	case catalog.FindMember(founders, r.config.NodeID).GetReplicaId() == r.peers.getReplicaID():
		return "", r.bootstrap(founders)
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.Founders = founders })
	if err := r.saveMetadata(); err != nil {
		return "", err
	}
	if err := r.requestJoin(ctx); err != nil {
		return "the group has not admitted this node: " + err.Error(), notify.Sleep(ctx, joinInterval)
	}
	return "", nil
}

// formGroup bootstraps the group if every seed is up, none has ever had a log, and this node has
// the lowest ID. The others then adopt its choice of replica IDs.
func (r *Replica) formGroup(seeds []*clusterpb.Member) (waitReason string, err error) {
	if len(r.peers.getMetadata().Founders) > 0 || catalog.FindMember(seeds, r.config.NodeID) == nil {
		return "no member of the existing group answers", nil
	}
	var founders []*clusterpb.Member
	for _, seed := range seeds {
		replicaID := r.peers.getReplicaID()
		if known := r.peers.getPeer(seed.NodeId); seed.NodeId != r.config.NodeID {
			if !known.isLive || seed.NodeId < r.config.NodeID {
				return fmt.Sprintf("a new group forms once all of its nodes are up; waiting for node %d", seed.NodeId), nil
			}
			replicaID = known.status.ReplicaId
		}
		founders = append(founders, &clusterpb.Member{NodeId: seed.NodeId, Address: seed.Address, ReplicaId: replicaID, Voter: true})
	}
	slices.SortFunc(founders, func(a, b *clusterpb.Member) int { return cmp.Compare(a.NodeId, b.NodeId) })
	return "", r.bootstrap(founders)
}

// bootstrap gives the log the first snapshot of a new group.
func (r *Replica) bootstrap(founders []*clusterpb.Member) error {
	if names, err := r.config.FS.List(r.getStoresDirectory()); err != nil || len(names) > 0 {
		return errors.Join(err, fmt.Errorf("%s holds %d stores and no node of group %d has a log; a new group would delete them",
			r.getStoresDirectory(), len(names), r.config.Group))
	}
	snapshot, err := newSnapshot(catalog.New(founders), 1, 1)
	if err != nil {
		return err
	}
	if err := r.log.Reset(snapshot, &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}); err != nil {
		return err
	}
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.Founders = founders })
	if err := r.saveMetadata(); err != nil {
		return err
	}
	return r.restoreSnapshot(snapshot)
}

func (r *Replica) requestJoin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	leader := clusterpb.NewPeerClient(r.config.Pool.NewGroupCaller(r.GetPeers().ListAddresses()))
	_, err := leader.Join(ctx, &clusterpb.JoinRequest{NodeId: r.config.NodeID, ReplicaId: r.peers.getReplicaID()})
	return err
}

// checkWitness returns errLostState if the group has seen this replica ID make more durable than
// its log holds, or has retired the ID.
func (r *Replica) checkWitness() error {
	// The witness is read first: the log can only have advanced since it was recorded.
	metadata := r.peers.getMetadata()
	witness := metadata.Witnesses[metadata.ReplicaId]
	hardState, _, err := r.log.InitialState()
	if err != nil {
		return err
	}
	lastIndex, err := r.log.LastIndex()
	if err != nil {
		return err
	}
	hasLostVote := hardState.GetTerm() == witness.GetTerm() && witness.GetVote() != 0 && hardState.GetVote() != witness.GetVote()
	if hardState.GetTerm() < witness.GetTerm() || lastIndex < witness.GetMatchIndex() || hasLostVote {
		return fmt.Errorf("%w: it has term %d and index %d, and was seen at term %d and index %d",
			errLostState, hardState.GetTerm(), lastIndex, witness.GetTerm(), witness.GetMatchIndex())
	}
	// A replica's first catalog lists it, so a later membership without it is a removal.
	hasCatalog := r.getAppliedIndex() > 0
	if hasCatalog && catalog.FindMember(r.peers.getMembers(), r.config.NodeID).GetReplicaId() != metadata.ReplicaId {
		return fmt.Errorf("%w: replica %x is no longer a member", errLostState, metadata.ReplicaId)
	}
	return nil
}

// runWitnessChecks keeps checking, since a witness can be down at admission, and stores the
// witnesses of the other replicas.
func (r *Replica) runWitnessChecks(ctx context.Context) error {
	var saved *clusterpb.ReplicaMetadata
	var savedAt time.Time
	return notify.RunPeriodically(ctx, exchangeInterval, func() error {
		if metadata := r.peers.getMetadata(); time.Since(savedAt) >= witnessSaveInterval && !proto.Equal(metadata, saved) {
			if err := r.saveMetadata(); err != nil {
				return fmt.Errorf("write the Raft log: %w", err)
			}
			saved, savedAt = metadata, time.Now()
		}
		return r.checkWitness()
	})
}

// rejoin asks for a new replica ID, and discards the log only once the group has granted it, which
// proves that a quorum exists without this log. The stores stay: each is exact at its applied
// index, so their repair is incremental.
func (r *Replica) rejoin(ctx context.Context) error {
	r.peers.updateMetadata(func(metadata *clusterpb.ReplicaMetadata) { metadata.ReplicaId = newReplicaID(r.config.NodeID) })
	for {
		err := r.requestJoin(ctx)
		if err == nil {
			break
		}
		if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
			return ErrRemoved
		}
		if err := notify.Sleep(ctx, joinInterval); err != nil {
			return err
		}
	}
	r.isLogObsolete = true
	return ErrRejoined
}

// discardObsoleteLog replaces the closed log with an empty one for the new replica ID.
func (r *Replica) discardObsoleteLog() error {
	if err := r.replaceLog(); err != nil {
		return err
	}
	return errors.Join(r.saveMetadata(), r.log.Close())
}
