package scenario

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// restartNodeAsChild replaces a node's process by one that the test owns, and waits until it is ready.
func (c *testCluster) restartNodeAsChild(id uint64, stderr *os.File) *exec.Cmd {
	c.t.Helper()
	node := c.getNode(id)
	if node.PID != 0 {
		c.applyToNodes(c.KillNode, id)
	}
	command := exec.CommandContext(c.t.Context(), node.Command[0], node.Command[1:]...)
	command.Stderr, command.Env = stderr, append(os.Environ(), "GOTRACEBACK=")
	c.requireNoError(command.Start())
	c.t.Cleanup(func() { _ = command.Wait() })
	c.waitUntil(func() error { return c.checkReadiness(id) })
	return command
}

// isRestartedByUnit applies the rules of systemd.service(5) for Restart=on-failure to the unit in deploy/.
func isRestartedByUnit(t *testing.T, status syscall.WaitStatus) bool {
	unit, err := os.ReadFile("../../../deploy/bulkmover@.service")
	requireNoError(t, err)
	hasSetting := func(key, value string) bool {
		return slices.ContainsFunc(regexp.MustCompile(`(?m)^`+key+`=(.*)$`).FindAllStringSubmatch(string(unit), -1),
			func(match []string) bool { return slices.Contains(strings.Fields(match[1]), value) })
	}
	cleanSignals := map[syscall.Signal]string{
		syscall.SIGHUP: "SIGHUP", syscall.SIGINT: "SIGINT", syscall.SIGTERM: "SIGTERM", syscall.SIGPIPE: "SIGPIPE",
	}
	name, isClean := strconv.Itoa(status.ExitStatus()), status.ExitStatus() == 0
	if status.Signaled() {
		name, isClean = cleanSignals[status.Signal()]
	}
	return !hasSetting("RestartPreventExitStatus", name) &&
		(hasSetting("RestartForceExitStatus", name) || hasSetting("Restart", "on-failure") && !isClean)
}

// The node's standard error is a pipe without a reader. SIGABRT takes the same exit path as a panic.
func TestNodeSurvivesClosedStandardErrorAndIsRestartedAfterCrash(t *testing.T) {
	c := startCluster(t)
	reader, writer, err := os.Pipe()
	c.requireNoError(err)
	defer writer.Close()
	c.requireNoError(reader.Close())
	id := c.getFollower(sourceGroup)
	isRestartExpected := map[syscall.Signal]bool{syscall.SIGABRT: true, syscall.SIGKILL: true, syscall.SIGTERM: false}
	for signal, expected := range isRestartExpected {
		command := c.restartNodeAsChild(id, writer)
		c.requireNoError(command.Process.Signal(signal))
		exitError := command.Wait()
		if actual := isRestartedByUnit(t, command.ProcessState.Sys().(syscall.WaitStatus)); actual != expected {
			t.Errorf("after signal %q the node ended with %v; restarted is %v, expected %v",
				signal, exitError, actual, expected)
		}
	}
}
