package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
)

func writeTextFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func expectExit(t *testing.T, exitCode int, cause string, arguments ...string) {
	t.Helper()
	if result := executeCommand(t.Context(), "", arguments...); result.exitCode != exitCode ||
		!strings.Contains(result.stderr, cause) {
		t.Errorf("%q: exit code %d and %q; expected %d and %q",
			arguments, result.exitCode, result.stderr, exitCode, cause)
	}
}

func TestConfigFileIsReadAsSaved(t *testing.T) {
	const content = "# comment\n\n  name = \"a # b\" # comment\nid=4\t# comment\npeers = 1=a:1,2=b:1\ndirectory = data"
	utf16Content, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	for _, saved := range []string{content, content + "\n\n", "\ufeff" +
		strings.ReplaceAll(content, "\n", "\r\n"), strings.ReplaceAll(content, "\n", "\r"), utf16Content} {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		name, id, directory, peers := flags.String("name", "", ""), flags.Int("id", 0, ""), flags.String("directory",
			"", ""), flags.StringSlice("peers", nil, "")
		path := writeTextFile(t, saved)
		if err := flags.Parse([]string{"--peers", "3=c:1"}); err != nil {
			t.Fatal(err)
		}
		err := applyConfigFile(flags, path, "directory")
		if err != nil || *name != "a # b" || *id != 4 || *directory != filepath.Join(filepath.Dir(path), "data") ||
			!slices.Equal(*peers, []string{"3=c:1"}) {
			t.Errorf("%q gave name %q, id %d, directory %q, peers %q and error %v",
				saved, *name, *id, *directory, *peers, err)
		}
	}
}

func TestInvalidConfigFileNamesItsLine(t *testing.T) {
	for content, cause := range map[string]string{
		"id = 1\r\ncache_size = 1GB":            `:2: unknown key "cache_size"`,
		"config = other":                        `:1: unknown key "config"`,
		"id = 1\n\nid = 2":                      `:3: key "id" is set twice`,
		"id: 1":                                 `:1: "id: 1" is not of the form KEY = VALUE`,
		"id = one":                              `:1: invalid argument "one"`,
		"cluster-id = 'graph":                   ":1: the value of \"cluster-id\" has an unclosed quote",
		"cluster-id = caf\xe9":                  ":1: the line is not UTF-8",
		strings.Repeat("#", maxTextFileBytes+1): "is larger than",
	} {
		expectExit(t, exitUsage, cause, "node", "--config", writeTextFile(t, content))
	}
}

func TestInvalidTopologyWritesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	for content, cause := range map[string]string{
		"0 a b c":              "at least one data group",
		"1 a b c":              ":1: the first group is 1",
		"0 a\n1 a\n1 b":        ":3: group 1 is listed twice",
		"0 a b c\n1 a a b":     ":2: group 1 would lose its majority if host a failed",
		"0 a b c\n1 a b c B":   ":2: group 1 would lose its majority if host b failed",
		"0 a\n1":               ":2: group 1 has no hosts",
		"0 a\n,":               ":2: expected a group ID",
		"0 a\n1 ../b":          `:2: host "../b" is not a DNS name`,
		"0 a:7001\n1 A:8001":   ":2: port 8001 or HTTP port 9001 of host a belongs to an earlier node",
		"0 a\n1 a:65000 a:foo": `:2: "a:65000" needs a port of 1 to 64535`,
	} {
		expectExit(t, exitUsage, cause, "cluster", "init", directory,
			"--cluster-id", "c", "--topology", writeTextFile(t, content))
	}
	expectExit(t, exitUsage, "all distinct", "cluster", "init", directory, "--cluster-id", "c", "--hosts", "a,b,a")
	if _, err := os.Stat(directory); err == nil {
		t.Error("an invalid topology created the output directory")
	}
}

func TestGroupsUseDistinctHostsAndPorts(t *testing.T) {
	planned := newTopology(7001)
	if err := planned.spreadGroups([]string{"a", "b", "c", "::1"}, 80); err != nil {
		t.Fatal(err)
	}
	addresses := map[string]bool{}
	for _, group := range planned.groups {
		hosts := map[string]bool{}
		for _, node := range group {
			hosts[node.host], addresses[node.getAddress()] = true, true
		}
		if len(hosts) != replicasPerGroup {
			t.Errorf("group %v has %d hosts", group, len(hosts))
		}
	}
	if len(addresses) != 243 {
		t.Errorf("the nodes have %d addresses; expected 243", len(addresses))
	}
}

