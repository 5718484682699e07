// Package snapshots holds the snapshots that clients have opened at one node. It ends each one when its lease expires,
// when its copy of the partition is no longer valid, or when it pins too much disk space. Nothing in it is durable or
// replicated. See journal/snapshot-reads.md.
package snapshots

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
)

const (
	// MaxCountPerRole is separate for each role, so that applications cannot cause the refusal of an operator's export.
	MaxCountPerRole = 1024
	// Snapshots may pin as much disk space as is still available, or minPinnedLimitBytes.
	minPinnedLimitBytes = 32 << 20
	// maxEndCauseCount bounds the ended snapshots whose cause is remembered.
	maxEndCauseCount = 4096
	checkInterval    = 500 * time.Millisecond
)

// Validity is the part of move.ReadPeriod that a snapshot needs.
type Validity interface {
	CheckValid() error
	Read(ctx context.Context, read func() error) error
}

// Scope is what a token is valid for.
type Scope struct {
	Partition string
	Role      security.Role
}

// Lease is one open snapshot.
type Lease struct {
	Scope    Scope
	Duration time.Duration
	Snapshot *partition.Snapshot
	Validity Validity

	id snapshotID
	// expiresAt and readCount are guarded by the registry's mutex. A lease does not expire while readCount is over 0.
	expiresAt time.Time
	readCount int
}

func (l *Lease) checkValid() error {
	if err := l.Snapshot.CheckIntact(); err != nil {
		return err
	}
	return l.Validity.CheckValid()
}

// Registry is safe for concurrent use.
type Registry struct {
	nodeID uint64
	id     [8]byte
	// pinnedBytes is the result of the latest limitPinnedBytes.
	pinnedBytes atomic.Uint64

	// mutex is never held during a call of a store, which can wait for the disk.
	mutex sync.Mutex
	// A snapshot is served only while it is in leases. Only endLease removes it, and nothing adds it again.
	leases      map[snapshotID]*Lease
	countByRole map[security.Role]int
	// endCauses has the cause for each of endedIDs, which is in order of time.
	endCauses map[snapshotID]string
	endedIDs  []snapshotID
	lostCount uint64
}

// NewRegistry returns a registry that accepts no token of an earlier one.
func NewRegistry(nodeID uint64) *Registry {
	r := &Registry{
		nodeID: nodeID, leases: map[snapshotID]*Lease{}, countByRole: map[security.Role]int{},
		endCauses: map[snapshotID]string{},
	}
	_, _ = rand.Read(r.id[:]) // It never fails.
	return r
}

// AddLease takes over lease.Snapshot and returns its token, unless it returns a refusal.
func (r *Registry) AddLease(lease *Lease) (token []byte, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.countByRole[lease.Scope.Role] >= MaxCountPerRole {
		return nil, bulkmoverpb.NewRefusal(bulkmoverpb.Refusal_REASON_OVERLOADED, nil,
			"node %d holds its limit of %d snapshots; release those that are no longer needed", r.nodeID, MaxCountPerRole)
	}
	_, _ = rand.Read(lease.id[:]) // It never fails.
	lease.expiresAt = time.Now().Add(lease.Duration)
	r.leases[lease.id] = lease
	r.countByRole[lease.Scope.Role]++
	return Token{Format: tokenFormat, NodeID: r.nodeID, RegistryID: r.id, SnapshotID: lease.id}.encode(), nil
}

// findLease returns the lease of token, and adds addedReadCount to its readCount.
func (r *Registry) findLease(token Token, scope Scope, addedReadCount int) (*Lease, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch lease := r.leases[token.SnapshotID]; {
	case token.RegistryID != r.id:
		return nil, r.newLostError(scope, "the node has restarted")
	case lease == nil && r.endCauses[token.SnapshotID] != "":
		return nil, r.newLostError(scope, r.endCauses[token.SnapshotID])
	case lease == nil:
		return nil, r.newLostError(scope, "the node has no record of it, so it ended long ago or never existed")
	case lease.Scope != scope:
		return nil, bulkmoverpb.NewInvalid("snapshot_token was opened for another partition than %q, or by another role",
			scope.Partition)
	default:
		lease.readCount += addedReadCount
		return lease, nil
	}
}

func (r *Registry) newLostError(scope Scope, cause string) error {
	return bulkmoverpb.NewSnapshotLost("the snapshot of partition %q at node %d is lost: %s", scope.Partition, r.nodeID, cause)
}

