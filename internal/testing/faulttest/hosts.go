package faulttest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/porchester-graph/bulkmover/internal/storage/syncmarker"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// The faults in this file reboot hosts, and start nodes on other directories than their current ones. No operator
// accepts such a directory: the current one returns, so every acknowledged write must remain.

const (
	// The suffixes of a data directory that is not mounted, and of an earlier copy.
	unmountedSuffix, copySuffix = ".unmounted", ".copy"

	// A copy lacks this many versions, which exceeds the writes that can be in its log without an acknowledgement.
	minLostVersionCount = 30
	// minSubstituteDuration lets a group that wrongly starts on substitute directories elect a leader and answer.
	minSubstituteDuration = 3 * time.Second
)

// rebootHost deletes the sync marker of a node that is down, and reports whether that had a position.
func (f *fault) rebootHost(node localcluster.Node) (hadMarker bool, err error) {
	marker, err := syncmarker.Open(node.DataDirectory, f.cluster.GetClusterID(), node.ID)
	if err != nil {
		return false, err
	}
	position, err := marker.ReadPosition()
	f.events.Printf("rebooting the host of node %d", node.ID)
	return position != syncmarker.Position{}, errors.Join(err, marker.Close(), syncmarker.Remove(node.DataDirectory))
}

func (f *fault) rebootAtRandom(node localcluster.Node) (err error) {
	if f.random.IntN(2) == 0 {
		_, err = f.rebootHost(node)
	}
	return err
}

func (f *fault) rebootNode() (hasFired bool, err error) {
	err = f.changeDisk(false, func() (err error) {
		hasFired, err = f.rebootHost(f.node)
		return err
	})
	return hasFired, err
}

func (f *fault) restoreOldDiskAcrossReboot() (hasFired bool, err error) {
	err = f.restoreEarlierCopy(func() (err error) {
		hasFired, err = f.rebootHost(f.node)
		return err
	})
	return hasFired, err
}

func unmountVolume(node localcluster.Node) error {
	return os.Rename(node.DataDirectory, node.DataDirectory+unmountedSuffix)
}

func mountVolume(node localcluster.Node) error {
	return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(node.DataDirectory+unmountedSuffix, node.DataDirectory))
}

// unmountNodeVolume starts a node on an empty directory. Its volume returns during or after its new join.
func (f *fault) unmountNodeVolume() (bool, error) {
	if err := errors.Join(f.cluster.KillNode(f.node.ID), unmountVolume(f.node), f.rebootAtRandom(f.node),
		f.cluster.StartNode(f.node.ID), f.waitForHealth(f.node)); err != nil {
		return false, err
	}
	f.waitForOutage()
	return true, f.changeDisk(true, func() error { return errors.Join(mountVolume(f.node), f.rebootAtRandom(f.node)) })
}

func (f *fault) waitForHealth(node localcluster.Node) error {
	return f.waitUntil(fmt.Sprintf("node %d answers", node.ID), func(ctx context.Context) error {
		_, err := fetchPage(ctx, node, "/healthz")
		return err
	})
}

// applyToMembers calls action for the claimed nodes in a random order, until the first error.
func (f *fault) applyToMembers(action func(localcluster.Node) error) error {
	for _, index := range f.random.Perm(len(f.members)) {
		if err := action(f.members[index]); err != nil {
			return fmt.Errorf("node %d: %w", f.members[index].ID, err)
		}
	}
	return nil
}

// restartMembers kills all claimed nodes, calls change for each, and starts them over about one short outage.
func (f *fault) restartMembers(change func(localcluster.Node) error) error {
	if err := f.applyToMembers(func(node localcluster.Node) error { return f.cluster.KillNode(node.ID) }); err != nil {
		return err
	}
	if err := f.applyToMembers(change); err != nil {
		return err
	}
	return f.applyToMembers(func(node localcluster.Node) error {
		f.sleep(drawDuration(f.random, shortOutage))
		return f.cluster.StartNode(node.ID)
	})
}

