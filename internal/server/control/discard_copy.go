package control

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

// DiscardCopy deletes the copy of a partition that a group keeps in quarantine. It does not need current records.
func (s *Service) DiscardCopy(ctx context.Context, request *bulkmoverpb.DiscardCopyRequest) (*bulkmoverpb.Empty, error) {
	if err := bulkmoverpb.ValidatePartitionName(request.Name); err != nil {
		return nil, err
	}
	return runOrderedAction(ctx, s, "DiscardCopy", controlrecord.FormatEntryKey(request.Name), request, (*orderedAction).discardCopy)
}

func (a *orderedAction) discardCopy(ctx context.Context, request *bulkmoverpb.DiscardCopyRequest) (*bulkmoverpb.Empty, error) {
	if err := a.checkClusterVersion(clusterpb.ClusterVersion5, "partition discard-copy"); err != nil {
		return nil, err
	}
	target, err := a.getGroup(request.Group)
	if err != nil {
		return nil, err
	}
	report, err := a.fetchCurrentReport(ctx, target, request.Name)
	if err != nil {
		return nil, convertReadError(target.id, err)
	}
	incoming := report.Partition.GetIncoming()
	err = a.commitChanges(func(*changeSet) error {
		if !incoming.GetIsQuarantined() && !a.isRepeated() {
			return newNotFound("group %d has no quarantined copy of partition %q", target.id, request.Name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	discard := &clusterpb.DiscardQuarantined{Partition: request.Name, OperationId: incoming.GetId()}
	if err := a.proposeInStart(ctx, target, &clusterpb.Command{Kind: &clusterpb.Command_DiscardQuarantined{DiscardQuarantined: discard}}); err != nil {
		return nil, convertWriteError(target.id, err)
	}
	return &bulkmoverpb.Empty{}, nil
}
