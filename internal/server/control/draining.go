package control

import (
	"context"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// SetGroupDraining records whether a data group is being retired. Only planners read that: a move that names the group,
// such as a reverse move, is still accepted.
func (s *Service) SetGroupDraining(
	ctx context.Context, request *bulkmoverpb.SetGroupDrainingRequest,
) (*bulkmoverpb.GroupStatus, error) {
	current, err := s.beginAction(ctx, "SetGroupDraining", request)
	if err != nil {
		return nil, err
	}
	var target *group
	err = current.runTransaction(func(changes *changeSet) error {
		if err := current.checkDataGroup(request.Group); err != nil {
			return err
		}
		target = current.groups[request.Group]
		changes.editGroup(target.record).Draining = request.Draining
		return nil
	})
	if err != nil {
		return nil, err
	}
	return current.getFreshStatus(ctx, target), nil
}
