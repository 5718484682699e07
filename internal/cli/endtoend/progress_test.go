package endtoend

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// hasPositiveMetric reports whether any node exposes the metric name with a value of at least 1.
func (u user) hasPositiveMetric(name string) bool {
	pattern := regexp.MustCompile(`(?m)^` + name + `\{.*\} [1-9]`)
	return slices.ContainsFunc(u.Nodes, func(node localcluster.Node) bool {
		return pattern.MatchString(u.fetchPage(node, "/metrics"))
	})
}

func TestCommandPageAndMetricsReportRateLimitBelowWriteRate(t *testing.T) {
	const name, expectedLimit = "users", "max-rate, which is below the partition"
	u, _ := startKillableCluster(t, 2)
	u.createPartition(name, 1, 4000)
	id := u.fetchObject("move", "start", name, "--to", 2, "--max-rate", "10kB/s", "--detach").getInteger("id")

	value := strings.Repeat("v", 256<<10)
	waitUnderWrites := func(description string, condition func() bool) {
		t.Helper()
		waitUntil(t, description, func() bool {
			u.runWithInput(value, "put", name, "overwritten", "--value-file", "-")
			return condition()
		})
	}
	waitUnderWrites("move status names the write rate", func() bool {
		return strings.Contains(u.runCommand("move", "status", id), expectedLimit)
	})
	waitUnderWrites("the status page names the write rate", func() bool {
		return strings.Contains(u.fetchPage(u.Nodes[0], "/"), expectedLimit)
	})
	for _, metric := range []string{"bulkmover_move_time_left_seconds", "bulkmover_change_index_bytes"} {
		waitUnderWrites(metric+" is positive", func() bool { return u.hasPositiveMetric(metric) })
	}

	u.runCommand("move", "set-rate", id, 0)
	u.runCommand("move", "wait", id)
	waitUntil(t, "bulkmover_tables is positive", func() bool { return u.hasPositiveMetric("bulkmover_tables") })
}
