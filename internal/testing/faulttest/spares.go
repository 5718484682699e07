package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// replaceAfter exceeds longOutage, so that no other fault makes a joining node count as dead.
const replaceAfter = "10s"

// replaceNodeBySpare kills a node, and waits without a command until a spare has replaced it. It needs scopeCluster: any
// other node with a long outage could get the spare. It therefore disturbs the replacement itself.
func (f *fault) replaceNodeBySpare() (bool, error) {
	if err := f.applyToMembers(f.waitForReadiness); err != nil {
		return false, err
	}
	f.node = drawElement(f.random, f.members)
	f.nodes.allowExit(f.node.ID, removalExit)
	spare, err := f.cluster.AddSpare()
	if err = errors.Join(err, f.cluster.KillNode(f.node.ID)); err != nil {
		return false, err
	}
	f.events.Printf("node %d of group %d is dead, and spare %d has started", f.node.ID, f.node.Group, spare.ID)
	waitForMembers := func(condition string, isMet func(hasOld, hasSpare bool) bool) error {
		return f.waitUntil(fmt.Sprintf("spare %d %s", spare.ID, condition), func(ctx context.Context) error {
			members, err := f.getMembers(ctx)
			if err == nil && !isMet(members[f.node.ID] != nil, members[spare.ID] != nil) {
				err = fmt.Errorf("the members are %v", members)
			}
			return err
		})
	}
	if err := waitForMembers("is a member", func(_, hasSpare bool) bool { return hasSpare }); err != nil {
		return false, err
	}
	for range 1 + f.random.IntN(3) {
		if err := f.disturbReplacement(spare); err != nil {
			return false, err
		}
	}
	if err := errors.Join(waitForMembers("has replaced the dead node", func(hasOld, hasSpare bool) bool { return hasSpare && !hasOld }),
		f.waitForReadiness(spare)); err != nil {
		return false, err
	}
	// The replaced node returns, and must exit by itself.
	if err := errors.Join(f.cluster.StartNode(f.node.ID), f.waitForExit()); err != nil {
		return false, err
	}
	spare.Group = f.node.Group
	return true, f.recordReplacement(spare)
}

func (f *fault) disturbReplacement(spare localcluster.Node) error {
	f.sleep(drawDuration(f.random, shortOutage))
	restart := func(node localcluster.Node, stop func(uint64) error, change func() error) error {
		return errors.Join(stop(node.ID), change(), f.cluster.StartNode(node.ID), f.waitForHealth(node))
	}
	keepDisk := func() error { return nil }
	switch f.random.IntN(4) {
	case 0:
		f.events.Printf("killing spare %d", spare.ID)
		return restart(spare, f.cluster.KillNode, keepDisk)
	case 1:
		f.events.Printf("wiping spare %d", spare.ID)
		return restart(spare, f.cluster.KillNode, func() error { return os.RemoveAll(spare.DataDirectory) })
	case 2:
		leaders := f.nodes.listMembers(func(node localcluster.Node) bool {
			return node.ID == f.nodes.leaders[controlGroup] && node.ID != f.node.ID
		})
		if len(leaders) == 0 {
			return nil
		}
		f.events.Printf("killing control leader %d", leaders[0].ID)
		return errors.Join(restart(leaders[0], f.cluster.KillNode, keepDisk), f.waitForReadiness(leaders[0]))
	}
	peer := drawElement(f.random, f.listPeers(f.node))
	return errors.Join(restart(peer, f.cluster.TerminateNode, func() error {
		_, err := f.rebootHost(peer)
		return err
	}), f.waitForReadiness(peer))
}
