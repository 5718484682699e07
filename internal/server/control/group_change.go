package control

import (
	"slices"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// maxGroupChanges is the number of ReplaceNode, RemoveNode and TransferLeader requests whose IDs are remembered.
const maxGroupChanges = 256

// resolveGroupChange calls resolve for the group and the node that a request refers to, and returns the same pair
// for every repetition of requestID, unless that is empty. Calling resolve again could give another answer, because
// the first attempt may have changed the group. expectedNodeID is the node that the request names, or 0.
func (s *session) resolveGroupChange(
	requestID string, expectedNodeID uint64, resolve func() (*group, uint64, error),
) (*group, uint64, error) {
	if err := validateRequestID(requestID); err != nil {
		return nil, 0, err
	}
	if requestID == "" {
		return resolve()
	}
	// resolve can fail because an earlier attempt has taken effect. That attempt was stored first, and is found below.
	target, nodeID, resolveError := resolve()
	err := s.runTransaction(func(changes *changeSet) error {
		for _, stored := range s.groupChanges {
			if stored.RequestId != requestID {
				continue
			}
			if expectedNodeID != 0 && stored.NodeId != expectedNodeID {
				return bulkmoverpb.NewInvalid("request_id %q was used for node %d, not node %d",
					requestID, stored.NodeId, expectedNodeID)
			}
			target, nodeID = s.groups[stored.Group], stored.NodeId
			if target == nil {
				return newNotFound("group %d was removed", stored.Group)
			}
			return nil
		}
		if resolveError == nil {
			kept := s.groupChanges[max(0, len(s.groupChanges)+1-maxGroupChanges):]
			changes.GroupChanges = append(slices.Clone(kept),
				&clusterpb.GroupChange{RequestId: requestID, Group: target.id, NodeId: nodeID})
		}
		return resolveError
	})
	return target, nodeID, err
}

func validateRequestID(id string) error {
	if len(id) > maxRequestIDBytes {
		return bulkmoverpb.NewInvalid("request_id is %d bytes; the limit is %d", len(id), maxRequestIDBytes)
	}
	return nil
}
