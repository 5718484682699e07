package control

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/server/control/controlrecord"
)

// SetGroupDraining records whether a data group is being retired. Only planners read that: a move that names the group,
// such as a reverse move, is still accepted.
func (s *Service) SetGroupDraining(
	ctx context.Context, request *bulkmoverpb.SetGroupDrainingRequest,
) (*bulkmoverpb.GroupStatus, error) {
	return runOrderedAction(ctx, s, "SetGroupDraining", controlrecord.FormatGroupKey(request.Group), request,
		(*orderedAction).setGroupDraining)
}

func (a *orderedAction) setGroupDraining(
	ctx context.Context, request *bulkmoverpb.SetGroupDrainingRequest,
) (*bulkmoverpb.GroupStatus, error) {
	var target *group
	err := a.commitChanges(func(changes *changeSet) error {
		if err := a.checkDataGroup(request.Group); err != nil {
			return err
		}
		target = a.groups[request.Group]
		changes.EditGroup(target.record).Draining = request.Draining
		return nil
	})
	if err != nil {
		return nil, err
	}
	return a.getFreshStatus(ctx, target), nil
}
