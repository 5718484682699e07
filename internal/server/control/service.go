// Package control serves the Admin and Directory services on the control group's leader.
//
// The package owns the records in the control partition: the data groups, the partition directory,
// the moves and one ID counter. The leader loads them into a session at the start of its term and
// after any failed write, and a session changes its memory only after Store.Write has returned.
//
// An operation that spans the control group and a data group has three steps: it persists an intent,
// a background worker proposes an idempotent command to the data group, and the worker persists the
// result. Each session starts a worker for every unfinished intent, so a leader may fail at any step.
// A call that succeeds is durable in both groups. A call that fails with a Refusal has no effect; after
// any other error its intent may still complete.
//
// The leader polls the data groups, and keeps load figures and the progress of running moves in memory
// only. A data group reports by itself only while it receives no polls.
package control

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/audit"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/control/leaderbalance"
	"github.com/porchester-graph/bulkmover/internal/server/replacement"
)

const (
	controlGroupID = 0

	leadershipPollInterval = 20 * time.Millisecond
	// retryInterval separates the attempts of a load or of a call to a data group.
	retryInterval = 100 * time.Millisecond
	// sessionTimeout bounds a call's wait for a new leader to load the records.
	sessionTimeout = 3 * time.Second
	// refusedWriteReloadDelay lets a session answer queries while full disks refuse its writes.
	refusedWriteReloadDelay = 5 * time.Second
	// callTimeout bounds one call to the Store or to a data group.
	callTimeout = 10 * time.Second
)

// Store is the control partition.
type Store interface {
	GetLeaderTerm() (term uint64, isLeader bool)
	// GetMembers returns the control group's membership.
	GetMembers() *clusterpb.GroupAddress
	// GetJoinedMembers omits the nodes that are announced and have not joined, to which no caller may be sent.
	GetJoinedMembers() *clusterpb.GroupAddress
	// GetUnprovenStartID returns a value that rises whenever the group starts on disks that can all be old copies.
	GetUnprovenStartID() uint64
	// GetIncarnation returns a value that differs between control groups that were formed separately.
	GetIncarnation() uint64
	// GetClusterVersion returns the cluster version of the control group's catalog.
	GetClusterVersion() uint32
	// NewNotLeaderError returns a refusal with the control group's route.
	NewNotLeaderError() error
	// Confirm returns nil if this node led in term at some time during the call.
	Confirm(ctx context.Context, term uint64) error
	// Load is a linearizable read of every record, in key order.
	Load(ctx context.Context, term uint64, visit func(key, value []byte) error) error
	// Write applies mutations atomically, and only in term. A write that failed may still apply, but
	// not after a write that was called later. It returns a Refusal only if it will never apply.
	Write(ctx context.Context, term uint64, mutations []*bulkmoverpb.Mutation) error
}

// Config configures a Service. A limit of 0 selects its default.
type Config struct {
	ClusterID string
	Store     Store
	Pool      *transport.Pool
	Logger    *slog.Logger

	// MaxOutgoingMoves and MaxIncomingMoves limit the running moves of each group. Default: 2.
	MaxOutgoingMoves int
	MaxIncomingMoves int
	// MaxRunningMoves limits the running moves of the cluster. Default: 128.
	MaxRunningMoves int
	// MaxQueuedMoves limits the moves that wait for admission. Default: 10,000.
	MaxQueuedMoves int
	// MaxEndedMoves limits the move history. A move whose source is retained is never evicted.
	// Default: 10,000.
	MaxEndedMoves int
	Replacement   replacement.Limits
}

// Service implements bulkmoverpb.AdminServer and bulkmoverpb.DirectoryServer.
type Service struct {
	bulkmoverpb.UnimplementedAdminServer
	bulkmoverpb.UnimplementedDirectoryServer

	config Config
	// session is the latest session, which may have ended; nil before the first.
	session atomic.Pointer[session]
	// unresolvedWriteTerm is the term of a failed write that may still apply; 0 once a later write has succeeded.
	unresolvedWriteTerm atomic.Uint64
	replacer            *replacement.Worker
}

