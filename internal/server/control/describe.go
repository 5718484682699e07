package control

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clustergrpc"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/rpc/transport"
	"github.com/porchester-graph/bulkmover/internal/server/ownership"
)

// GetPartition returns a linearizable summary from the owner of each range.
func (s *Service) GetPartition(
	ctx context.Context, request *bulkmoverpb.PartitionRequest,
) (*bulkmoverpb.Partition, error) {
	current, err := s.getSessionWithPartition(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	if messagepb.IsRangeName(request.Name) {
		described, err := current.describePartition(ctx, request.Name)
		described.ClearProvisionalDigest()
		return described, err
	}
	lastBackupUnixMs := current.getEntry(request.Name).GetLastBackupUnixMs()
	described, err := current.describeRanges(ctx, request.Name)
	if err == nil {
		described.LastBackupUnixMs = lastBackupUnixMs
	}
	return described, err
}

// getSessionWithPartition returns a confirmed session that has had an entry for name.
func (s *Service) getSessionWithPartition(ctx context.Context, name string) (*session, error) {
	current, err := s.getConfirmedSession(ctx)
	if err == nil && current.getEntry(name) == nil {
		// Lookup decides whether the absence is final.
		_, err = s.Lookup(ctx, &bulkmoverpb.LookupRequest{Partition: name})
	}
	return current, err
}

// describePartition describes the one range with name.
func (s *session) describePartition(ctx context.Context, name string) (partition *bulkmoverpb.Partition, err error) {
	creationID := s.getCreationID(name)
	err = s.callOwner(ctx, name, func(ctx context.Context, owner *group) error {
		partition, err = owner.describePartition(ctx, name)
		return err
	})
	if err != nil {
		return nil, err
	}
	partition.CreationId = creationID
	return partition, nil
}

// getCreationID returns 0 if the partition does not exist. Call it before asking the owner, so that the
// figures of a dropped partition never get the ID of the one that replaced it.
func (s *session) getCreationID(name string) uint64 { return ownership.GetCreationID(s.getEntry(name)) }

func (s *session) getEntry(name string) *clusterpb.DirectoryEntry {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.entries[name]
}

func (g *group) describePartition(ctx context.Context, name string) (*bulkmoverpb.Partition, error) {
	response, err := g.leader.DescribePartitions(ctx, &clusterpb.DescribePartitionsRequest{Partition: name})
	if err != nil {
		return nil, err
	}
	if len(response.Partitions) != 1 {
		return nil, bulkmoverpb.NewUnavailable("%d summaries were returned for partition %q; expected 1",
			len(response.Partitions), name)
	}
	response.Partitions[0].Group = g.id
	return response.Partitions[0], nil
}

// callOwner repeats call, which must be idempotent, until the partition's owner answers or callTimeout
// passes. It follows a redirect, since the directory changes only after a cutover.
func (s *session) callOwner(
	ctx context.Context, name string, call func(ctx context.Context, owner *group) error,
) error {
	if err := bulkmoverpb.ValidatePartitionName(name); err != nil {
		return err
	}
	ctx, cancel := s.newCallContext(ctx, callTimeout)
	defer cancel()
	for {
		route, err := s.getRoute(name)
		if err != nil {
			return err
		}
		owner, err := s.getGroup(route.Group)
		if err != nil {
			return err
		}
		err = call(ctx, owner)
		if refusal := bulkmoverpb.GetRefusal(err); refusal.GetReason() == bulkmoverpb.Refusal_REASON_MOVED &&
			refusal.Route != nil {
			if next, lookupError := s.getGroup(refusal.Route.Group); lookupError == nil {
				owner, err = next, call(ctx, next)
			}
		}
		switch {
		case err == nil:
			return nil
		case s.ctx.Err() != nil:
			return s.newEndedRefusal()
		case isRejected(err) || notify.Sleep(ctx, retryInterval/4) != nil:
			return convertReadError(owner.id, err)
		}
	}
}

// verifyRange rescans every member's copy of the range with name at one log index. The result has its bounds from then
// or later.
func (s *Service) verifyRange(ctx context.Context, current *session, name string) (*bulkmoverpb.Verification, error) {
	var nodes []*bulkmoverpb.NodeAddress
	var groupID uint64
	var proposal *clusterpb.ProposeResponse
	var bounds *bulkmoverpb.RangeBounds
	err := current.callOwner(ctx, name, func(ctx context.Context, owner *group) (err error) {
		// A recorded membership could omit a member, which would then pass unchecked.
		if !current.refreshGroup(ctx, owner, time.Now()).isAnswered {
			return bulkmoverpb.NewUnavailable("no leader reported the membership")
		}
		groupID, nodes = owner.id, current.getNodes(owner)
		proposal, err = owner.leader.Propose(ctx, &clusterpb.Command{Kind: &clusterpb.Command_VerifyPartition{
			VerifyPartition: &clusterpb.VerifyPartition{Partition: name},
		}})
		if isRejected(err) {
			// A read returns the redirect if the partition has moved.
			_, readError := owner.describePartition(ctx, name)
			return cmp.Or(readError, err)
		}
		if err == nil {
			bounds, err = current.getCurrentBounds(ctx, owner, name)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	scans := make([]replicaScan, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { scans[index] = s.scanReplica(ctx, groupID, node, proposal) })
	}
	calls.Wait()
	verification := buildVerification(name, scans)
	verification.Bounds = bounds
	return verification, nil
}

// getCurrentBounds returns the bounds of the range with name, with every split that owner has applied.
func (s *session) getCurrentBounds(ctx context.Context, owner *group, name string) (*bulkmoverpb.RangeBounds, error) {
	if s.findOldRecords() != "" {
		described, err := owner.describePartition(ctx, name)
		return described.GetBounds(), err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	entry, err := s.findEntry(name)
	if err != nil {
		return nil, err
	}
	return entry.Bounds, s.checkNoUnfinishedSplit(entry)
}

// replicaScan is one member's answer to VerifyStore. Exactly one of response and err is set.
type replicaScan struct {
	node     *bulkmoverpb.NodeAddress
	response *clusterpb.VerifyStoreResponse
	err      error
}

func (s *Service) scanReplica(
	ctx context.Context, groupID uint64, node *bulkmoverpb.NodeAddress, proposal *clusterpb.ProposeResponse,
) replicaScan {
	connection, err := s.config.Pool.Get(clusterpb.NewPeerAddress(groupID, node.Id, node.Address),
		transport.ClassControl)
	if err != nil {
		return replicaScan{node: node, err: err}
	}
	request := &clusterpb.VerifyStoreRequest{StoreId: proposal.StoreId, Index: proposal.Index}
	response, err := clustergrpc.NewPeerClient(connection).VerifyStore(ctx, request)
	return replicaScan{node: node, response: response, err: err}
}

// buildVerification compares each scan with the summary that most replicas maintain.
func buildVerification(name string, scans []replicaScan) *bulkmoverpb.Verification {
	var reference *clusterpb.Summary
	highestCount := 0
	for _, scan := range scans {
		// Until a group has divided the digest after a split, only the scans can be compared.
		if maintained := scan.response.GetMaintained(); maintained.GetProvisionalIndex() != 0 {
			scan.response.Maintained = &clusterpb.Summary{Version: maintained.Version}
			scan.response.Maintained.Add(scan.response.Scanned)
		}
	}
	for _, candidate := range scans {
		matchCount := 0
		for _, scan := range scans {
			if candidate.err == nil && scan.err == nil &&
				isSameSummary(candidate.response.Maintained, scan.response.Maintained) {
				matchCount++
			}
		}
		if matchCount > highestCount {
			reference, highestCount = candidate.response.Maintained, matchCount
		}
	}
	verification := &bulkmoverpb.Verification{Name: name, Consistent: highestCount > 0 && highestCount == len(scans)}
	if highestCount > 0 {
		verification.Version, verification.Digest = reference.GetVersion(), reference.FormatDigest()
	}
	for _, scan := range scans {
		replica := &bulkmoverpb.Verification_Replica{NodeId: scan.node.Id}
		if scan.err != nil {
			replica.Error = scan.node.Address + ": " + getMessage(scan.err)
		} else {
			scanned := scan.response.Scanned
			replica.Digest, replica.KeyCount = scanned.FormatDigest(), scanned.GetKeyCount()
			verification.Consistent = verification.Consistent && scanned.HasSameRecords(reference)
		}
		verification.Replicas = append(verification.Replicas, replica)
	}
	return verification
}

func isSameSummary(a, b *clusterpb.Summary) bool {
	return a.GetVersion() == b.GetVersion() && a.HasSameRecords(b)
}
