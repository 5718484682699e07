package deploymenttest

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Linux answers at every address of 127.0.0.0/8, so each can stand for a host.
func TestLeadersSpreadOverHosts(t *testing.T) {
	t.Parallel()
	directory, addresses := t.TempDir(), selectFreeAddresses(t, 7)
	topology := "0 " + addresses[0]
	for group := range 2 {
		topology += fmt.Sprint("\n", group+1)
		for host := range 3 {
			topology += " " + strings.Replace(addresses[1+3*group+host], "127.0.0.1", fmt.Sprint("127.0.0.", host+1), 1)
		}
	}
	topologyFile := filepath.Join(directory, "topology.txt")
	requireNoError(t, os.WriteFile(topologyFile, []byte(topology), 0o644))
	var result struct {
		Nodes []struct {
			Host       string
			ConfigFile string `json:"config_file"`
		}
	}
	requireNoError(t, json.Unmarshal([]byte(requireSuccess(t, "cluster", "init", directory, "--cluster-id", "graph",
		"--topology", topologyFile, "--data-directory", filepath.Join(directory, "data"), "--insecure", "--json")),
		&result))
	logPath := filepath.Join(directory, "nodes.log")
	logFile, err := os.Create(logPath)
	requireNoError(t, err)
	defer logFile.Close()
	for _, node := range result.Nodes {
		// The first host wins every election, since the others wait longer.
		electionTimeout := "--election-timeout=5s"
		if node.Host == "127.0.0.1" {
			electionTimeout = "--election-timeout=1s"
		}
		process := exec.CommandContext(t.Context(), binaryPath, "node", "--config", node.ConfigFile, electionTimeout)
		process.Stderr = logFile
		requireNoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
	}
	leaderPattern := regexp.MustCompile(`\n\d +[12] +(127\.0\.0\.\d):\d+ +leader`)
	waitUntil(t, func() error {
		output, err := runCommand(t, "status", "--endpoints", addresses[0])
		leaders := leaderPattern.FindAllStringSubmatch(output, -1)
		if len(leaders) != 2 || leaders[0][1] == leaders[1][1] {
			return fmt.Errorf("the leaders share a host (error: %w):\n%s%s", err, output, readFile(t, logPath))
		}
		return nil
	})
	t.Log("handovers for balance:", strings.Count(readFile(t, logPath), "cause=host_balance"))
}
