package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/internal/storage/salvage"
	"github.com/porchester-graph/bulkmover/move/digest"
)

func newNodeExportCommand() *cobra.Command {
	var temporaryParent string
	var listsOldCopies bool
	var requested salvage.Partition
	cmd := &cobra.Command{
		Use:   "export DATA_DIRECTORY [PARTITION]",
		Short: "List or export the partitions of a stopped node, after its group lost its majority",
		Long: `Print a partition in a stopped node's data directory as JSON Lines, for "bulkmover import".
Without PARTITION, list the partitions. The node's data is not changed.

The export is as of the last entry in this node's log. It lacks any later write that the group
acknowledged without this node, and can hold writes that were never acknowledged.`,
		Example: `  bulkmover node export /var/lib/bulkmover/node-4
  bulkmover node export /var/lib/bulkmover/node-4 users > users.jsonl`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			in := newInvocation(cmd, arguments)
			// The signal would end the process before it has deleted its temporary copy.
			signal.Ignore(syscall.SIGPIPE)
			directory, err := salvage.Open(arguments[0], temporaryParent)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, directory.Close()) }()
			if directory.IsLogDamaged {
				fmt.Fprintln(in.stderr, "The log is damaged, and only the part before the damage is used.")
			}
			fmt.Fprintf(in.stderr, "The log ends at term %d, index %d, and is known to be committed through index %d. "+
				"Later writes may be missing.\n", directory.LastTerm, directory.LastIndex, directory.CommitIndex)
			if len(arguments) == 2 {
				requested.Name = arguments[1]
				return exportSalvagedPartition(in, directory, requested)
			}
			partitions := directory.ListPartitions()
			if !listsOldCopies && slices.ContainsFunc(partitions, salvage.Partition.IsOldCopy) {
				fmt.Fprintln(in.stderr, "The node also has kept or superseded copies; --old-copies lists them.")
				partitions = slices.DeleteFunc(partitions, salvage.Partition.IsOldCopy)
			}
			return in.printResult(map[string]any{
				"last_term": directory.LastTerm, "last_index": directory.LastIndex, "partitions": partitions,
			}, func(table *textTable) {
				table.addRow("PARTITION", "IN CUTOVER", "CANCELLED MOVE", "KEPT BY MOVE", "SUPERSEDED")
				for _, listed := range partitions {
					keptBy := "-"
					if listed.KeptMoveID != 0 {
						keptBy = fmt.Sprint(listed.KeptMoveID)
					}
					table.addRow(listed.Name, listed.InCutover, listed.IsRevoked, keptBy, listed.IsSuperseded)
				}
			})
		},
	}
	cmd.Flags().StringVar(&temporaryParent, "temporary-directory", "",
		"copy the log and the partition's files into `DIR` (default: the system's temporary directory)")
	cmd.Flags().Uint64Var(&requested.KeptMoveID, "kept-by", 0,
		"export the copy that move `ID` left at its source (default: the node's newest copy)")
	cmd.Flags().BoolVar(&requested.IsSuperseded, "superseded", false,
		"export the old copy that an unfinished repair was replacing")
	cmd.Flags().BoolVar(&listsOldCopies, "old-copies", false, "also list the copies for --kept-by and --superseded")
	addJSONFlag(cmd)
	return cmd
}

func exportSalvagedPartition(in *invocation, directory *salvage.Directory, requested salvage.Partition) error {
	name, partitions := requested.Name, directory.ListPartitions()
	index := slices.IndexFunc(partitions, func(listed salvage.Partition) bool {
		return listed.Name == name && listed.IsSuperseded == requested.IsSuperseded &&
			(requested.KeptMoveID == 0 || listed.KeptMoveID == requested.KeptMoveID)
	})
	hasOldCopy := slices.ContainsFunc(partitions, func(listed salvage.Partition) bool { return listed.Name == name && listed.IsOldCopy() })
	if index < 0 && hasOldCopy {
		return fmt.Errorf("the node has no such copy of partition %q; --old-copies lists those for --kept-by and --superseded", name)
	}
	if index < 0 {
		return fmt.Errorf("the node has no complete copy of partition %q", name)
	}
	if partitions[index].InCutover {
		fmt.Fprintf(in.stderr,
			"Partition %q was in a cutover. If the move's other group serves it, that copy is newer.\n", name)
	}
	if partitions[index].IsRevoked {
		fmt.Fprintf(in.stderr,
			"Partition %q is the copy of a cancelled move or of a second owner. Each key may lack the owner's latest writes.\n", name)
	}
	if id := partitions[index].KeptMoveID; id != 0 {
		fmt.Fprintf(in.stderr, "Partition %q is the copy that move %d left here. It lacks the writes since that cutover.\n",
			name, id)
	}
	if partitions[index].IsPartlyReversed {
		fmt.Fprintln(in.stderr, "A reverse move may have applied some of those writes, to some of their keys.")
	}
	if requested.IsSuperseded {
		fmt.Fprintln(in.stderr, "A repair was replacing this copy. It can be old, or hold writes that the group has discarded.")
	}
	output := &exportOutput{output: in.stdout}
	var state *clusterpb.StoreState
	// The store's own summary is an estimate after a split.
	exported, hasher := &clusterpb.Summary{}, digest.Hasher{}
	err := directory.ReadPartition(in.ctx, partitions[index], func(view *partition.View) error {
		if state = view.GetState(); state.IsDisputed || state.HasWrongRecords {
			fmt.Fprintln(in.stderr, "The node had found that this copy differs from its digest or from another replica.")
		}
		if bounds := state.Bounds; bounds != nil {
			fmt.Fprintf(in.stderr, "This is only the range %s of partition %q. Export each of the others by its own name.\n",
				bounds.Format(), partitions[index].GetPartitionName())
		}
		// A failure of the scan must not keep the readable records from being written.
		var scanErr error
		err := exportRecords(in.ctx, func(yield func(*bulkmoverpb.Record, error) bool) {
			ctx, cancel := context.WithCancel(in.ctx)
			defer cancel()
			scanErr = view.ScanReadable(ctx, func(key, value []byte) {
				hasher.HashRecord(key, value).AddTo(exported)
				if !yield(&bulkmoverpb.Record{Key: bytes.Clone(key), Value: bytes.Clone(value)}, nil) {
					cancel()
				}
			})
		}, output)
		return cmp.Or(err, scanErr)
	})
	if state == nil {
		return err
	}
	// The summary follows the end of the last record, because a terminal shows both streams.
	if err = output.finishExport(err); err == nil {
		fmt.Fprintf(in.stderr, "Exported %s at applied index %d, with digest %s.\n",
			formatRecordCount(exported.KeyCount), state.AppliedIndex, exported.FormatDigest())
	}
	return err
}