func TestRepeatedInitKeepsExistingFiles(t *testing.T) {
	directory := t.TempDir()
	readFiles := func() map[string]string {
		contents := map[string]string{}
		err := filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
			if err != nil || info.IsDir() {
				return err
			}
			if strings.HasSuffix(path, ".key") && info.Mode() != 0o600 {
				t.Errorf("%s has mode %v; expected 0600", path, info.Mode())
			}
			content, err := os.ReadFile(path)
			contents[path] = string(content)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		return contents
	}
	initialize := []string{"cluster", "init", directory, "--cluster-id", "c"}
	expectExit(t, exitSuccess, "", append(initialize, "--hosts", "a,b,c")...)
	before := readFiles()
	authority := filepath.Join(directory, "ca")
	expectExit(t, exitFailure, "a CA is never overwritten", "certs", "create-ca", authority, "--cluster-id", "c")
	expectExit(t, exitFailure, "holds a CA", "certs", "issue", authority, "--ca", authority,
		"--role", "admin", "--name", "a")
	expectExit(t, exitFailure, "but these arguments give", append(initialize, "--hosts", "a,b,d")...)
	expectExit(t, exitFailure, "but these arguments give", append(initialize, "--hosts", "a,b,c", "--insecure")...)
	expectExit(t, exitSuccess, "", append(initialize, "--hosts", "a,b,c", "--groups", "3")...)
	after := readFiles()
	for path, content := range before {
		if after[path] != content {
			t.Errorf("%s changed", path)
		}
	}
	if addedCount := len(after) - len(before); addedCount != 3*4 {
		t.Errorf("a further group added %d files; expected 4 for each of 3 nodes", addedCount)
	}
}

func TestReissueWithAnotherRoleDropsTheHosts(t *testing.T) {
	authority, directory := t.TempDir(), t.TempDir()
	expectExit(t, exitSuccess, "", "certs", "create-ca", authority, "--cluster-id", "c")
	expectExit(t, exitSuccess, "", "certs", "issue", directory, "--ca", authority,
		"--role", "node", "--name", "n", "--hosts", "localhost")
	expectExit(t, exitSuccess, "", "certs", "issue", directory, "--ca", authority, "--role", "client")
}

func TestTopologyMayShareHostAmongMinorityOrOnLoopback(t *testing.T) {
	path := writeTextFile(t, "0 a a b b c\n1 localhost localhost localhost")
	expectExit(t, exitSuccess, "", "cluster", "init", t.TempDir(), "--cluster-id", "c", "--topology", path)
}

func TestInitAddsGroupsAfterNodeReplacement(t *testing.T) {
	directory := t.TempDir()
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	getPath := func(node string) string { return filepath.Join(directory, "hosts", node, nodeConfigFile) }
	readFile := func(path string) string {
		content, err := os.ReadFile(path)
		requireNoError(err)
		return string(content)
	}
	initialize := []string{"cluster", "init", directory, "--cluster-id", "c", "--hosts", "a,b,c", "--groups"}
	expectExit(t, exitSuccess, "", append(initialize, "1")...)

	// Node 10001 replaces control node 2, on the port that group 2 would get. Only node 1 learns of it.
	edits := strings.NewReplacer("2=b:7001", "10001=b:7003", "id = 2", "id = 10001")
	requireNoError(os.Rename(filepath.Dir(getPath("b/node-2")), filepath.Dir(getPath("b/node-10001"))))
	for _, path := range []string{getPath("b/node-10001"), getPath("a/node-1")} {
		requireNoError(os.WriteFile(path, []byte(edits.Replace(readFile(path))), 0o644))
	}
	for _, groupCount := range []string{"2", "3"} {
		expectExit(t, exitSuccess, "", append(initialize, groupCount)...)
	}
	for path, expected := range map[string]string{
		getPath("b/node-8"):                "peers = 7=a:7003,8=b:7004,9=c:7003\ncontrol = a:7001,b:7003,c:7001\n",
		getPath("b/node-11"):               "peers = 10=a:7004,11=b:7005,12=c:7004\n",
		filepath.Join(directory, "env.sh"): "a:7001,b:7003,c:7001\nexport BULKMOVER_CLUSTER_ID=c\n",
	} {
		if content := readFile(path); !strings.Contains(content, expected) {
			t.Errorf("%s lacks %q:\n%s", path, expected, content)
		}
	}
	if _, err := os.Stat(getPath("b/node-2")); err == nil {
		t.Error("the configuration of the replaced node was written again")
	}
}

func TestInterruptedInitIsCompletedWithItsPermits(t *testing.T) {
	for isInterrupted, expectedCount := range map[bool]int{true: 3, false: 2} {
		directory := filepath.Join(t.TempDir(), "cluster")
		arguments := []string{"cluster", "init", directory, "--cluster-id", "c", "--hosts", "a,b,c"}
		expectExit(t, 0, "", arguments...)
		removedPaths := []string{filepath.Join(directory, "hosts", "c", "node-3")}
		if isInterrupted {
			removedPaths = append(removedPaths, filepath.Join(directory, scriptFile))
		}
		for _, path := range removedPaths {
			if err := os.RemoveAll(path); err != nil {
				t.Fatal(err)
			}
		}
		expectExit(t, 0, "", arguments...)
		if permits, _ := filepath.Glob(filepath.Join(directory, "hosts", "*", "*", permitDirectoryName)); len(permits) != expectedCount {
			t.Errorf("with isInterrupted %t, the permits are %q; expected %d", isInterrupted, permits, expectedCount)
		}
	}
}
