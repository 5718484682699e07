package endtoend

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

// startKillableCluster returns a cluster whose nodes the test stops itself. Group G has the nodes 3G+1 to 3G+3.
func startKillableCluster(t *testing.T, groupCount int) (user, *localcluster.Cluster) {
	t.Parallel()
	testslot.Acquire(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: binaryPath, Directory: t.TempDir(), GroupCount: groupCount,
		NodeArguments: []string{"--election-timeout", "1s"},
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Stop()) })
	return user{&devCluster{Endpoints: cluster.GetEndpoints(), Nodes: cluster.GetNodes()}, t}, cluster
}

// waitForOutput waits until the output of a command matches every pattern.
func (u user) waitForOutput(command string, patterns ...string) {
	u.t.Helper()
	var output []byte
	defer func() { u.t.Logf("%s:\n%s", command, output) }()
	waitUntil(u.t, fmt.Sprintf("%s matches %q", command, patterns), func() bool {
		process := u.newCommand()
		process.Args = append(process.Args, strings.Fields(command)...)
		output, _ = process.CombinedOutput()
		return !slices.ContainsFunc(patterns,
			func(pattern string) bool { return !regexp.MustCompile(pattern).Match(output) })
	})
}

func TestCommandsAndPageDescribeLostQuorum(t *testing.T) {
	u, cluster := startKillableCluster(t, 3)
	u.createPartition("served", 1, 10)
	u.createPartition("lost", 2, 10)
	requireNoError(t, cluster.KillNode(7), cluster.PauseNode(8), cluster.KillNode(12))
	u.waitForOutput("status", `Version \S+\n`, `\n2 +none +1 +-`, `\n7 +2 +\S+ +\w+ +down +-`, `\n8 +2 +\S+ +\w+ +down`,
		`\n9 +2 +\S+ +voter +up +[1-9]`, "Group 2 is unavailable: the control group reaches 1 of its 3 nodes",
		"Node 12 of group 3 does not answer")
	requireContains(t, u.runCommand("partition", "list"), "unavailable: group 2 has no leader")
	listed := u.fetchList("partition", "list")
	u.requireFields(listed[0], object{"name": "lost", "group": 2, "unavailable_reason": "group 2 has no leader"})
	u.requireFields(listed[1], object{"name": "served", "key_count": 10, "unavailable_reason": nil})
	requireContains(t, u.runCommand("top", "--by", "size"), "served")
	u.requireFailure("group 2 has no leader; group 3 has node 12 down", "group", "drain", 1, "--by", "size")
	requireContains(t, u.fetchPage(u.Nodes[8], "/"),
		">7 down<", ">8 down<", ">9 up<", "Group 2 is unavailable", "<bdi>served</bdi>", "group 2 has no leader")

	requireNoError(t, cluster.ResumeNode(8), cluster.KillNode(1), cluster.KillNode(2))
	u.waitForOutput("status --retry-timeout 1s", "No control leader answers",
		u.Nodes[0].Address+" +down", u.Nodes[1].Address+" +down", u.Nodes[2].Address+" +up")
}

func TestSecondDrainDoesNotRefillTheFirstGroup(t *testing.T) {
	u, _ := startKillableCluster(t, 3)
	u.createPartition("a", 1, 10)
	u.createPartition("b", 2, 10)
	u.createPartition("c", 3, 100)
	u.runCommand("group", "drain", 1, "--by", "size")
	u.runCommand("leader", "transfer", 0)
	u.runCommand("group", "drain", 2, "--by", "size")
	for _, partition := range u.fetchList("partition", "list") {
		u.requireFields(partition, object{"group": 3})
	}
	requireContains(t, u.runCommand("status"), "1 (draining)", "2 (draining)")
	u.requireFailure("group 1 is draining", "group", "drain", 3, "--by", "size")
	u.requireFields(u.fetchObject("group", "undrain", 1), object{"draining": false})
	u.runCommand("group", "drain", 3, "--by", "size")
	u.requireFields(u.fetchObject("partition", "show", "c"), object{"group": 1})
}

// startPrometheus scrapes the cluster with the shipped rules, and returns a function that evaluates a query.
func (u user) startPrometheus() (runQuery func(expression string) string) {
	t, directory := u.t, u.t.TempDir()
	rules, err := filepath.Abs(filepath.Join(repositoryRoot, "deploy/alerts.yml"))
	requireNoError(t, err)
	var targets []string
	for _, node := range u.Nodes {
		targets = append(targets, node.HTTPAddress)
	}
	config := fmt.Sprintf(`
global: {scrape_interval: 3s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: bulkmover, static_configs: [{targets: ["%s"]}]}]`, rules, strings.Join(targets, `", "`))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	address := listener.Addr().String()
	requireNoError(t, listener.Close(), os.WriteFile(filepath.Join(directory, "prometheus.yml"), []byte(config), 0o644))
	process := exec.CommandContext(t.Context(), "prometheus", "--config.file=prometheus.yml",
		"--storage.tsdb.path=data", "--web.listen-address="+address)
	process.Dir = directory
	requireNoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })

	return func(expression string) string {
		response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {expression}})
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		var answer struct {
			Error string
			Data  struct{ Result []struct{ Value [2]any } }
		}
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || len(answer.Data.Result) != 1 {
			return fmt.Sprintf("%+v (%v)", answer, err)
		}
		return fmt.Sprint(answer.Data.Result[0].Value[1])
	}
}

func TestAlertAndDashboardCountGroupsThatAreWhollyDown(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("the test needs prometheus")
	}
	u, cluster := startKillableCluster(t, 2)
	runQuery, expressions := u.startPrometheus(), map[string]string{
		"alerts": `count(ALERTS{alertname="BulkmoverGroupHasNoLeader", severity="critical"}) or vector(0)`,
		"groups": `count(bulkmover_registered_group_has_leader)`,
	}
	for _, panel := range decodeJSON[object](t,
		readRepositoryFile(t, "deploy/grafana-dashboard.json")).getList("panels") {
		expression := panel.getList("targets")[0]["expr"].(string)
		expressions[panel["title"].(string)] = strings.ReplaceAll(expression, "$cluster", cluster.GetClusterID())
	}
	waitForValue := func(name string, expected int) {
		t.Helper()
		var actual string
		defer func() { t.Logf("%s: %s", name, actual) }()
		waitUntil(t, fmt.Sprintf("%s is %d", name, expected), func() bool {
			actual = runQuery(expressions[name])
			return actual == fmt.Sprint(expected)
		})
	}
	waitForValue("groups", 3)
	for downGroupCount, killedIDs := range [][]uint64{nil, {7, 8, 9}, {1, 2, 3}, {4, 5, 6}} {
		for _, id := range killedIDs {
			requireNoError(t, cluster.KillNode(id))
		}
		waitForValue("alerts", downGroupCount)
		waitForValue("Groups without a leader", downGroupCount)
		waitForValue("Members down or lagging", 3*downGroupCount)
	}
}
