package endtoend

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestBalancerProposesWhileDisabledAndRelievesOnceEnabled(t *testing.T) {
	t.Parallel()
	u, exports := startOwnCluster(t, t.TempDir(), 2), map[string]string{}
	for _, name := range []string{"a", "b"} {
		exports[name] = u.createPartition(name, 1, 100)
	}
	u.startReads("a", "b")
	u.requireFields(u.fetchObject("balancer", "status"), object{"is_enabled": false, "is_balanced": false, "window_ms": 300_000})
	u.requireExit(u.newCommand("balancer", "enable", "--hours", "22-6"), 2, "22:00-06:00")
	u.requireExit(u.newCommand("balancer", "enable", "--window", "0"), 2, "it must be from 1s")
	u.requireFailure("does not exist", "balancer", "pin", "missing")
	u.requireFailure("does not exist", "balancer", "unpin", "missing")
	u.runCommand("balancer", "pin", "a")
	u.runCommand("balancer", "pin", "b")
	u.runCommand("balancer", "unpin", "b")
	u.runCommand("balancer", "unpin", "b")
	u.requireFields(u.fetchObject("balancer", "set", "--window", "4s"), object{"is_enabled": false, "window_ms": 4000})
	waitUntil(t, "the balancer proposes a move", func() bool { return len(u.fetchObject("balancer", "status").getList("proposed_actions")) > 0 })
	requireContains(t, u.runCommand("balancer", "status"), "is disabled", `Pinned: "a"`)
	requireEqual(t, "the move count while the balancer is disabled", len(u.fetchList("move", "list")), 0)

	u.requireFields(u.fetchObject("balancer", "enable"), object{"is_enabled": true, "window_ms": 4000})
	waitUntil(t, "the cluster is balanced", func() bool { return u.fetchObject("balancer", "status")["is_balanced"] == true })
	moves := u.fetchList("move", "list")
	requireEqual(t, "the move count", len(moves), 1)
	u.requireFields(moves[0], object{"partition": "b", "destination_group": 2, "state": "completed"})
	requireContains(t, fmt.Sprint(moves[0]["balancer_reason"]), "the load of group 1")
	requireContains(t, u.runCommand("balancer", "status"), `move partition "b"`, "from group 1 to 2, because the load of group 1")
	var metrics string
	waitUntil(t, "the metrics report the balance", func() bool {
		metrics = ""
		for _, node := range u.Nodes[:3] {
			metrics += u.fetchPage(node, "/metrics")
		}
		return regexp.MustCompile(`bulkmover_balancer_balanced\S* 1`).MatchString(metrics)
	})
	requireContains(t, metrics, "bulkmover_balancer_max_ratio")
	requireContains(t, u.fetchPage(u.Nodes[3], "/"), "The balancer is enabled", "from group 1 to 2")
	for name, expected := range exports {
		u.requireExport(name, expected)
	}
	u.requireFields(u.fetchObject("balancer", "disable"), object{"is_enabled": false})
}

func TestBalancerNamesAHotKeyInsteadOfSplitting(t *testing.T) {
	t.Parallel()
	u := startOwnCluster(t, t.TempDir(), 2)
	u.runCommand("partition", "create", "hot", "--atomic-prefix", "key")
	u.startReads("hot")
	u.runCommand("balancer", "enable", "--window", "4s")
	waitUntil(t, "a note names the hot key", func() bool {
		return slices.ContainsFunc(u.fetchObject("balancer", "status")["notes"].([]any),
			func(note any) bool { return strings.Contains(note.(string), `key "key" gets 100%`) })
	})
	u.requireFields(u.fetchObject("balancer", "status"), object{"is_balanced": false})
	requireEqual(t, "the range count", len(u.fetchObject("partition", "show", "hot").getList("ranges")), 1)
	requireEqual(t, "the move count", len(u.fetchList("move", "list")), 0)
}
