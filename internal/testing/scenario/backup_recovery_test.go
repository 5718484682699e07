package scenario

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/backup"
)

// acceptOldDisks starts the nodes of group, whose disks are old, and returns once it serves again.
func (c *testCluster) acceptOldDisks(group uint64) {
	c.applyToNodes(c.StartNode, listInitialMembers(group)...)
	c.waitUntil(func() error { return c.tryCommand("group accept-restore %d --yes", group) })
	c.waitUntilCurrent(group)
}

// The restored group uses the log indexes of the earlier backup again, for other writes.
func TestBackupStartsAgainAfterForcedRecovery(t *testing.T) {
	c, target, records, _ := startBackedUpCluster(t)
	restoreGroup := c.backUpGroup(sourceGroup)
	abandoned := &recordSet{cluster: c, partition: "p", values: map[string]string{}, random: records.random}
	abandoned.putRandomRecords(0, smallKeyCount, 10)
	target.createBackup("p")
	c.waitUntilRecorded(listInitialMembers(sourceGroup)...)

	running := c.newBackupTarget()
	running.runAtFile(10, func() {
		restoreGroup()
		c.acceptOldDisks(sourceGroup)
		for index := range 20 {
			records.putRecord(formatRecordKey(index), "after the recovery")
		}
	})
	running.checkRestore(running.createBackup("p").Manifest, "during", destinationGroup, records)
	running.requireNotice("restored from old disks")
	target.checkRestore(target.createBackup("p").Manifest, "after", destinationGroup, records)
	target.requireNotice("restored from old disks")
}

func TestRestoreContinuesAfterForcedRecovery(t *testing.T) {
	for name, testCase := range map[string]struct {
		group            uint64
		hasEarlierChunks bool
	}{
		"destination without it": {destinationGroup, false}, "destination with a part": {destinationGroup, true}, "control": {controlGroup, true},
	} {
		t.Run(name, func(t *testing.T) {
			c, target, records, manifest := startBackedUpCluster(t)
			if testCase.hasEarlierChunks {
				target.interruptRestore(manifest, backup.RestoreOptions{Name: "restored", Group: destinationGroup}, 15)
			}
			restoreGroup := c.backUpGroup(testCase.group)
			target.runAtFile(20, func() {
				c.waitUntilRecorded(listInitialMembers(destinationGroup)...)
				restoreGroup()
				c.acceptOldDisks(testCase.group)
				c.requireAbsent("restored")
			})
			target.checkRestore(manifest, "restored", destinationGroup, records)
			c.waitForCleanUp(destinationGroup, 1)
		})
	}
}

// The control group's disks lack the commit, so their restore would expire.
func TestCommittedRestoreOutlastsOldControlDisks(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "restored", Group: destinationGroup}, 15)
	restoreControl := c.backUpGroup(controlGroup)
	restored := target.checkRestore(manifest, "restored", destinationGroup, records)
	restored.putRecord("acknowledged", "value")
	restoreControl()
	c.acceptOldDisks(controlGroup)
	c.waitUntil(func() error { return c.tryCommand("partition show restored") })
	restored.checkRecords(destinationGroup)
	c.requireCommandFailure("already exists", "partition create restored --group %d", sourceGroup)
}

func TestRebuildEndsRestore(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	target.runAtFile(20, func() {
		c.waitUntilRecorded(listInitialMembers(destinationGroup)...)
		c.applyToNodes(c.destroyNode, listInitialMembers(destinationGroup)...)
		c.applyToNodes(c.StartNode, listInitialMembers(destinationGroup)...)
		c.rebuildGroup(destinationGroup)
		c.waitUntilCurrent(destinationGroup)
	})
	if err := target.tryRestore(manifest, "restored", destinationGroup); err == nil || !strings.Contains(err.Error(), "has ended") {
		t.Fatalf("the restore into a group that was rebuilt meanwhile returned %v", err)
	}
	c.requireAbsent("restored")
	target.checkRestore(manifest, "restored", destinationGroup, records)
}

// The group's disks have part of a restore that was committed later.
func TestPartOfCommittedRestoreIsNotServedAfterForcedRecovery(t *testing.T) {
	c, target, records, manifest := startBackedUpCluster(t)
	target.interruptRestore(manifest, backup.RestoreOptions{Name: "restored", Group: destinationGroup}, 15)
	restoreGroup := c.backUpGroup(destinationGroup)
	c.requireNoError(target.tryRestore(manifest, "restored", destinationGroup))
	c.waitUntilRecorded(listInitialMembers(destinationGroup)...)
	restoreGroup()
	c.acceptOldDisks(destinationGroup)
	for _, id := range listInitialMembers(destinationGroup) {
		if response, err := c.readDirectly(id, "restored"); err == nil {
			t.Fatalf("node %d answered a read with {%v}", id, response)
		}
	}
	c.requireCommandFailure(`partition "restored"`, "backup create --all %s", t.TempDir())
	c.runCommand("partition drop restored --yes")
	target.checkRestore(manifest, "restored", destinationGroup, records)
	c.waitForCleanUp(destinationGroup, 1)
}

func TestFilesAreRefusedBeforeTheFinalization(t *testing.T) {
	c, directory := startUnfinalizedCluster(t), t.TempDir()
	c.newRecordSet("p", sourceGroup).putRecord("key", "value")
	input, output := filepath.Join(directory, "records.csv"), filepath.Join(directory, "backups")
	c.requireNoError(os.WriteFile(input, []byte("key,value\na,1\n"), 0o600))
	commands := []string{
		"backup create p " + output, "backup create --all " + output, "load loaded --group 1 " + input,
		"backup restore ../../backup/repository/testdata/format1 restored --group 1",
	}
	for _, command := range commands {
		c.requireCommandFailure("cluster finalize-upgrade", "%s", command)
	}
	if _, err := os.Stat(output); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("a refused backup has created %s: %v", output, err)
	}
	c.waitUntil(func() error { return c.tryCommand("cluster finalize-upgrade") })
	for _, command := range commands {
		c.runCommand("%s", command)
	}
}
