package faulttest

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"sync"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// nodeSet keeps concurrent faults within what the promises cover. A node has one fault at a time. Any
// number of a group's nodes can be unavailable, but only one lacks data.
type nodeSet struct {
	mutex sync.Mutex
	// members holds the nodes that belong to a group, by ID.
	members map[uint64]localcluster.Node
	// leaders maps a group to its latest known leader.
	leaders map[uint64]uint64
	// claimed has the nodes with a fault, and degradedGroups the groups in which one lacks data.
	claimed, degradedGroups map[uint64]bool
	// protectedGroups take no new fault, because an old log is detected by its peers.
	protectedGroups map[uint64]bool
	// reservedGroups take no new fault, because a fault of whole groups waits for them or is in progress.
	reservedGroups map[uint64]bool
	// allowedExits maps a node that may exit to the end of its log then.
	allowedExits map[uint64]*regexp.Regexp
}

func newNodeSet() *nodeSet {
	return &nodeSet{
		members: map[uint64]localcluster.Node{}, leaders: map[uint64]uint64{}, claimed: map[uint64]bool{},
		degradedGroups: map[uint64]bool{}, protectedGroups: map[uint64]bool{}, reservedGroups: map[uint64]bool{},
		allowedExits: map[uint64]*regexp.Regexp{},
	}
}

func (s *nodeSet) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

func (s *nodeSet) add(node localcluster.Node) { s.update(func() { s.members[node.ID] = node }) }

func (s *nodeSet) allowExit(id uint64, logEnd *regexp.Regexp) {
	s.update(func() { s.allowedExits[id] = logEnd })
}

func (s *nodeSet) getAllowedExit(id uint64) (logEnd *regexp.Regexp) {
	s.update(func() { logEnd = s.allowedExits[id] })
	return logEnd
}

// listMembers returns the members for which isSelected holds, in order of ID. isSelected runs under mutex.
func (s *nodeSet) listMembers(isSelected func(localcluster.Node) bool) (nodes []localcluster.Node) {
	s.update(func() { nodes = s.listMembersLocked(isSelected) })
	return nodes
}

func (s *nodeSet) listAllMembers() []localcluster.Node {
	return s.listMembers(func(localcluster.Node) bool { return true })
}

func (s *nodeSet) listMembersLocked(isSelected func(localcluster.Node) bool) (nodes []localcluster.Node) {
	for _, id := range slices.Sorted(maps.Keys(s.members)) {
		if isSelected(s.members[id]) {
			nodes = append(nodes, s.members[id])
		}
	}
	return nodes
}

// claim selects a node of group, the leader more often than another. release is nil if none is free.
func (s *nodeSet) claim(random *rand.Rand, group uint64, losesData bool) (node localcluster.Node, release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	free := s.listMembersLocked(func(node localcluster.Node) bool { return node.Group == group && !s.claimed[node.ID] })
	if len(free) == 0 || s.protectedGroups[group] || s.reservedGroups[group] || losesData && s.degradedGroups[group] {
		return node, nil
	}
	node = drawElement(random, free)
	if leader, isMember := s.members[s.leaders[group]]; isMember && !s.claimed[leader.ID] && random.IntN(3) == 0 {
		node = leader
	}
	s.claimed[node.ID] = true
	s.degradedGroups[group] = s.degradedGroups[group] || losesData
	return node, func() {
		s.update(func() {
			delete(s.claimed, node.ID)
			delete(s.allowedExits, node.ID)
			if losesData {
				delete(s.degradedGroups, group)
				delete(s.protectedGroups, group)
			}
		})
	}
}

// claimGroups returns the members of groups once their other faults have healed. They get none until release, which
// is nil if another call has one of the groups.
func (r *run) claimGroups(groups []uint64) (members []localcluster.Node, release func()) {
	s := r.nodes
	setReserved := func(isReserved bool) {
		for _, group := range groups {
			s.reservedGroups[group] = isReserved
		}
	}
	s.update(func() {
		if !slices.ContainsFunc(groups, func(group uint64) bool { return s.reservedGroups[group] }) {
			setReserved(true)
			release = func() { s.update(func() { setReserved(false) }) }
		}
	})
	if release == nil {
		return nil, nil
	}
	// Each of those faults has its own timeouts. A node replacement ends after its node has left members.
	for ; r.ctx.Err() == nil; r.sleep(pollInterval) {
		isIdle := false
		s.update(func() {
			members = s.listMembersLocked(func(node localcluster.Node) bool { return slices.Contains(groups, node.Group) })
			isIdle = !slices.ContainsFunc(members, func(node localcluster.Node) bool {
				return s.claimed[node.ID] || s.degradedGroups[node.Group]
			})
		})
		if isIdle {
			return members, release
		}
	}
	release()
	return nil, nil
}

// protectPeers returns once node's peers have no fault. They get none until node is released.
func (r *run) protectPeers(node localcluster.Node) error {
	r.nodes.update(func() { r.nodes.protectedGroups[node.Group] = true })
	return r.waitUntil(fmt.Sprintf("the peers of node %d have no fault", node.ID), func(ctx context.Context) error {
		for _, peer := range r.listPeers(node) {
			if len(r.nodes.listMembers(func(other localcluster.Node) bool {
				return other.ID == peer.ID && r.nodes.claimed[peer.ID]
			})) > 0 {
				return fmt.Errorf("node %d has a fault", peer.ID)
			}
			if _, err := fetchPage(ctx, peer, "/healthz"); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *run) listPeers(node localcluster.Node) []localcluster.Node {
	return r.nodes.listMembers(func(other localcluster.Node) bool {
		return other.Group == node.Group && other.ID != node.ID
	})
}

func (r *run) handleNodeExit(id uint64, exitError error) {
	if logEnd := r.nodes.getAllowedExit(id); logEnd == nil || !logEnd.MatchString(exitError.Error()) {
		r.fail(fmt.Errorf("unexpected exit: %w", exitError))
	}
}

func (r *run) isRunning(id uint64) bool {
	node, err := r.cluster.GetNode(id)
	return err == nil && node.PID != 0
}

func (r *run) trackLeaders(ctx context.Context) {
	_ = notify.RunPeriodically(ctx, 4*pollInterval, func() error {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		status, _ := r.admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{}) // A failure leaves the earlier leaders.
		r.nodes.update(func() {
			for _, group := range status.GetGroups() {
				r.nodes.leaders[group.Id] = group.LeaderNodeId
			}
		})
		return nil
	})
}

func checkReady(ctx context.Context, node localcluster.Node) error {
	_, err := fetchPage(ctx, node, "/readyz")
	return err
}

func fetchPage(ctx context.Context, node localcluster.Node, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("node %d answers %s with %q", node.ID, path, body)
	}
	return body, err
}
