package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestHostsThatAreListedRackByRackGetOneNodeEach(t *testing.T) {
	for _, rackCount := range []int{3, 4, 9} {
		var hosts []string
		for index := range 252 {
			hosts = append(hosts, fmt.Sprintf("db%d@rack%d", index, index*rackCount/252))
		}
		planned := newTopology(7001)
		if err := planned.spreadGroups(hosts, 83); err != nil {
			t.Fatal(err)
		}
		for _, group := range planned.groups {
			if zones := map[string]bool{group[0].zone: true, group[1].zone: true, group[2].zone: true}; len(zones) != 3 {
				t.Errorf("with %d racks, group %v has %d zones", rackCount, group, len(zones))
			}
		}
		if len(planned.usedPorts) != len(hosts) {
			t.Errorf("with %d racks, the nodes are on %d hosts; expected %d", rackCount, len(planned.usedPorts), len(hosts))
		}
	}
}

func TestInvalidZonesAreRefused(t *testing.T) {
	initialize := []string{"cluster", "init", filepath.Join(t.TempDir(), "cluster"), "--cluster-id", "c"}
	for arguments, cause := range map[string]string{
		"--hosts a@x,b@x,c@y":                  "has 2 zones",
		"--hosts a@x,b,c@y":                    "give every host one",
		"--hosts a@x,b@y,c@":                   "no zone after the @",
		"--hosts a@x,b@y,c@-z":                 "ASCII letters",
		"--hosts a@x,b@y,c@z --spares a@y":     `--spares: host a is in zone "x" and in zone "y"`,
		"--hosts a,b,c --spares d:7001,d:7001": "belongs to an earlier node",
		"--topology " + writeTextFile(t, "0 a@x b@y c@z\n1 a@x d@x c@z"): ":2: group 1 would lose its majority if zone x failed",
	} {
		expectExit(t, exitUsage, cause, append(initialize, strings.Fields(arguments)...)...)
	}
}

func TestRepeatedInitAddsOnlyTheNewSpares(t *testing.T) {
	directory := t.TempDir()
	for _, spares := range []string{"d@x,e@y", "e@y,d@x,d@x"} {
		expectExit(t, 0, "", "cluster", "init", directory, "--cluster-id", "c", "--hosts", "a@x,b@y,c@z", "--spares", spares)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, "hosts/[de]/*/tls.key"))
	config, err := os.ReadFile(filepath.Join(directory, "hosts/d/node-20003", nodeConfigFile))
	const expected = "id = 20003\nspare = true\nzone = x\npeers = 20003=d:7002\ncontrol = a:7001,b:7001,c:7001,e:7001,d:7001,d:7002\n"
	if err != nil || len(paths) != 3 || !strings.Contains(string(config), expected) {
		t.Errorf("the spares have the keys %q, and the last one this configuration (error: %v):\n%s", paths, err, config)
	}
}

func TestInitRefusesACountOfSpares(t *testing.T) {
	expectExit(t, exitUsage, `"2" is a number`, "cluster", "init", t.TempDir(), "--cluster-id", "c", "--hosts", "a,b,c", "--spares", "2")
}

func TestInvalidSpareFlagsAreRefused(t *testing.T) {
	node := []string{"node", "--cluster-id", "c", "--id", "9", "--control", "127.0.0.1:1", "--data-directory", t.TempDir()}
	for arguments, cause := range map[string]string{
		"--spare --peers 9=127.0.0.1:2 --group 1":     "--spare conflicts with --group",
		"--spare --peers 9=127.0.0.1:2,8=127.0.0.1:3": "--spare conflicts with --group",
		"--spare --listen :2":                         "--peers must list this node",
		"--peers 9=127.0.0.1:2 --zone a,b":            "--zone",
		"--peers 9=127.0.0.1:2 --replace-after 0":     "the minimum is 1s",
		"--peers 9=127.0.0.1:2 --max-replacements 0":  "the minimum is 1",
	} {
		expectExit(t, exitUsage, cause, append(node, strings.Fields(arguments)...)...)
	}
}
