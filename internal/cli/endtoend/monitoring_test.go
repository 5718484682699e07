package endtoend

import (
	"html"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const repositoryRoot = "../../.."

var metricNamePattern = regexp.MustCompile(`\b(?:bulkmover|process)_[a-z_]+`)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(repositoryRoot, path))
	requireNoError(t, err)
	return string(content)
}

// scrapeCluster returns each metric's label values, as the set of "label=value", over all nodes.
func (u user) scrapeCluster() map[string]map[string]bool {
	metrics := map[string]map[string]bool{}
	for _, node := range u.Nodes {
		page := u.fetchPage(node, "/metrics")
		parser := expfmt.NewTextParser(model.LegacyValidation)
		families, err := parser.TextToMetricFamilies(strings.NewReader(page))
		problems, lintError := promlint.New(strings.NewReader(page)).Lint()
		if requireNoError(u.t, err, lintError); len(problems) > 0 {
			u.t.Fatalf("the metrics of node %d break conventions: %v", node.ID, problems)
		}
		for name, family := range families {
			if metrics[name] == nil {
				metrics[name] = map[string]bool{}
			}
			for _, metric := range family.Metric {
				for _, label := range metric.Label {
					metrics[name][label.GetName()+"="+label.GetValue()] = true
				}
			}
		}
	}
	return metrics
}

func TestPartitionNameStaysTextAndMonitoringUsesRealMetrics(t *testing.T) {
	u := useSharedCluster(t)
	const name = "../../<img src=x onerror=alert(1)>/\"q\"'&amp;\\\n\x1b[2J\u202e"
	expected := u.createPartition(name, 1, 100)
	u.runCommand("backup", "create", name, t.TempDir())
	u.startReads(name)
	id := u.fetchObject("move", "start", name, "--to", 2, "--cutover", "manual").getInteger("id")

	var metrics map[string]map[string]bool
	waitUntil(t, "the metrics name the partition", func() bool {
		metrics = u.scrapeCluster()
		return metrics["bulkmover_move_state"]["partition="+name] &&
			metrics["bulkmover_hot_partition_requests_per_second"]["partition="+name] &&
			metrics["bulkmover_last_backup_timestamp_seconds"]["partition="+name] &&
			metrics["bulkmover_moves"] != nil
	})
	requireEqual(t, "a read is counted", metrics["bulkmover_requests_total"]["method=KV/Get"], true)
	checkMetricNames(t, metrics)

	for _, arguments := range [][]any{
		{"status"}, {"top", "--by", "size", "--limit", 0}, {"partition", "list"}, {"partition", "show", name},
		{"move", "list"}, {"move", "status", id},
	} {
		requireContains(t, u.runCommand(arguments...), strconv.Quote(name))
	}
	for _, node := range u.Nodes {
		requireContains(t, u.fetchPage(node, "/"), "<bdi>"+html.EscapeString(strconv.Quote(name))+"</bdi>")
	}
	u.runCommand("move", "cutover", id)
	u.requireExport(name, expected)
	requireNoError(t, filepath.WalkDir(filepath.Dir(u.directory), func(path string, _ fs.DirEntry, _ error) error {
		if strings.Contains(path, "<img") {
			t.Errorf("path %q has the partition's name", path)
		}
		return nil
	}))
	for _, node := range u.Nodes {
		log, err := os.ReadFile(node.LogFile)
		requireNoError(t, err)
		requireEqual(t, "an escape sequence is in "+node.LogFile, strings.Contains(string(log), "\x1b"), false)
	}
}

// checkMetricNames requires that the dashboard, the alerts and the manual name only metrics that exist,
// and that the manual names them all.
func checkMetricNames(t *testing.T, metrics map[string]map[string]bool) {
	histogramSuffix := regexp.MustCompile(`_(bucket|count|sum)$`)
	for _, path := range []string{"deploy/grafana-dashboard.json", "deploy/alerts.yml", "docs/monitoring.md"} {
		names := metricNamePattern.FindAllString(readRepositoryFile(t, path), -1)
		requireEqual(t, path+" names metrics", len(names) > 0, true)
		for _, name := range names {
			if metrics[histogramSuffix.ReplaceAllString(name, "")] == nil {
				t.Errorf("%s names metric %s, which no node exposes", path, name)
			}
		}
	}
	manual := readRepositoryFile(t, "docs/monitoring.md")
	for name := range metrics {
		if strings.HasPrefix(name, "bulkmover_") {
			requireContains(t, manual, "`"+name+"`")
		}
	}
}

func TestEachAlertHasRunbookAndPassesRuleTests(t *testing.T) {
	t.Parallel()
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t,
		"deploy/alerts.yml"), -1) {
		requireContains(t, readRepositoryFile(t, "docs/monitoring.md"), "`"+alert[1]+"`")
		requireContains(t, readRepositoryFile(t, "deploy/alerts_test.yml"), "alertname: "+alert[1])
	}
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("the rule tests need promtool")
	}
	if output, err := exec.Command("promtool",
		"test", "rules", filepath.Join(repositoryRoot, "deploy/alerts_test.yml")).CombinedOutput(); err != nil {
		t.Fatalf("promtool failed: %v\n%s", err, output)
	}
}
