package scenario

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/testing/previousrelease"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// documentedCommand is a command line with the variables of commandRun.
type documentedCommand struct {
	// requiredVersion is the cluster version below which the command must be refused. Its release introduced the command.
	requiredVersion uint32
	line            string
	expectedText    string
}

// documentedCommands runs in order. The commands that recover a group or change its members have tests of their own.
var documentedCommands = []documentedCommand{
	{4, "status", "LEADER"},
	{4, "top", "GROUP"},
	{4, "partition create $NAME --group 1", "group 1"},
	{4, "import $NAME $DIRECTORY/records.jsonl", ""},
	{4, "put $NAME deleted value", ""},
	{4, "delete $NAME deleted", ""},
	{4, "get $NAME b", "second"},
	{4, "scan $NAME", "second"},
	{4, "partition show $NAME", "$NAME"},
	{4, "partition list", "$NAME"},
	{4, "partition verify $NAME", ""},
	{4, "move start $NAME --to 2 --dry-run", ""},
	{4, "move start $NAME --to 2 --cutover manual --detach --json", `"id"`},
	{4, "move cancel $MOVE", ""},
	{4, "move start $NAME --to 2 --cutover manual --keep-source 1h --detach --json", `"id"`},
	{4, "move pause $MOVE", ""},
	{4, "move set-rate $MOVE 40MB/s", ""},
	{4, "move resume $MOVE", ""},
	{4, "move status $MOVE", "$NAME"},
	{4, "move list", "$NAME"},
	{4, "move cutover $MOVE", ""},
	{4, "move wait $MOVE", ""},
	{4, "move reverse $MOVE", ""},
	{4, "move start $NAME --to 2 --keep-source 1h --json", `"id"`},
	{4, "move finalize $MOVE", ""},
	{4, "group drain 2 --window 0", ""},
	{4, "group undrain 2", ""},
	{4, "rebalance plan --by size --window 0 --output $DIRECTORY/plan.json", ""},
	{4, "rebalance apply $DIRECTORY/plan.json", ""},
	{5, "top --keys", ""},
	{5, "partition create $NAME-prefixed --group 1 --atomic-prefix key", ""},
	{5, "partition set $NAME --atomic-prefix key", ""},
	{5, "partition split $NAME --at b", ""},
	{5, "backup create $NAME $DIRECTORY/backups --max-rate 10MB/s", ""},
	{5, "backup restore $BACKUPS $NAME-restored --partition split --group 2", "group 2"},
	{5, "load $NAME-loaded $DIRECTORY/records.jsonl --group 2", "group 2"},
	{6, "partition merge $NAME --at b", ""},
	{6, "partition create $NAME-anywhere", ""},
	{6, "backup restore $BACKUPS $NAME-anywhere --partition split", ""},
	{6, "load $NAME-anywhere $DIRECTORY/records.jsonl", ""},
	{6, "balancer enable", ""},
	{6, "balancer disable", ""},
	{6, "balancer set --max-rate 80MB/s", ""},
	{6, "balancer pin $NAME", ""},
	{6, "balancer unpin $NAME", ""},
	{6, "group rebuild 0 --dry-run", ""},
	{4, "import $NAME $DIRECTORY/records.jsonl", ""},
}

// commandRun is one pass through documentedCommands, with a partition of its own.
type commandRun struct {
	cluster *testCluster
	binary  string
	// binaryVersion is the highest cluster version that binary supports.
	binaryVersion, activeVersion uint32
	fixture                      *upgradeFixture
	variables                    map[string]string
}

var commandRecords = map[string]string{"a": "first", "b": "second"}

func (c *testCluster) runBinary(binary, commandLine string) (output string, _ error) {
	words := append(strings.Fields(commandLine), "--endpoints", strings.Join(c.GetEndpoints(), ","))
	command := exec.CommandContext(c.newContext(), binary, words...)
	var messages strings.Builder
	command.Stderr = &messages
	printed, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %s: %w\n%s%s", filepath.Base(binary), commandLine, err, printed, &messages)
	}
	return string(printed), err
}

func (r commandRun) checkCommand(command documentedCommand) {
	c := r.cluster
	expand := func(text string) string {
		return os.Expand(text, func(name string) string { return r.variables[name] })
	}
	output, err := c.runBinary(r.binary, expand(command.line))
	if command.requiredVersion > r.activeVersion {
		if text := fmt.Sprint(err); !strings.Contains(text, "exit status 1") || !strings.Contains(text,
			fmt.Sprintf("the active version is %d; upgrade every node, and then run 'bulkmover cluster finalize-upgrade'", r.activeVersion)) {
			c.t.Errorf("%q gave %v; expected the refusal of cluster version %d", expand(command.line), err, r.activeVersion)
		}
		return
	}
	if c.requireNoError(err); !strings.Contains(output, expand(command.expectedText)) {
		c.t.Fatalf("%q printed no %q:\n%s", expand(command.line), expand(command.expectedText), output)
	}
	if command.expectedText == `"id"` {
		var move struct{ ID uint64 }
		c.requireNoError(json.Unmarshal([]byte(output), &move))
		r.variables["MOVE"] = fmt.Sprint(move.ID)
	}
}

