package scenario

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestNodeThatListsOnlyItselfFormsNoSecondGroup(t *testing.T) {
	t.Parallel()
	for _, group := range []uint64{controlGroup, sourceGroup} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			c := startCluster(t)
			command := exec.CommandContext(c.newContext(), c.getNode(1).Command[0], "node", "--cluster-id", c.GetClusterID(),
				"--id", "10001", "--group", fmt.Sprint(group), "--peers", "10001=127.0.0.1:0",
				"--control", c.getNode(1).Address, "--data-directory", t.TempDir())
			log, err := command.StderrPipe()
			c.requireNoError(err)
			c.requireNoError(command.Start())
			defer func() { _, _ = command.Process.Kill(), command.Wait() }()
			for lines := bufio.NewScanner(log); lines.Scan() && !strings.Contains(lines.Text(), "leader changed"); {
				if t.Log(lines.Text()); strings.Contains(lines.Text(), fmt.Sprintf("group %d exists on nodes", group)) {
					return
				}
			}
			t.Error("the node formed a group or exited; expected it to wait")
		})
	}
}
