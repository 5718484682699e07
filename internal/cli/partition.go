package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
)

type partitionView struct {
	Name         string   `json:"name"`
	CreationID   uint64   `json:"creation_id"`
	Group        uint64   `json:"group"`
	Epoch        uint64   `json:"epoch"`
	Version      uint64   `json:"version"`
	KeyCount     uint64   `json:"key_count"`
	LogicalBytes uint64   `json:"logical_bytes"`
	Digest       string   `json:"digest"`
	StoredBytes  uint64   `json:"stored_bytes"`
	Load         loadView `json:"load"`
	// IsDigestProvisional is set if Digest is empty, and KeyCount and LogicalBytes are estimates.
	IsDigestProvisional bool `json:"is_digest_provisional,omitempty"`
	// UnavailableReason is set in a list if only the name, creation ID, group and epoch are known.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	// AtomicPrefix is empty until it is declared.
	AtomicPrefix string      `json:"atomic_prefix"`
	Ranges       []rangeView `json:"ranges"`
	// LastBackupUnixMs is omitted in a list, and if there was no backup.
	LastBackupUnixMs int64 `json:"last_backup_unix_ms,omitempty"`
}

func (v partitionView) formatDigest() string {
	if v.IsDigestProvisional {
		return "being computed; the sizes are estimates"
	}
	return v.Digest
}

func newPartitionView(partition *bulkmoverpb.Partition) partitionView {
	partition.ClearProvisionalDigest()
	return partitionView{
		Name:       messagepb.ResolvePartitionName(partition.Name, partition.Bounds),
		CreationID: partition.CreationId, Group: partition.Group, Epoch: partition.Epoch,
		Version: partition.Version, KeyCount: partition.KeyCount, LogicalBytes: partition.LogicalBytes,
		Digest: partition.Digest, IsDigestProvisional: partition.IsDigestProvisional,
		StoredBytes: partition.StoredBytes, Load: newLoadView(partition.Load),
		UnavailableReason: partition.UnavailableReason, LastBackupUnixMs: partition.LastBackupUnixMs,
		AtomicPrefix: partition.AtomicPrefix.Format(), Ranges: mapSlice(messagepb.FlattenRanges(partition), newRangeView),
	}
}

type verificationView struct {
	Name       string                `json:"name"`
	Version    uint64                `json:"version"`
	Digest     string                `json:"digest"`
	Consistent bool                  `json:"consistent"`
	Replicas   []verifiedReplicaView `json:"replicas"`
}

type verifiedReplicaView struct {
	NodeID   uint64 `json:"node_id"`
	Digest   string `json:"digest"`
	KeyCount uint64 `json:"key_count"`
	Error    string `json:"error"`
	// Range is absent unless the partition is split. Digest is then that of the range.
	Range *boundsView `json:"range,omitempty"`

	label, failure string
}

func newPartitionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "partition", Short: "Create, inspect, split, verify and drop partitions"}
	cmd.AddCommand(
		newPartitionCreateCommand(),
		newClientCommand(&cobra.Command{
			Use:     "list",
			Short:   "List the partitions",
			Example: "  bulkmover partition list --json",
			Args:    requireArguments(),
		}, runPartitionList),
		newClientCommand(&cobra.Command{
			Use:     "show NAME",
			Short:   "Show a partition's owner, size, digest and ranges",
			Example: "  bulkmover partition show users",
			Args:    requireArguments("NAME"),
		}, runPartitionShow),
		newPartitionSetCommand(),
		newPartitionSplitCommand(), newPartitionMergeCommand(),
		newPartitionDropCommand(),
		newPartitionDiscardCopyCommand(),
		newClientCommand(&cobra.Command{
			Use:     "verify NAME",
			Short:   "Rescan every replica at one version and compare the digests",
			Long:    "Rescan every replica of each range at one version of that range. The exit code is 0 only if all were checked and agree.",
			Example: "  bulkmover partition verify users",
			Args:    requireArguments("NAME"),
		}, runPartitionVerify),
	)
	return cmd
}

func newPartitionCreateCommand() *cobra.Command {
	var group uint64
	var atomicPrefix atomicPrefixValue
	var cmd *cobra.Command
	cmd = newClientCommand(&cobra.Command{
		Use:     "create NAME [--group G]",
		Short:   "Create an empty partition",
		Long:    "Create an empty partition. Without --group, it goes to the healthy group with the least load, bytes and partitions.",
		Example: "  bulkmover partition create users\n  bulkmover partition create users --group 1",
		Args:    requireArguments("NAME"),
	}, func(in *invocation) error {
		if atomicPrefix.prefix != nil {
			// Otherwise the command would create a partition whose prefix it then cannot set.
			if err := in.checkClusterVersion(clusterpb.ClusterVersion5, "an atomic prefix"); err != nil {
				return err
			}
		}
		request := &bulkmoverpb.CreatePartitionRequest{Name: in.arguments[0], Group: group, ChoosesGroup: !cmd.Flags().Changed("group")}
		partition, err := in.client.Admin().CreatePartition(in.ctx, request)
		// An earlier release discards ChoosesGroup, and refuses group 0.
		if request.ChoosesGroup && bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_INVALID {
			return cmp.Or(in.checkClusterVersion(clusterpb.ClusterVersion6, "partition create without --group"), err)
		} else if err != nil {
			return err
		}
		if atomicPrefix.prefix != nil {
			if partition, err = in.setAtomicPrefix(partition.Name, atomicPrefix.prefix); err != nil {
				return fmt.Errorf("the partition was created; set its atomic prefix with 'bulkmover partition set': %w", err)
			}
		}
		return in.printResult(newPartitionView(partition), func(table *textTable) {
			table.addLine("Created partition %q in group %d.", partition.Name, partition.Group)
		})
	})
	cmd.Flags().Uint64Var(&group, "group", 0, "the ID of the data group `G` that owns the partition")
	atomicPrefix.addFlag(cmd)
	return cmd
}

