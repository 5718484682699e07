package scenario

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/testing/faultinject"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
	"github.com/porchester-graph/bulkmover/move/keyrange"
)

// fixturePortTimeout is how long a test waits for concurrent runs of itself to release a fixture's ports.
const fixturePortTimeout = 5 * time.Minute

var storageErrorLine = regexp.MustCompile(`.*level=ERROR.*(store|Raft log).*`)

// upgradeFixture is an archive of scripts/make_upgrade_fixture.py: the data directories of a killed cluster.
type upgradeFixture struct {
	files    fs.FS
	BasePort int `json:"base_port"`
	// MoveIDs and Records are by partition name.
	MoveIDs         map[string]uint64            `json:"move_ids"`
	Records         map[string]map[string]string `json:"records"`
	RepairingNodeID int                          `json:"repairing_node_id"`
	// BackupRecords are those of the latest backup of partition "split". The first three releases have neither.
	BackupRecords map[string]string `json:"backup_records"`
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openUpgradeFixture(t *testing.T, path string) *upgradeFixture {
	archive, err := zip.OpenReader(path)
	requireNoError(t, err)
	t.Cleanup(func() { _ = archive.Close() })
	fixture := &upgradeFixture{files: archive}
	for _, name := range []string{"layout.json", "expected.json"} {
		content, err := fs.ReadFile(archive, name)
		requireNoError(t, err)
		requireNoError(t, json.Unmarshal(content, fixture))
	}
	return fixture
}

func (f *upgradeFixture) extractFiles(t *testing.T) (directory string) {
	directory = t.TempDir()
	requireNoError(t, os.CopyFS(directory, f.files))
	// A node would notice that its files are copies.
	nodeDirectories, err := filepath.Glob(filepath.Join(directory, "node-*"))
	requireNoError(t, err)
	for _, nodeDirectory := range nodeDirectories {
		requireNoError(t, faultinject.ConvertToDiskImage(nodeDirectory))
	}
	return directory
}

func (f *upgradeFixture) extractBackups(t *testing.T) (directory string) {
	backups, err := fs.Sub(f.files, "backups")
	requireNoError(t, err)
	directory = t.TempDir()
	requireNoError(t, os.CopyFS(directory, backups))
	return directory
}

// reservePorts excludes other runs of the test, because the nodes must listen on the addresses that they have stored.
// No node listens on the base port itself, so its reservation serves as the lock.
func (f *upgradeFixture) reservePorts(t *testing.T) {
	for deadline := time.Now().Add(fixturePortTimeout); ; time.Sleep(pollInterval) {
		release, err := localcluster.ReservePort(f.BasePort)
		if err == nil {
			t.Cleanup(release)
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", fixturePortTimeout, err)
		}
	}
}

// requireUnfinishedRepair checks, on a copy, that the fixture has a store that a repair has filled in part.
func (f *upgradeFixture) requireUnfinishedRepair(t *testing.T) {
	nodeDirectory := filepath.Join(f.extractFiles(t), "node-"+strconv.Itoa(f.RepairingNodeID))
	directories, err := filepath.Glob(filepath.Join(nodeDirectory, "stores", "*"))
	requireNoError(t, err)
	engine := partition.NewEngine(partition.EngineConfig{})
	defer engine.Close()
	for _, directory := range directories {
		store, err := engine.Open(directory)
		requireNoError(t, err)
		if state := store.GetState(); state.Repair != nil && state.Summary.KeyCount > 0 &&
			!keyrange.IsFull(state.Coverage) {
			return
		}
	}
	t.Fatalf("node %d has no store with an unfinished repair", f.RepairingNodeID)
}

// The name of each partition of the fixture is its state when the cluster was killed.
func TestDataOfEarlierReleaseOpensAndCompletes(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/upgrade/*.zip")
	if len(paths) == 0 {
		t.Fatal("testdata/upgrade has no fixture")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			fixture := openUpgradeFixture(t, path)
			fixture.requireUnfinishedRepair(t)
			fixture.reservePorts(t)
			checkUpgradedCluster(startClusterIn(t, fixture.extractFiles(t)), fixture)
		})
	}
}

func checkUpgradedCluster(c *testCluster, fixture *upgradeFixture) {
	partitions, moveIDs := map[string]*recordSet{}, fixture.MoveIDs
	for name, values := range fixture.Records {
		partitions[name] = &recordSet{cluster: c, partition: name, values: values, random: rand.NewChaCha8([32]byte{})}
		partitions[name].checkScan()
		if name == "split" {
			partitions[name].putSingleRecords(0, 1000, 100)
		} else {
			partitions[name].putRandomRecords(0, 1000, 100)
		}
	}
	listed, err := c.admin.ListPartitions(c.newContext(), &bulkmoverpb.ListPartitionsRequest{})
	if len(listed.GetPartitions()) != len(partitions) {
		c.t.Fatalf("the partitions are %v (error: %v); expected %d", listed, err, len(partitions))
	}
	c.waitForState(moveIDs["paused"], statePaused)
	c.waitForState(moveIDs["ready"], stateReady)
	for _, name := range []string{"paused", "ready"} {
		c.finishMove(moveIDs[name])
	}
	// These two need no command.
	c.waitForCompletion(moveIDs["copying"])
	c.waitForCompletion(moveIDs["queued"])
	if fixture.BackupRecords == nil {
		c.waitForClusterVersion(clusterpb.ClusterVersion4, allGroups...)
	} else {
		c.waitForClusterVersion(clusterpb.ClusterVersion5, allGroups...)
	}
	commands := []string{fmt.Sprint("move reverse ", moveIDs["kept"]), "cluster finalize-upgrade"}
	if strings.Contains(c.t.Name(), previousrelease.Third.Commit) {
		slices.Reverse(commands) // The fixtures cover both orders.
	}
	for _, command := range commands {
		c.runCommand("%s", command)
	}

	if fixture.BackupRecords != nil {
		checkEarlierBackups(c, fixture, partitions["split"])
	}
	owners := map[string]uint64{"kept": 1, "ready": 1, "copying": 2, "paused": 2, "queued": 2, "repaired": 2}
	for name, group := range owners {
		partitions[name].checkRecords(group)
		c.checkReplicas(name, group)
	}
	c.waitForCleanUp(1, 2)
	c.waitForCleanUp(2, 4)
	c.requireNoStorageError()
}

// checkEarlierBackups restores and continues the fixture's backups, and merges the ranges of split. It leaves neither partition.
func checkEarlierBackups(c *testCluster, fixture *upgradeFixture, split *recordSet) {
	directory := fixture.extractBackups(c.t)
	c.runCommand("backup restore %s restored --partition split --group %d", directory, destinationGroup)
	(&recordSet{cluster: c, partition: "restored", values: fixture.BackupRecords}).checkRecords(destinationGroup)
	c.runCommand("backup create split %s", directory)
	c.runCommand("backup restore %s continued --partition split --group %d", directory, destinationGroup)
	(&recordSet{cluster: c, partition: "continued", values: split.values}).checkRecords(destinationGroup)
	split.mergeAtIndex(50)
	split.checkScan()
	for _, name := range []string{"restored", "continued", "split"} {
		c.checkReplicas(name, c.getPartition(name).Group)
		c.runCommand("partition drop %s --yes", name)
	}
}

// requireNoStorageError finds a node that could not read its log or a store, and has hidden that by copying from its peers.
func (c *testCluster) requireNoStorageError() {
	for _, node := range c.GetNodes() {
		if discarded := c.listFiles(node.ID, "log.discarded"); len(discarded) > 0 {
			c.t.Errorf("node %d discarded its Raft log", node.ID)
		}
		if line := storageErrorLine.FindString(c.readNodeLog(node.ID)); line != "" {
			c.t.Errorf("node %d logged: %s", node.ID, line)
		}
	}
}
