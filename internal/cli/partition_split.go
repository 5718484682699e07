package cli

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

var splitMetrics = map[string]bulkmoverpb.PlanSplitRequest_Metric{
	"load": bulkmoverpb.PlanSplitRequest_METRIC_LOAD, "size": bulkmoverpb.PlanSplitRequest_METRIC_SIZE,
}

type splitFlags struct {
	moveOptionFlags
	encoding    argumentEncoding
	key, metric string
	destination uint64
	isDryRun    bool
}

type splitView struct {
	partitionView
	SplitKeyBase64 string `json:"split_key_base64"`
	DryRun         bool   `json:"dry_run,omitempty"`
	// Move is absent without --to, and if the upper part is in that group already.
	Move *moveView `json:"move,omitempty"`
}

func newPartitionSplitCommand() *cobra.Command {
	var flags splitFlags
	var cmd *cobra.Command
	cmd = newClientCommand(&cobra.Command{
		Use:   "split NAME (--at KEY | --by load|size) [--to G]",
		Short: "Split a partition into ranges, and move the upper part",
		Long: `Split one range of a partition in two, without rewriting any data. The partition needs an atomic prefix; see
'partition set'. --by load watches the busiest range for a second, and halves its requests. --by size halves the largest range.
With --to, the upper part then moves to that group, and the command waits as 'move start' does.`,
		Example: `  bulkmover partition split follows --by load --to 2
  bulkmover partition split follows --at m
  bulkmover partition split follows --by size --dry-run`,
		Args: requireArguments("NAME"),
	}, func(in *invocation) error {
		if err := flags.checkUsage(cmd); err != nil {
			return err
		}
		return flags.runSplit(in, in.arguments[0])
	})
	cmd.Flags().StringVar(&flags.key, "at", "", "the first `KEY` of the upper part")
	cmd.Flags().StringVar(&flags.metric, "by", "", "choose the key by `METRIC`: load or size")
	cmd.Flags().Uint64Var(&flags.destination, "to", 0, "move the upper part to group `G`")
	cmd.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "with --by, show the key, but change nothing")
	return flags.addFlags(flags.encoding.addFlag(cmd))
}

func (f *splitFlags) checkUsage(cmd *cobra.Command) error {
	isSet := cmd.Flags().Changed
	_, isMetricKnown := splitMetrics[f.metric]
	switch {
	case isSet("at") == isSet("by"):
		return newUsageError("exactly one of --at and --by is required")
	case isSet("at") && f.key == "":
		return newUsageError("--at is empty; it must be the first key of the upper part")
	case isSet("by") && !isMetricKnown:
		return newUsageError("--by is %q; it must be load or size", f.metric)
	case f.isDryRun && !isSet("by"):
		return newUsageError("--dry-run needs --by")
	case isSet("to") && f.destination == 0:
		return newUsageError("--to is 0; data groups are numbered from 1")
	case !isSet("to") && slices.ContainsFunc([]string{"detach", "max-rate", "cutover", "keep-source"}, isSet):
		return newUsageError("the options of a move need --to")
	}
	return nil
}

func (f *splitFlags) runSplit(in *invocation, name string) error {
	options, err := f.getOptions()
	if err != nil {
		return err
	}
	key, err := f.chooseKey(in, name)
	if err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion5, "partition split", err)
	}
	view := splitView{SplitKeyBase64: base64.StdEncoding.EncodeToString(key), DryRun: f.isDryRun}
	if f.isDryRun {
		partition, err := in.fetchPartition(name)
		if err != nil {
			return err
		}
		view.partitionView = newPartitionView(partition)
		return in.printResult(view, func(table *textTable) {
			table.addLine("Dry run: partition %q would be split at key %q. Nothing was changed.", name, key)
		})
	}
	digestDeadline := time.Now().Add(exactDigestTimeout)
	partition, err := in.client.Admin().SplitPartition(in.ctx, &bulkmoverpb.SplitPartitionRequest{Name: name, Key: key})
	if err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion5, "partition split", err)
	}
	move, moveError := f.moveUpperPart(in, partition, key, options)
	// A slow split shows that the group is busy, and another description would be slow too.
	if move != nil || time.Now().Before(digestDeadline) {
		if latest, err := in.fetchPartitionUntil(name, digestDeadline); err == nil {
			partition = latest
		} else if move != nil && in.ctx.Err() == nil {
			moveError = errors.Join(moveError, err)
		}
	}
	if view.partitionView = newPartitionView(partition); move != nil {
		view.Move = new(newMoveView(move))
	}
	return errors.Join(moveError, in.printResult(view, func(table *textTable) {
		table.addLine("Partition %q is split at key %q.", name, key)
		if move != nil {
			table.addLine("Move %d of the upper part to group %d: %s.", move.Id, move.DestinationGroup, view.Move.State)
		}
		view.writeRanges(table)
	}))
}

// chooseKey first checks the destination, so that a wrong one leaves the partition as it is.
func (f *splitFlags) chooseKey(in *invocation, name string) ([]byte, error) {
	if f.destination != 0 {
		cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		if err := in.checkDataGroup(cluster, f.destination); err != nil {
			return nil, fmt.Errorf("--to: %w", err)
		}
	}
	if f.metric == "" {
		return f.encoding.decodeRangeKey("--at", f.key)
	}
	plan, err := in.client.Admin().PlanSplit(in.ctx, &bulkmoverpb.PlanSplitRequest{Name: name, Metric: splitMetrics[f.metric]})
	if plan.GetUpperShare() > 0 {
		fmt.Fprintf(in.stderr, "The keys from %q on get %.0f%% of the range's requests.\n", plan.Key, 100*plan.UpperShare)
	}
	return plan.GetKey(), err
}

// moveUpperPart returns no move if none is needed, or if it could not be started.
func (f *splitFlags) moveUpperPart(
	in *invocation, partition *bulkmoverpb.Partition, key []byte, options *bulkmoverpb.MoveOptions,
) (*bulkmoverpb.Move, error) {
	if f.destination == 0 || slices.ContainsFunc(partition.Ranges, func(part *bulkmoverpb.Partition) bool {
		return part.Bounds.ContainsKey(key) && part.Group == f.destination
	}) {
		return nil, nil
	}
	move, err := in.client.Admin().StartRangeMove(in.ctx,
		&bulkmoverpb.StartMoveRequest{Partition: partition.Name, RangeKey: key, DestinationGroup: f.destination, Options: options})
	if err != nil {
		return nil, fmt.Errorf("the partition is split, but the move of its upper part failed; start it with 'bulkmover move start --range': %w", err)
	}
	if f.isDetached {
		return move, nil
	}
	fmt.Fprintln(in.stderr, describeMoveStart(move))
	move, err = in.watchMove(move, isMoveHeld)
	if err != nil && in.ctx.Err() != nil {
		fmt.Fprintf(in.stderr, "bulkmover: %v\n", err)
		err = nil
	}
	return move, cmp.Or(err, getAbortError(move))
}
