// Package cli implements the bulkmover command, one file per command or command family.
//
// Results go to standard output; progress and errors go to standard error. The exit code is 0 for
// success, 1 for a failure and 2 for a usage error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// usageError is a mistake in the command line.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// Main runs the command that arguments name, and returns its exit code. SIGINT or SIGTERM ends the
// command's context; a second signal ends the process.
func Main(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return runCommand(ctx, arguments, os.Stdin, os.Stdout, os.Stderr)
}

func runCommand(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // cobra replaces nil with os.Args
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	hasStarted := false
	instrumentCommand(root, &hasStarted)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintf(stderr, "bulkmover: %v\n", err)
	// An error before the command's own code starts comes from parsing its flags and arguments.
	if !hasStarted || errors.As(err, &usageError{}) {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "bulkmover",
		Short: "A partitioned key-value store that moves live partitions between Raft groups",
		Example: `  bulkmover demo
  bulkmover dev --groups 2 --dir /tmp/cluster
  bulkmover partition create users --group 1
  bulkmover move start users --to 2`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newBackupCommand(), newBalancerCommand(),
		newBenchCommand(), newCertsCommand(), newClusterCommand(), newDeleteCommand(), newDemoCommand(),
		newDevCommand(), newExportCommand(), newFaultTestCommand(), newGetCommand(), newGroupCommand(),
		newImportCommand(), newLeaderCommand(), newLoadCommand(), newMoveCommand(), newNodeCommand(), newPartitionCommand(),
		newPutCommand(), newRebalanceCommand(), newScanCommand(), newStatusCommand(), newTopCommand(),
		newVersionCommand(),
	)
	return root
}

// instrumentCommand makes command and its descendants set hasStarted when they run, and makes a
// missing or unknown subcommand a usage error.
func instrumentCommand(command *cobra.Command, hasStarted *bool) {
	if !command.Runnable() {
		command.Args = cobra.ArbitraryArgs
		command.RunE = rejectSubcommand
	}
	if run := command.RunE; run != nil {
		command.RunE = func(cmd *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(cmd, arguments)
		}
	}
	for _, child := range command.Commands() {
		instrumentCommand(child, hasStarted)
	}
}

func rejectSubcommand(cmd *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s\n\n%s\n", cmd.Short, cmd.UsageString())
		return newUsageError("%q requires a subcommand", cmd.CommandPath())
	}
	cmd.SuggestionsMinimumDistance = 2
	hint := ""
	if suggestions := cmd.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		hint = fmt.Sprintf("; did you mean %s?", strings.Join(suggestions, " or "))
	}
	return newUsageError("unknown command %q for %q%s", arguments[0], cmd.CommandPath(), hint)
}