// ReadSnapshot calls read with the snapshot of token, and renews its lease. The caller must discard what it read unless
// ReadSnapshot returns nil.
func (r *Registry) ReadSnapshot(ctx context.Context, token Token, scope Scope, read func(*partition.Snapshot) error) error {
	lease, err := r.findLease(token, scope, 1)
	if err != nil {
		return err
	}
	var readError error
	cause := lease.checkValid()
	if cause == nil {
		err = lease.Validity.Read(ctx, func() error {
			readError = read(lease.Snapshot)
			return readError
		})
		cause = lease.checkValid()
	}
	if errors.Is(readError, partition.ErrRangeDamaged) || errors.Is(readError, partition.ErrDamaged) {
		cause = errors.New("a file of the replica's copy is damaged")
	}
	if cause != nil {
		r.endLease(lease, cause)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lease.readCount, lease.expiresAt = lease.readCount-1, time.Now().Add(lease.Duration)
	if r.leases[lease.id] == nil {
		return r.newLostError(scope, r.endCauses[lease.id])
	}
	return err
}

var errReleased = errors.New("a client has released it")

// ReleaseSnapshot succeeds if the snapshot has ended already.
func (r *Registry) ReleaseSnapshot(token Token, scope Scope) error {
	lease, err := r.findLease(token, scope, 0)
	if err == nil {
		r.endLease(lease, errReleased)
	} else if !bulkmoverpb.GetRefusal(err).GetSnapshotLost() {
		return err
	}
	return nil
}

// endLease keeps the first cause of a lease.
func (r *Registry) endLease(lease *Lease, cause error) {
	defer lease.Snapshot.Close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.leases[lease.id] == nil {
		return
	}
	delete(r.leases, lease.id)
	r.countByRole[lease.Scope.Role]--
	if !errors.Is(cause, errReleased) {
		r.lostCount++
	}
	if len(r.endedIDs) == maxEndCauseCount {
		delete(r.endCauses, r.endedIDs[0])
		r.endedIDs = r.endedIDs[1:]
	}
	r.endCauses[lease.id], r.endedIDs = cause.Error(), append(r.endedIDs, lease.id)
}

func (r *Registry) listLeases() []*Lease {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Values(r.leases))
}

// Run enforces the leases and the limit on disk space until ctx ends.
func (r *Registry) Run(ctx context.Context, getAvailableDiskBytes func() uint64) {
	_ = notify.RunPeriodically(ctx, checkInterval, func() error {
		r.endInvalidLeases(time.Now())
		r.limitPinnedBytes(max(getAvailableDiskBytes(), minPinnedLimitBytes))
		return nil
	})
}

func (r *Registry) endInvalidLeases(now time.Time) {
	for _, lease := range r.listLeases() {
		r.mutex.Lock()
		isExpired := lease.readCount == 0 && now.After(lease.expiresAt)
		r.mutex.Unlock()
		if cause := lease.checkValid(); cause != nil {
			r.endLease(lease, cause)
		} else if isExpired {
			r.endLease(lease, fmt.Errorf("no call renewed its lease of %v", lease.Duration))
		}
	}
}

// limitPinnedBytes ends the snapshots that pin the most, until the others pin at most limitBytes.
func (r *Registry) limitPinnedBytes(limitBytes uint64) {
	leases, usages := r.listLeases(), map[*partition.Store]partition.DiskUsage{}
	for _, lease := range leases {
		store := lease.Snapshot.GetStore()
		if _, isMeasured := usages[store]; !isMeasured {
			usages[store] = store.MeasureDiskUsage()
		}
	}
	estimateBytes := func(lease *Lease) uint64 {
		return lease.Snapshot.EstimatePinnedBytes(usages[lease.Snapshot.GetStore()])
	}
	slices.SortFunc(leases, func(a, b *Lease) int { return cmp.Compare(estimateBytes(a), estimateBytes(b)) })
	// The largest estimate of a store includes its others.
	var totalBytes uint64
	bytesByStore := map[*partition.Store]uint64{}
	for _, lease := range leases {
		store, pinnedBytes := lease.Snapshot.GetStore(), estimateBytes(lease)
		if nextTotalBytes := totalBytes + pinnedBytes - bytesByStore[store]; nextTotalBytes <= limitBytes {
			totalBytes, bytesByStore[store] = nextTotalBytes, pinnedBytes
		} else {
			r.endLease(lease, fmt.Errorf("it kept about %s of overwritten and deleted records, and the node's free disk "+
				"space permits %s for all snapshots", humanize.Bytes(pinnedBytes), humanize.Bytes(limitBytes)))
		}
	}
	r.pinnedBytes.Store(totalBytes)
}

// Statistics describes a Registry.
type Statistics struct {
	// LostCount is the number of snapshots that have ended without a release.
	OpenCount, LostCount, PinnedBytes uint64
}

// GetStatistics returns the values of the node's metrics.
func (r *Registry) GetStatistics() Statistics {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Statistics{OpenCount: uint64(len(r.leases)), LostCount: r.lostCount, PinnedBytes: r.pinnedBytes.Load()}
}
