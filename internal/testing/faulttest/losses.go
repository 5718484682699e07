package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// The faults in this file cost a node data. Each returns once the node has caught up.

// stopDelay lets the system calls of a paused process finish.
const stopDelay = 100 * time.Millisecond

// changeDisk calls change while the node is down. If the log can become older without being empty, the
// node starts with its peers up: an old disk whose peers are down cannot be detected.
func (f *fault) changeDisk(needsPeers bool, change func() error) error {
	if err := f.cluster.KillNode(f.node.ID); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	f.waitForOutage()
	if needsPeers {
		if err := f.protectPeers(f.node); err != nil {
			return err
		}
	}
	if err := f.cluster.StartNode(f.node.ID); err != nil {
		return err
	}
	for f.random.IntN(3) == 0 {
		f.sleep(drawDuration(f.random, mediumOutage))
		f.events.Printf("killing node %d during its recovery", f.node.ID)
		if err := errors.Join(f.cluster.KillNode(f.node.ID), f.cluster.StartNode(f.node.ID)); err != nil {
			return err
		}
		f.addCount(sectionRecoveries, "interrupted by a kill", 1)
	}
	return f.waitForReadiness(f.node)
}

func (f *fault) waitForReadiness(node localcluster.Node) error {
	return f.waitUntil(fmt.Sprintf("node %d is ready", node.ID),
		func(ctx context.Context) error { return checkReady(ctx, node) })
}

func (f *fault) wipeDisk() (bool, error) {
	return true, f.changeDisk(false, func() error { return os.RemoveAll(f.node.DataDirectory) })
}

// restoreOldDisk restores an image, because the detection of a file copy would hide a failure of the other checks.
func (f *fault) restoreOldDisk() (bool, error) {
	return true, f.restoreEarlierCopy(func() error { return faultinject.ConvertToDiskImage(f.node.DataDirectory) })
}

// restoreEarlierCopy restores a copy that it takes a moment before, or the one from an earlier fault. It calls
// changeHost while the node is down.
func (f *fault) restoreEarlierCopy(changeHost func() error) error {
	directory, oldDirectory := f.node.DataDirectory, f.node.DataDirectory+".old"
	if _, err := os.Stat(oldDirectory); err != nil || f.random.IntN(2) == 0 {
		err = f.cluster.PauseNode(f.node.ID)
		f.sleep(stopDelay)
		if err = errors.Join(err, replaceDirectory(oldDirectory, directory),
			f.cluster.ResumeNode(f.node.ID)); err != nil {
			return err
		}
		f.waitForOutage()
	}
	return f.changeDisk(true, func() error { return errors.Join(replaceDirectory(directory, oldDirectory), changeHost()) })
}

// damageLog damages the log of a running node or one that is down. Only a start reads all of a log.
func (f *fault) damageLog(damage damageFunction) (hasFired bool, err error) {
	change := func() (err error) {
		hasFired, err = f.damageFiles("log", damage)
		return err
	}
	if f.random.IntN(2) == 0 {
		err = change()
		f.waitForOutage()
		change = func() error { return nil }
	}
	err = errors.Join(err, f.changeDisk(true, change))
	return hasFired, err
}

// damageData damages staged files or store files, of a running node or one that is down.
func (f *fault) damageData(subdirectory string, damage damageFunction) (hasFired bool, err error) {
	change := func() (err error) {
		hasFired, err = f.damageFiles(subdirectory, damage)
		return err
	}
	// Nothing rescans the control group's store, so damage there would accumulate on every replica.
	if f.node.Group == controlGroup {
		return false, nil
	}
	if f.random.IntN(2) == 0 {
		err = f.changeDisk(false, change)
	} else {
		err = change()
	}
	// Damage stays latent until a read finds it. An applied staged file is a link to a store's file.
	for _, partition := range f.partitions {
		err = errors.Join(err, f.waitUntil(fmt.Sprintf("node %d has rescanned %s", f.node.ID, partition.name),
			func(ctx context.Context) error {
				if !partition.hasRangeIn(f.node.Group) {
					return nil
				}
				verification, err := f.verifyPartition(ctx, partition)
				for _, replica := range verification.GetReplicas() {
					if replica.NodeId == f.node.ID && replica.Error != "" {
						return errors.New(replica.Error)
					}
				}
				return err
			}))
	}
	return hasFired, errors.Join(err, f.waitForReadiness(f.node))
}

// replaceNode replaces a node that is running, or one that is lost.
func (f *fault) replaceNode() (bool, error) {
	old := f.node
	f.nodes.allowExit(old.ID, removalExit)
	isLost := f.random.IntN(2) == 0
	if isLost {
		if err := f.cluster.KillNode(old.ID); err != nil {
			return false, err
		}
	}
	added, err := f.cluster.AddNode(old.Group)
	if err != nil {
		return false, err
	}
	f.events.Printf("node %d replaces node %d; lost: %t", added.ID, old.ID, isLost)
	request := &bulkmoverpb.ReplaceNodeRequest{
		OldNodeId: old.ID, NewNode: &bulkmoverpb.NodeAddress{Id: added.ID, Address: added.Address},
	}
	err = f.waitUntil(fmt.Sprintf("node %d has replaced node %d", added.ID, old.ID), func(ctx context.Context) error {
		members, err := f.getMembers(ctx)
		if err == nil && members[added.ID] == nil {
			_, err = f.admin.ReplaceNode(ctx, request)
		} else if err == nil && members[old.ID] == nil {
			return checkReady(ctx, added)
		}
		return errors.Join(err, fmt.Errorf("the members are %v", members))
	})
	if err = errors.Join(err, f.waitForExit()); err != nil {
		return false, err
	}
	return true, f.recordReplacement(added)
}

// recordReplacement follows the exit of the fault's node.
func (f *fault) recordReplacement(added localcluster.Node) error {
	old := f.node
	// handleNodeExit runs after the exit is visible, and needs the allowance.
	f.sleep(stopDelay)
	f.nodes.update(func() { delete(f.nodes.members, old.ID) })
	f.nodes.add(added)
	return errors.Join(os.RemoveAll(old.DataDirectory), os.RemoveAll(old.DataDirectory+".old"))
}