func runPartitionList(in *invocation) error {
	response, err := in.client.Admin().ListPartitions(in.ctx,
		&bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
	if err != nil {
		return err
	}
	views := mapSlice(response.Partitions, newPartitionView)
	return in.printResult(views, func(table *textTable) {
		table.addRow("NAME", "GROUP", "EPOCH", "VERSION", "KEYS", "SIZE", "DIGEST")
		for _, view := range views {
			if view.UnavailableReason != "" {
				table.addRow(view.Name, view.formatGroups(), view.Epoch, "-", "-", "-", "unavailable: "+view.UnavailableReason)
				continue
			}
			table.addRow(view.Name, view.formatGroups(), view.Epoch, view.Version, view.KeyCount,
				formatByteCount(view.LogicalBytes), view.formatDigest())
		}
	})
}

func runPartitionShow(in *invocation) error {
	partition, err := in.fetchPartition(in.arguments[0])
	if err != nil {
		return err
	}
	view := newPartitionView(partition)
	return in.printResult(view, func(table *textTable) {
		table.addRow("Name:", view.Name)
		table.addRow("Group:", view.formatGroups())
		table.addRow("Epoch:", view.Epoch)
		table.addRow("Version:", view.Version)
		table.addRow("Keys:", view.KeyCount)
		table.addRow("Size:",
			fmt.Sprintf("%s (%s on disk)", formatByteCount(view.LogicalBytes), formatByteCount(view.StoredBytes)))
		table.addRow("Digest:", view.formatDigest())
		table.addRow("Load:",
			fmt.Sprintf("%.0f reads/s, %.0f writes/s", view.Load.ReadsPerSecond, view.Load.WritesPerSecond))
		if view.AtomicPrefix != "" {
			table.addRow("Atomic prefix:", view.AtomicPrefix)
		}
		if view.LastBackupUnixMs != 0 {
			table.addRow("Latest backup:", time.UnixMilli(view.LastBackupUnixMs).UTC().Format(time.RFC3339))
		}
		view.writeRanges(table)
	})
}

func newPartitionDropCommand() *cobra.Command {
	var isConfirmed, dropsIntactRanges bool
	cmd := newClientCommand(&cobra.Command{
		Use:     "drop NAME --yes",
		Short:   "Delete a partition and all of its records",
		Example: "  bulkmover partition drop users --yes",
		Args:    requireArguments("NAME"),
	}, func(in *invocation) error {
		name := in.arguments[0]
		if !isConfirmed {
			return newUsageError("dropping partition %q deletes all of its records; pass --yes to confirm", name)
		}
		request := &bulkmoverpb.PartitionRequest{Name: name, DropsIntactRanges: dropsIntactRanges}
		if _, err := in.client.Admin().DropPartition(in.ctx, request); err != nil {
			return err
		}
		return in.printResult(map[string]any{"name": name, "dropped": true}, func(table *textTable) {
			table.addLine("Dropped partition %q.", name)
		})
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the deletion")
	cmd.Flags().BoolVar(&dropsIntactRanges, "with-intact-ranges", false, "if a rebuilt group has lost some ranges, delete the others too")
	return cmd
}

func runPartitionVerify(in *invocation) error {
	verification, err := in.client.Admin().VerifyPartition(in.ctx, &bulkmoverpb.PartitionRequest{Name: in.arguments[0]})
	if err != nil {
		return err
	}
	view := verificationView{
		Name: verification.Name, Version: verification.Version, Digest: verification.Digest,
		Consistent: verification.Consistent,
		Replicas:   []verifiedReplicaView{},
	}
	parts := verification.Ranges
	if len(parts) == 0 {
		parts = []*bulkmoverpb.Verification{verification}
	}
	for _, part := range parts {
		for _, replica := range part.Replicas {
			view.Replicas = append(view.Replicas, newVerifiedReplicaView(part, replica))
		}
	}
	err = in.printResult(view, func(table *textTable) {
		table.addLine("Partition %q at version %d has digest %s.", view.Name, view.Version, view.Digest)
		table.addRow("NODE", "KEYS", "DIGEST", "RESULT")
		for _, replica := range view.Replicas {
			table.addRow(replica.label, replica.KeyCount, cmp.Or(replica.Digest, "-"), cmp.Or(replica.failure, "ok"))
		}
	})
	if err != nil || view.Consistent {
		return err
	}
	for _, replica := range view.Replicas {
		if replica.failure != "" {
			return fmt.Errorf("partition %q failed verification: node %s: %s", view.Name, replica.label, replica.failure)
		}
	}
	return fmt.Errorf("partition %q failed verification", view.Name)
}

// newVerifiedReplicaView takes a replica of part, which is a range or a partition that is not split.
func newVerifiedReplicaView(part *bulkmoverpb.Verification, replica *bulkmoverpb.Verification_Replica) verifiedReplicaView {
	view := verifiedReplicaView{
		NodeID: replica.NodeId, Digest: replica.Digest, KeyCount: replica.KeyCount, Error: replica.Error,
		Range: newBoundsView(part.Bounds), label: fmt.Sprint(replica.NodeId),
	}
	if part.Bounds != nil {
		view.label += " " + part.Bounds.Format()
	}
	if replica.Error != "" {
		view.failure = "not checked: " + replica.Error
	} else if replica.Digest != part.Digest {
		view.failure = "digest mismatch"
	}
	return view
}
