package endtoend

import (
	"strings"
	"testing"
)

func TestWrongClusterIDIsNotReportedAsAnOutage(t *testing.T) {
	u := useSharedCluster(t)
	for _, arguments := range [][]any{{"status"}, {"get", "any", "key"}, {"move", "wait", 1}} {
		stderr := u.requireExit(u.newCommand(append(arguments, "--cluster-id", "other")...), 1, `not in cluster "other"`).stderr
		if strings.Contains(stderr, "control") {
			t.Errorf("%v blames the control group:\n%s", arguments, stderr)
		}
	}
}

func TestMergeAtAWrongKeyFailsAndListsTheBoundaries(t *testing.T) {
	u, name := useSharedCluster(t), "binary boundary"
	u.runCommand("partition", "create", name, "--group", 1, "--atomic-prefix", "key")
	u.requireExit(u.newCommand("partition", "split", name, "--at", `\xff`), 2, "use --base64 --at /w==")
	u.runCommand("partition", "split", name, "--base64", "--at", "/w==")
	u.requireExit(u.newCommand("partition", "merge", name, "--at", `\xff`), 2, "use --base64 --at /w==")
	u.requireFailure("\n  --base64 --at /w== ", "partition", "merge", name, "--at", "typo")
	for _, isChanged := range []bool{true, false} {
		u.requireFields(u.fetchObject("partition", "merge", name, "--base64", "--at", "/w==", "--if-exists"), object{"is_changed": isChanged})
	}
}