// New returns a Service that refuses every call until Run has loaded the records.
func New(config Config) *Service {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxOutgoingMoves = cmp.Or(config.MaxOutgoingMoves, 2)
	config.MaxIncomingMoves = cmp.Or(config.MaxIncomingMoves, 2)
	config.MaxRunningMoves = cmp.Or(config.MaxRunningMoves, 128)
	config.MaxQueuedMoves = cmp.Or(config.MaxQueuedMoves, 10_000)
	config.MaxEndedMoves = cmp.Or(config.MaxEndedMoves, 10_000)
	config.Replacement.ReplaceAfter = cmp.Or(config.Replacement.ReplaceAfter, replacement.DefaultReplaceAfter)
	config.Replacement.MaxRunningCount = cmp.Or(config.Replacement.MaxRunningCount, replacement.DefaultMaxRunningCount)
	return &Service{config: config, replacer: &replacement.Worker{Limits: config.Replacement, Logger: config.Logger}}
}

// Run maintains a session whenever this node leads. It returns once ctx has ended and every worker
// has stopped.
func (s *Service) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if term, isLeader := s.config.Store.GetLeaderTerm(); isLeader {
			s.runSession(ctx, term)
		}
		_ = notify.Sleep(ctx, leadershipPollInterval)
	}
}

func (s *Service) runSession(ctx context.Context, term uint64) {
	current := newSession(ctx, s.config, term)
	current.unresolvedWriteTerm = &s.unresolvedWriteTerm
	defer current.close()
	current.workers.Go(current.watchLeadership)
	if err := current.loadRecords(); err != nil {
		if ctx.Err() == nil {
			s.config.Logger.Warn("cannot load the control records", "term", term, "error", err)
		}
		_ = notify.Sleep(current.ctx, retryInterval)
		return
	}
	current.startPermitChecks()
	s.session.Store(current)
	current.workers.Go(current.recordHistory)
	current.workers.Go(current.watchOutages)
	balancer := leaderbalance.Balancer{ListGroups: current.listLeaderPlacement, OfferLeadership: current.offerLeadership}
	current.workers.Go(func() { balancer.Run(current.ctx) })
	current.workers.Go(func() { s.replacer.Run(current.ctx, replacementCluster{s, current}) })
	current.workers.Go(func() { current.runAnnouncementCopies(&s.replacer.Registry) })
	current.workers.Go(current.runOwnerChecks)
	current.workers.Go(current.runRelayedPolls)
	current.workers.Go(current.runRegistryUpdates)
	<-current.ctx.Done()
}

// getSession returns the session of the current term. It does not confirm the leadership.
func (s *Service) getSession(ctx context.Context) (*session, error) {
	deadline := time.Now().Add(sessionTimeout)
	for {
		term, isLeader := s.config.Store.GetLeaderTerm()
		if !isLeader {
			return nil, s.config.Store.NewNotLeaderError()
		}
		if current := s.session.Load(); current != nil && current.term == term && current.ctx.Err() == nil {
			return current, nil
		}
		if time.Now().After(deadline) || notify.Sleep(ctx, leadershipPollInterval/4) != nil {
			return nil, bulkmoverpb.NewUnavailable("the control leader of term %d has not loaded its records", term)
		}
	}
}

// getConfirmedSession returns a session whose memory holds every write acknowledged before the call.
func (s *Service) getConfirmedSession(ctx context.Context) (*session, error) {
	current, err := s.getSession(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := current.newCallContext(ctx, callTimeout)
	defer cancel()
	if err := s.config.Store.Confirm(ctx, current.term); err != nil || current.ctx.Err() != nil {
		return nil, current.newEndedRefusal()
	}
	return current, nil
}

// beginAction returns a confirmed session and logs the request with the caller's certificate name and address.
func (s *Service) beginAction(ctx context.Context, action string, request proto.Message) (*session, error) {
	current, err := s.getConfirmedSession(ctx)
	if err != nil {
		return nil, err
	}
	audit.LogAction(ctx, s.config.Logger, action, request)
	return current, nil
}
