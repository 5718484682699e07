package cli

import (
	"context"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/client"
)

// invocation is one run of a command.
type invocation struct {
	ctx context.Context
	// client and clientFlags are nil unless the command calls a cluster.
	client      *client.Client
	clientFlags *clientFlags
	arguments   []string
	json        bool
	stdin       io.Reader
	stdout      io.Writer
	stderr      io.Writer
}

func newInvocation(cmd *cobra.Command, arguments []string) *invocation {
	isJSON, _ := cmd.Flags().GetBool("json") // A command without the flag prints text.
	return &invocation{
		ctx: cmd.Context(), arguments: arguments, json: isJSON, stdin: cmd.InOrStdin(), stdout: cmd.OutOrStdout(),
		stderr: cmd.ErrOrStderr(),
	}
}

func addJSONFlag(cmd *cobra.Command) { cmd.Flags().Bool("json", false, "print the result as JSON") }

// newClientCommand adds the client flags to cmd, and makes it call run with a client.
func newClientCommand(cmd *cobra.Command, run func(*invocation) error) *cobra.Command {
	flags := addClientFlags(cmd)
	addJSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, arguments []string) (err error) {
		in := newInvocation(cmd, arguments)
		in.clientFlags = flags
		if in.client, err = flags.newClient(); err != nil {
			return err
		}
		defer in.client.Close()
		return run(in)
	}
	return cmd
}

// newIDCommand is newClientCommand for a command whose first argument is the ID of a move, node or group.
func newIDCommand(kind string, cmd *cobra.Command, run func(in *invocation, id uint64) error) *cobra.Command {
	return newClientCommand(cmd, func(in *invocation) error {
		id, err := parseID(kind, in.arguments[0])
		if err != nil {
			return err
		}
		return run(in, id)
	})
}

// acceptNodeArguments accepts only arguments that follow --, which a local cluster passes to its nodes.
func acceptNodeArguments(cmd *cobra.Command, arguments []string) error {
	if len(arguments) > 0 && cmd.ArgsLenAtDash() != 0 {
		return newUsageError("unexpected argument %q; node flags must follow --", arguments[0])
	}
	return nil
}

// requireArguments accepts exactly the named positional arguments.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		if len(arguments) < len(names) {
			return newUsageError("missing argument %s", strings.Join(names[len(arguments):], " "))
		}
		if len(arguments) > len(names) {
			return newUsageError("unexpected argument %q", arguments[len(names)])
		}
		return nil
	}
}

// requireFlags marks flags of cmd as required.
func requireFlags(cmd *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(cmd.MarkFlagRequired(name))
	}
}

// openInput opens path, or standard input if path is "-".
func (in *invocation) openInput(path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(in.stdin), nil
	}
	return os.Open(path)
}

// readInput returns what decode reads from openInput(path). Unlike a read of a pipe, it ends with in.ctx.
func readInput[Result any](in *invocation, path string, decode func(io.Reader) (Result, error)) (Result, error) {
	var result, zero Result
	done := make(chan error, 1)
	go func() {
		input, err := in.openInput(path)
		if err == nil {
			defer input.Close()
			result, err = decode(input)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-in.ctx.Done():
		return zero, context.Cause(in.ctx)
	}
}
