// Package endtoend tests the built binary as a user runs it, against clusters that "bulkmover dev" starts.
package endtoend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
	"github.com/porchester-graph/bulkmover/internal/testing/testslot"
)

const waitTimeout = 2 * time.Minute

var (
	binaryPath string
	// shared has two data groups. A test uses its own partitions in it, and stops no node.
	shared *devCluster
)

func TestMain(m *testing.M) {
	if err := runTests(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests(m *testing.M) error {
	directory, err := os.MkdirTemp("", "bulkmover-endtoend-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if binaryPath, err = localcluster.BuildBinary(context.Background(), directory); err != nil {
		return err
	}
	if shared, err = launchDev(filepath.Join(directory, "shared"), 2, "--max-moves-per-group", "32"); err != nil {
		return err
	}
	if m.Run() != 0 {
		err = errors.New("a test failed")
	}
	return errors.Join(err, shared.stop())
}

// devCluster is a "bulkmover dev" process and its cluster.json.
type devCluster struct {
	Endpoints []string            `json:"endpoints"`
	Nodes     []localcluster.Node `json:"nodes"`

	directory string
	process   *exec.Cmd
}

func launchDev(directory string, groupCount int, nodeFlags ...string) (*devCluster, error) {
	// The election timeout is raised, because parallel tests starve each other on a small machine.
	arguments := []string{
		"dev", "--groups", fmt.Sprint(groupCount), "--dir", directory,
		"--base-port", "0", "--", "--election-timeout", "1s",
	}
	c := &devCluster{directory: directory, process: exec.Command(binaryPath, append(arguments, nodeFlags...)...)}
	var stderr strings.Builder
	c.process.Stderr = &stderr
	stdout, err := c.process.StdoutPipe()
	if err == nil {
		err = c.process.Start()
	}
	if err != nil {
		return nil, err
	}
	// dev prints nothing until the cluster is ready.
	if _, err := stdout.Read(make([]byte, 1)); err != nil {
		return nil, fmt.Errorf("dev failed: %w: %s", c.process.Wait(), &stderr)
	}
	go func() { _, _ = io.Copy(io.Discard, stdout) }()
	description, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	if err != nil {
		return nil, errors.Join(err, c.stop())
	}
	return c, json.Unmarshal(description, c)
}

func (c *devCluster) stop() error {
	if c.process.ProcessState != nil {
		return nil
	}
	return errors.Join(c.process.Process.Signal(syscall.SIGTERM), c.process.Wait())
}

// user runs commands against one cluster, and fails its test on an unexpected result.
type user struct {
	*devCluster
	t *testing.T
}

func useSharedCluster(t *testing.T) user {
	t.Parallel()
	testslot.Acquire(t)
	return user{shared, t}
}

func startOwnCluster(t *testing.T, directory string, groupCount int) user {
	t.Helper()
	testslot.Acquire(t)
	cluster, err := launchDev(directory, groupCount)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.stop()) })
	return user{cluster, t}
}

type result struct {
	exitCode       int
	stdout, stderr string
}

func (u user) newCommand(arguments ...any) *exec.Cmd {
	ctx, cancel := context.WithTimeout(u.t.Context(), waitTimeout)
	u.t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binaryPath)
	for _, argument := range arguments {
		command.Args = append(command.Args, fmt.Sprint(argument))
	}
	command.Env = append(os.Environ(), "BULKMOVER_ENDPOINTS="+strings.Join(u.Endpoints, ","), "BULKMOVER_CERTS=")
	return command
}

// requireExit runs command, and requires its exit code and that its standard error contains expectedText.
func (u user) requireExit(command *exec.Cmd, expectedCode int, expectedText string) result {
	u.t.Helper()
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	actual := result{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
	if actual.exitCode != expectedCode || !strings.Contains(actual.stderr, expectedText) {
		u.t.Fatalf("%.200q returned %v; expected exit code %d and %q\n%.2000s\n%.2000s",
			command.Args[1:], err, expectedCode, expectedText, actual.stdout, actual.stderr)
	}
	return actual
}

func (u user) runCommand(arguments ...any) (stdout string) {
	u.t.Helper()
	return u.requireExit(u.newCommand(arguments...), 0, "").stdout
}

func (u user) runWithInput(input string, arguments ...any) (stdout string) {
	u.t.Helper()
	command := u.newCommand(arguments...)
	command.Stdin = strings.NewReader(input)
	return u.requireExit(command, 0, "").stdout
}

// requireFailure requires exit code 1, and an error that names expectedCause.
func (u user) requireFailure(expectedCause string, arguments ...any) {
	u.t.Helper()
	u.requireExit(u.newCommand(arguments...), 1, expectedCause)
}

// object is a decoded JSON object, in which every number is a float64.
type object map[string]any

func (o object) getInteger(name string) int { return int(o[name].(float64)) }

func (o object) getList(name string) (elements []object) {
	for _, element := range o[name].([]any) {
		elements = append(elements, element.(map[string]any))
	}
	return elements
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func (u user) fetchObject(arguments ...any) object {
	u.t.Helper()
	return decodeJSON[object](u.t, u.runCommand(append(arguments, "--json")...))
}

func (u user) fetchList(arguments ...any) []object {
	u.t.Helper()
	return decodeJSON[[]object](u.t, u.runCommand(append(arguments, "--json")...))
}

// requireFields requires that actual has each member of expected, in which an int stands for a JSON number.
func (u user) requireFields(actual, expected object) {
	u.t.Helper()
	for name, value := range expected {
		if integer, isInteger := value.(int); isInteger {
			value = float64(integer)
		}
		if actual[name] != value {
			u.t.Fatalf("%s is %#v; expected %#v in %v", name, actual[name], value, actual)
		}
	}
}

// createPartition imports recordCount incompressible records of 1 KiB, and returns their expected export.
func (u user) createPartition(name string, group, recordCount int) string {
	u.t.Helper()
	u.runCommand("partition", "create", name, "--group", group)
	random := rand.New(rand.NewPCG(1, uint64(recordCount)))
	var lines strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&lines, `{"key":"key-%012d","value":"`, index)
		for range 63 {
			fmt.Fprintf(&lines, "%016x", random.Uint64())
		}
		lines.WriteString("\"}\n")
	}
	u.runWithInput(lines.String(), "import", name, "-")
	return lines.String()
}

func (u user) requireExport(name, expected string) {
	u.t.Helper()
	if actual := u.runCommand("export", name); actual != expected {
		u.t.Fatalf("the export of %q is %d bytes, %.300q; expected %d bytes, %.300q",
			name, len(actual), actual, len(expected), expected)
	}
}

func (u user) fetchPage(node localcluster.Node, path string) string {
	u.t.Helper()
	response, err := http.Get("http://" + node.HTTPAddress + path)
	requireNoError(u.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(u.t, err)
	requireEqual(u.t, "the status of "+path, response.StatusCode, http.StatusOK)
	return string(body)
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := cmp.Or(errs...); err != nil {
		t.Fatal(err)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %#v; expected %#v", name, actual, expected)
	}
}

func requireContains(t *testing.T, text string, expectedParts ...string) {
	t.Helper()
	for _, expected := range expectedParts {
		if !strings.Contains(text, expected) {
			t.Fatalf("expected %q in:\n%.5000s", expected, text)
		}
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
