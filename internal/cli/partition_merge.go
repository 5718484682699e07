package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// mergeCallTimeout bounds one request, after which the command reports what the merge waits for.
	mergeCallTimeout   = 5 * time.Second
	mergeRetryInterval = 250 * time.Millisecond
)

type mergeView struct {
	partitionView
	// IsChanged is false if no range started at the key, which needs --if-exists.
	IsChanged bool `json:"is_changed"`
	// Move is absent if both ranges were in one group.
	Move *moveView `json:"move,omitempty"`
}

func newPartitionMergeCommand() *cobra.Command {
	var encoding argumentEncoding
	var key string
	var isBoundaryOptional bool
	cmd := newClientCommand(&cobra.Command{
		Use:   "merge NAME --at KEY",
		Short: "Join two neighboring ranges of a partition",
		Long: `Join the range that starts at KEY with the one before it, in that one's group. If the upper range is in another group, it
moves there first. Each replica then copies it into the lower range, while both serve. The command waits for all of that.
Repeating it continues a merge that was interrupted. It fails if no range starts at KEY, unless --if-exists is given.`,
		Example: "  bulkmover partition merge follows --at m",
		Args:    requireArguments("NAME"),
	}, func(in *invocation) error {
		if key == "" {
			return newUsageError("--at is required; it must be the first key of the upper range")
		}
		decoded, err := encoding.decodeRangeKey("--at", key)
		if err != nil {
			return err
		}
		return in.runMerge(in.arguments[0], decoded, isBoundaryOptional)
	})
	cmd.Flags().StringVar(&key, "at", "", "the first `KEY` of the upper range")
	cmd.Flags().BoolVar(&isBoundaryOptional, "if-exists", false, "succeed if no range starts at KEY, as after an earlier merge")
	return encoding.addFlag(cmd)
}

func (in *invocation) runMerge(name string, key []byte, isBoundaryOptional bool) error {
	// The move that joins the ranges' groups would run at any cluster version.
	if err := in.checkClusterVersion(clusterpb.ClusterVersion6, "partition merge"); err != nil {
		return err
	}
	partition, err := in.fetchListedPartition(name)
	if err != nil {
		return err
	}
	var view mergeView
	index := slices.IndexFunc(partition.Ranges, func(part *bulkmoverpb.Partition) bool { return bytes.Equal(part.Bounds.GetStartKey(), key) })
	if view.IsChanged = index > 0; view.IsChanged {
		move, err := in.joinGroups(name, partition.Ranges[index-1], partition.Ranges[index])
		if err != nil {
			return err
		}
		if move != nil {
			view.Move = new(newMoveView(move))
		}
	}
	if partition, err = in.waitForMerge(name, key); err != nil {
		return in.explainUnsupported(clusterpb.ClusterVersion6, "partition merge", err)
	}
	if !view.IsChanged && !isBoundaryOptional {
		return newMissingBoundaryError(partition, key)
	}
	view.partitionView = newPartitionView(partition)
	return in.printResult(view, func(table *textTable) {
		if view.IsChanged {
			table.addLine("Partition %q is merged at key %q.", name, key)
		} else {
			table.addLine("No range of partition %q starts at key %q. Nothing was changed.", name, key)
		}
		view.writeRanges(table)
	})
}

// joinGroups moves upper to the group of lower, or waits for the move that does. It returns no move if none is needed.
func (in *invocation) joinGroups(name string, lower, upper *bulkmoverpb.Partition) (*bulkmoverpb.Move, error) {
	if lower.Group == upper.Group {
		return nil, nil
	}
	listed, err := in.client.Admin().ListMoves(in.ctx, &bulkmoverpb.ListMovesRequest{})
	if err != nil {
		return nil, err
	}
	var move *bulkmoverpb.Move
	for _, other := range listed.Moves {
		switch isOfRanges := other.Partition == lower.Name || other.Partition == upper.Name; {
		case isOfRanges && isKeptForReversal(other):
			return nil, fmt.Errorf("group %d keeps its copy of partition %q for a reversal of move %d; "+
				"wait until that ends, or run 'bulkmover move finalize %[3]d'", other.SourceGroup, name, other.Id)
		case other.Partition == upper.Name && other.DestinationGroup == lower.Group && other.EndedUnixMs == 0:
			move = other
		}
	}
	if move == nil {
		request := &bulkmoverpb.StartMoveRequest{Partition: name, RangeKey: upper.Bounds.StartKey, DestinationGroup: lower.Group}
		if move, err = in.client.Admin().StartRangeMove(in.ctx, request); err != nil {
			return nil, err
		}
	}
	fmt.Fprintln(in.stderr, describeMoveStart(move))
	move, err = in.watchMove(move, func(*bulkmoverpb.Move) bool { return false })
	if err = errors.Join(err, getAbortError(move)); err != nil {
		return nil, fmt.Errorf("the ranges are not merged; repeat the command: %w", err)
	}
	return move, nil
}

func isKeptForReversal(move *bulkmoverpb.Move) bool {
	return move.Progress.GetSourceRetained() && time.Now().UnixMilli() < move.EndedUnixMs+int64(move.Options.GetKeepSourceMs())
}

// waitForMerge repeats the request until its outcome is final. It prints each new reason for the wait.
func (in *invocation) waitForMerge(name string, key []byte) (*bulkmoverpb.Partition, error) {
	var printedReason string
	for {
		ctx, cancel := context.WithTimeout(in.ctx, mergeCallTimeout)
		partition, err := in.client.Admin().MergePartition(ctx, &bulkmoverpb.MergePartitionRequest{Name: name, Key: key})
		hasTimedOut := ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)
		if cancel(); err == nil || !hasTimedOut {
			return partition, err
		}
		reason := "the replicas are copying the upper range"
		if refusal := bulkmoverpb.GetRefusal(err); refusal != nil {
			reason = status.Convert(err).Message()
		}
		if notify.Sleep(in.ctx, mergeRetryInterval) != nil {
			return nil, errors.New("interrupted; a merge that has begun continues, and repeating the command waits for it")
		}
		if reason != printedReason {
			printedReason = reason
			fmt.Fprintf(in.stderr, "Waiting: %s.\n", reason)
		}
	}
}
