package cli

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func executeCommand(ctx context.Context, stdin string, arguments ...string) commandResult {
	var stdout, stderr strings.Builder
	exitCode := runCommand(ctx, arguments, strings.NewReader(stdin), &stdout, &stderr)
	return commandResult{exitCode: exitCode, stdout: stdout.String(), stderr: stderr.String()}
}

// reserveSilentAddress returns an address that this test owns and that answers nothing.
func reserveSilentAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestUsageErrorsExitWithTwo(t *testing.T) {
	t.Setenv(endpointsVariable, reserveSilentAddress(t))
	for commandLine, cause := range map[string]string{
		"":                                       "requires a subcommand",
		"partition":                              "requires a subcommand",
		"move stant":                             "did you mean start",
		"frobnicate":                             "unknown command",
		"status --frobnicate":                    "unknown flag",
		"status --endpoints localhost":           "HOST:PORT",
		"status extra":                           `unexpected argument "extra"`,
		"put users key":                          "missing argument VALUE",
		"get users ! --base64":                   "not base64",
		"partition create users --group one":     `invalid argument "one" for "--group"`,
		"partition drop users":                   "--yes",
		"move start users":                       `"to" not set`,
		"move start users --to 2 --max-rate x":   "80MB/s",
		"move start users --to 2 --cutover soon": "auto or manual",
		"move status seven":                      `move ID "seven"`,
		"move pause 7 --all":                     "unexpected argument",
		"move set-rate 7 fast":                   "80MB/s",
		"top --by heat":                          "requests, writes, bandwidth and size",
		"rebalance apply":                        "missing argument FILE",
		"rebalance plan --window -1s":            "must not be negative",
		"group drain 1 --cutover soon":           "auto or manual",
		"group add 3 --peers host:1":             "ID=HOST:PORT",
	} {
		result := executeCommand(t.Context(), "", strings.Fields(commandLine)...)
		if result.exitCode != exitUsage || result.stdout != "" || !strings.Contains(result.stderr, cause) {
			t.Errorf("%q gave %+v, expected exit code 2 and %q", commandLine, result, cause)
		}
	}
}

func TestLocalCommandsSucceed(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"--help":            "Available Commands",
		"move start --help": "Examples",
		"version --json":    `"go_version"`,
		"completion bash":   "__start_bulkmover",
		"__complete move r": "resume",
	} {
		if result := executeCommand(t.Context(), "", strings.Fields(commandLine)...); result.exitCode != exitSuccess ||
			!strings.Contains(result.stdout, expected) {
			t.Errorf("%q gave %+v, expected exit code 0 and %q", commandLine, result, expected)
		}
	}
}

func TestUnreachableClusterFailsWithEndpoints(t *testing.T) {
	t.Parallel()
	address := reserveSilentAddress(t)
	result := executeCommand(t.Context(), "", "status", "--endpoints", address)
	if result.exitCode != exitFailure ||
		!strings.Contains(result.stderr, "cannot reach the cluster through endpoints "+address) {
		t.Fatalf("status gave %+v, expected exit code 1 and the endpoint", result)
	}
}

func TestUnencodableRequestHasKnownOutcome(t *testing.T) {
	result := executeCommand(t.Context(),
		"", "move", "start", "users", "--to", "2", "--request-id", "\xff", "--endpoints", reserveSilentAddress(t))
	if result.exitCode != exitFailure || !strings.Contains(result.stderr, "UTF-8") ||
		strings.Contains(result.stderr, "unknown") {
		t.Errorf("move start gave %+v, expected a refusal that names UTF-8", result)
	}
}

func TestParseSize(t *testing.T) {
	for text, expected := range map[string]uint64{
		"0": 0, "4096": 4096, "20GB": 20e9, "80MB/s": 80e6, "1.5 gib": 3 << 29, "256MiB": 256 << 20,
	} {
		if actual, err := parseSize(text); err != nil || actual != expected {
			t.Errorf("parseSize(%q) is %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "-1", "1,5GB", "0.5", "80MB/h", "80Mbps", "80Mb/s", "1Gib", "100EB"} {
		if actual, err := parseSize(text); err == nil {
			t.Errorf("parseSize(%q) is %d, expected an error", text, actual)
		}
	}
}

func TestMoveJSONKeepsZeroValues(t *testing.T) {
	encoded, err := json.Marshal(newMoveView(&bulkmoverpb.Move{Id: 7}))
	if err != nil {
		t.Fatal(err)
	}
	for _, member := range []string{
		`"id":7`, `"partition":""`, `"source_group":0`, `"destination_group":0`, `"state":"queued"`,
		`"copied_bytes":0`, `"total_bytes":0`,
		`"cutover_ms":0`, `"limited_by":""`, `"source_digest":""`, `"destination_digest":""`,
		`"abort_reason":""`, `"replicas":[]`,
	} {
		if !strings.Contains(string(encoded), member) {
			t.Errorf("%s lacks %s", encoded, member)
		}
	}
}

func TestMoveProgressShowsRateAndTimeLeft(t *testing.T) {
	view := newMoveView(&bulkmoverpb.Move{Progress: &bulkmoverpb.MoveProgress{
		State: bulkmoverpb.MoveState_MOVE_STATE_COPYING, CopiedBytes: 5e9, TotalBytes: 20e9, Rate: 200e6,
		LimitedBy: "node 7: log sync",
	}})
	const expected = "[=====               ] copying 25% (5.0 GB of 20 GB), 200 MB/s, 1m15s left, limited by node 7: log sync"
	if actual := formatProgressBar(view.progress.GetFraction(view.CopiedBytes)) + " " +
		view.formatProgress(); actual != expected {
		t.Fatalf("progress is %q, expected %q", actual, expected)
	}
}

func TestSignalEndsAReadOfStandardInput(t *testing.T) {
	t.Setenv(endpointsVariable, reserveSilentAddress(t))
	for _, commandLine := range []string{"put users key --value-file -", "rebalance apply -"} {
		stdin, writer := io.Pipe()
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, _ = writer.Write([]byte(" "))
			cancel()
		}()
		timeout := time.AfterFunc(20*time.Second, func() { _ = writer.Close() })
		if exitCode := runCommand(ctx, strings.Fields(commandLine), stdin, io.Discard, io.Discard); !timeout.Stop() ||
			exitCode != exitFailure {
			t.Errorf("%q waited for the end of its input, or has exit code %d; expected %d",
				commandLine, exitCode, exitFailure)
		}
		_ = writer.Close()
	}
}
