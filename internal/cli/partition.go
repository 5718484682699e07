package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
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
	// UnavailableReason is set in a list if only the name, creation ID, group and epoch are known.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
}

func newPartitionView(partition *bulkmoverpb.Partition) partitionView {
	return partitionView{
		Name: partition.Name, CreationID: partition.CreationId, Group: partition.Group, Epoch: partition.Epoch,
		Version: partition.Version, KeyCount: partition.KeyCount, LogicalBytes: partition.LogicalBytes,
		Digest:      partition.Digest,
		StoredBytes: partition.StoredBytes, Load: newLoadView(partition.Load),
		UnavailableReason: partition.UnavailableReason,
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
}

func newPartitionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "partition", Short: "Create, inspect, verify and drop partitions"}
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
			Short:   "Show a partition's owner, size and digest",
			Example: "  bulkmover partition show users",
			Args:    requireArguments("NAME"),
		}, runPartitionShow),
		newPartitionDropCommand(),
		newPartitionDiscardCopyCommand(),
		newClientCommand(&cobra.Command{
			Use:     "verify NAME",
			Short:   "Rescan every replica at one version and compare the digests",
			Long:    "Rescan every replica at one version. The exit code is 0 only if all were checked and agree.",
			Example: "  bulkmover partition verify users",
			Args:    requireArguments("NAME"),
		}, runPartitionVerify),
	)
	return cmd
}

func newPartitionCreateCommand() *cobra.Command {
	var group uint64
	cmd := newClientCommand(&cobra.Command{
		Use:     "create NAME --group G",
		Short:   "Create an empty partition",
		Example: "  bulkmover partition create users --group 1",
		Args:    requireArguments("NAME"),
	}, func(in *invocation) error {
		partition, err := in.client.Admin().CreatePartition(in.ctx,
			&bulkmoverpb.CreatePartitionRequest{Name: in.arguments[0], Group: group})
		if err != nil {
			return err
		}
		return in.printResult(newPartitionView(partition), func(table *textTable) {
			table.addLine("Created partition %q in group %d.", partition.Name, partition.Group)
		})
	})
	cmd.Flags().Uint64Var(&group, "group", 0, "the ID of the data group `G` that owns the partition")
	requireFlags(cmd, "group")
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
				table.addRow(view.Name, view.Group, view.Epoch, "-", "-", "-", "unavailable: "+view.UnavailableReason)
				continue
			}
			table.addRow(view.Name, view.Group, view.Epoch, view.Version, view.KeyCount,
				formatByteCount(view.LogicalBytes), view.Digest)
		}
	})
}

func runPartitionShow(in *invocation) error {
	partition, err := in.client.Admin().GetPartition(in.ctx, &bulkmoverpb.PartitionRequest{Name: in.arguments[0]})
	if err != nil {
		return err
	}
	view := newPartitionView(partition)
	return in.printResult(view, func(table *textTable) {
		table.addRow("Name:", view.Name)
		table.addRow("Group:", view.Group)
		table.addRow("Epoch:", view.Epoch)
		table.addRow("Version:", view.Version)
		table.addRow("Keys:", view.KeyCount)
		table.addRow("Size:",
			fmt.Sprintf("%s (%s on disk)", formatByteCount(view.LogicalBytes), formatByteCount(view.StoredBytes)))
		table.addRow("Digest:", view.Digest)
		table.addRow("Load:",
			fmt.Sprintf("%.0f reads/s, %.0f writes/s", view.Load.ReadsPerSecond, view.Load.WritesPerSecond))
	})
}

func newPartitionDropCommand() *cobra.Command {
	var isConfirmed bool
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
		if _, err := in.client.Admin().DropPartition(in.ctx, &bulkmoverpb.PartitionRequest{Name: name}); err != nil {
			return err
		}
		return in.printResult(map[string]any{"name": name, "dropped": true}, func(table *textTable) {
			table.addLine("Dropped partition %q.", name)
		})
	})
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "confirm the deletion")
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
		Replicas: mapSlice(verification.Replicas, func(replica *bulkmoverpb.Verification_Replica) verifiedReplicaView {
			return verifiedReplicaView{
				NodeID: replica.NodeId, Digest: replica.Digest, KeyCount: replica.KeyCount, Error: replica.Error,
			}
		}),
	}
	err = in.printResult(view, func(table *textTable) {
		table.addLine("Partition %q at version %d has digest %s.", view.Name, view.Version, view.Digest)
		table.addRow("NODE", "KEYS", "DIGEST", "RESULT")
		for _, replica := range view.Replicas {
			table.addRow(replica.NodeID, replica.KeyCount, cmp.Or(replica.Digest, "-"),
				cmp.Or(describeVerificationFailure(view, replica), "ok"))
		}
	})
	if err != nil || view.Consistent {
		return err
	}
	for _, replica := range view.Replicas {
		if failure := describeVerificationFailure(view, replica); failure != "" {
			return fmt.Errorf("partition %q failed verification: node %d: %s", view.Name, replica.NodeID, failure)
		}
	}
	return fmt.Errorf("partition %q failed verification", view.Name)
}

// describeVerificationFailure returns an empty string if replica was checked and agrees.
func describeVerificationFailure(view verificationView, replica verifiedReplicaView) string {
	switch {
	case replica.Error != "":
		return "not checked: " + replica.Error
	case replica.Digest != view.Digest:
		return "digest mismatch"
	}
	return ""
}