// rebootMembers has fired if every claimed node has lost a marker.
func (f *fault) rebootMembers() (bool, error) {
	hasFired := true
	if err := f.restartMembers(func(node localcluster.Node) error {
		hadMarker, err := f.rebootHost(node)
		hasFired = hasFired && hadMarker
		return err
	}); err != nil {
		return false, err
	}
	return hasFired, f.applyToMembers(f.waitForReadiness)
}

// runOnSubstitutes unmounts the volume of each claimed node, calls prepare, and runs the node on what that leaves.
// It requires that the data group does not become ready without its acknowledged writes, and then undoes the change.
func (f *fault) runOnSubstitutes(prepare func(localcluster.Node) error) error {
	if err := f.restartMembers(func(node localcluster.Node) error {
		return errors.Join(unmountVolume(node), prepare(node))
	}); err != nil {
		return err
	}
	if err := f.applyToMembers(f.waitForHealth); err != nil {
		return err
	}
	f.sleep(minSubstituteDuration)
	f.waitForOutage()
	if err := f.applyToMembers(f.requireNotReady); err != nil {
		return err
	}
	f.events.Printf("the volumes of group %d return", f.node.Group)
	if err := f.restartMembers(func(node localcluster.Node) error {
		if node.Group != controlGroup {
			return errors.Join(mountVolume(node), f.rebootAtRandom(node))
		}
		// Empty control nodes form a group, whose sync markers would make the volumes wait for an operator.
		_, err := f.rebootHost(node)
		return errors.Join(err, mountVolume(node))
	}); err != nil {
		return err
	}
	return f.applyToMembers(f.waitForReadiness)
}

func (f *fault) requireNotReady(node localcluster.Node) error {
	ctx, cancel := context.WithTimeout(f.ctx, callTimeout)
	defer cancel()
	if node.Group != controlGroup && checkReady(ctx, node) == nil {
		return errors.New("it is ready although every directory of its group lacks acknowledged writes")
	}
	return nil
}

func (f *fault) unmountGroupVolumes() (bool, error) {
	return true, f.runOnSubstitutes(f.rebootAtRandom)
}

// copyMemberDisks copies the data directory of each claimed node, all at one instant.
func (f *fault) copyMemberDisks() error {
	err := f.applyToMembers(func(node localcluster.Node) error { return f.cluster.PauseNode(node.ID) })
	f.sleep(stopDelay)
	return errors.Join(err, f.applyToMembers(func(node localcluster.Node) error {
		return replaceDirectory(node.DataDirectory+copySuffix, node.DataDirectory)
	}), f.applyToMembers(func(node localcluster.Node) error { return f.cluster.ResumeNode(node.ID) }))
}

// restoreGroupCopies runs the claimed nodes on copies that are from one instant, and lack acknowledged writes.
func (f *fault) restoreGroupCopies(isRebooted bool) (bool, error) {
	if err := f.applyToMembers(f.waitForReadiness); err != nil {
		return false, err
	}
	if err := errors.Join(f.copyMemberDisks(), f.waitForWrites(f.node.Group)); err != nil {
		return false, err
	}
	return true, f.runOnSubstitutes(func(node localcluster.Node) (err error) {
		if isRebooted {
			_, err = f.rebootHost(node)
		}
		return errors.Join(err, os.Rename(node.DataDirectory+copySuffix, node.DataDirectory))
	})
}

// waitForWrites returns once the group's fixed partition has advanced by minLostVersionCount.
func (f *fault) waitForWrites(group uint64) error {
	for _, partition := range f.partitions[movingPartitionCount:] {
		if partition.isSplitting || !partition.hasRangeIn(group) {
			continue
		}
		expectedVersion := partition.raiseVersion(0) + minLostVersionCount
		return f.waitUntil(partition.name+" takes writes", func(context.Context) error {
			if version := partition.raiseVersion(0); version < expectedVersion {
				return fmt.Errorf("its version is %d; expected %d", version, expectedVersion)
			}
			return nil
		})
	}
	return fmt.Errorf("group %d has no fixed partition", group)
}