// checkCommands returns the partitions that it has filled.
func (r commandRun) checkCommands(name, directory string) (partitions []*recordSet) {
	r.variables = map[string]string{"NAME": name, "DIRECTORY": directory, "BACKUPS": r.fixture.extractBackups(r.cluster.t)}
	for _, command := range documentedCommands {
		if command.requiredVersion <= r.binaryVersion {
			r.checkCommand(command)
		}
	}
	partitions = []*recordSet{{cluster: r.cluster, partition: name, values: commandRecords}}
	if r.activeVersion < clusterpb.ClusterVersion5 {
		return partitions
	}
	return append(partitions, &recordSet{cluster: r.cluster, partition: name + "-loaded", values: commandRecords},
		&recordSet{cluster: r.cluster, partition: name + "-restored", values: r.fixture.BackupRecords})
}

// writeCommandInputs returns a directory that has commandRecords as a file.
func writeCommandInputs(t *testing.T) (directory string) {
	directory = t.TempDir()
	var lines []byte
	for key, value := range commandRecords {
		lines = fmt.Appendf(lines, "{\"key\":%q,\"value\":%q}\n", key, value)
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "records.jsonl"), lines, 0o600))
	return directory
}

func TestEachCommandWorksOrIsRefusedBeforeTheFinalization(t *testing.T) {
	runForEachRelease(t, checkCommandsBeforeFinalization)
}

func checkCommandsBeforeFinalization(t *testing.T, release previousrelease.Release) {
	previousBinary := getReleaseBinary(t, release)
	t.Parallel()
	testslot.Acquire(t)
	c, directory := startClusterWithBinary(t, previousBinary, t.TempDir()), writeCommandInputs(t)
	current := commandRun{
		cluster: c, binary: binaryPath, binaryVersion: clusterpb.MaxClusterVersion, activeVersion: release.ClusterVersion,
		fixture: openUpgradeFixture(t, "testdata/upgrade/"+previousrelease.Fourth.Commit+".zip"),
	}
	previous := current
	previous.binary, previous.binaryVersion = previousBinary, release.ClusterVersion
	partitions := current.checkCommands("previous-nodes", directory)

	// Each group keeps one follower of the previous release, which stops at any entry that it cannot read.
	upgradedIDs := slices.Concat(listNodesAt(0), listNodesAt(1))
	c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(0)...)
	c.switchBinary(c.TerminateNode, binaryPath, listNodesAt(1)...)
	c.makeLeaders(listNodesAt(0)...)
	partitions = append(partitions, current.checkCommands("upgraded-leaders", directory)...)
	partitions = append(partitions, previous.checkCommands("previous-command", directory)...)

	c.switchBinary(c.KillNode, previousBinary, upgradedIDs...)
	if release.ClusterVersion >= clusterpb.ClusterVersion5 {
		// The previous release reads a backup that the present one has written.
		c.requireOutput(previousBinary, "backup restore "+directory+"/backups copy --partition upgraded-leaders --group 2", "")
		partitions = append(partitions, &recordSet{cluster: c, partition: "copy", values: commandRecords})
	}
	for _, records := range partitions {
		records.checkScan()
		c.requireOutput(previousBinary, "partition verify "+records.partition, "")
		c.requireOutput(previousBinary, "partition drop --yes "+records.partition, "")
	}
	c.requireNoStorageError()
}

func TestMembersAndGroupsChangeBeforeTheFinalization(t *testing.T) {
	runForEachRelease(t, checkMembershipBeforeFinalization)
}

// A node of the previous release replaces an upgraded one, and the reverse.
func checkMembershipBeforeFinalization(t *testing.T, release previousrelease.Release) {
	c := startUnfinalizedClusterOf(t, release)
	records := c.newRecordSet("resident", sourceGroup)
	records.putRandomRecords(0, 100, 1)
	replacedID := listInitialMembers(sourceGroup)[2]
	for _, binary := range []string{getReleaseBinary(t, release), binaryPath} {
		added, err := c.AddNode(sourceGroup)
		c.requireNoError(err)
		c.SetBinary(added.ID, binary)
		c.applyToNodes(c.KillNode, added.ID)
		c.applyToNodes(c.StartNode, added.ID)
		c.allowedExits.Store(replacedID, true)
		c.runCommand("node replace %d --with %d=%s", replacedID, added.ID, added.Address)
		c.waitUntilExited(replacedID)
		c.checkReplicas(records.partition, sourceGroup)
		replacedID = added.ID
	}
	c.runCommand("group drain %d --window 0", sourceGroup)
	c.waitUntil(func() error { return c.tryCommand("group remove %d", sourceGroup) }) // The source first releases its copy.
	records.checkRecords(destinationGroup)
	c.waitForClusterVersion(release.ClusterVersion, controlGroup, destinationGroup)
}
