package cli

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
)

// maxListedPartitionCount bounds the manifests that are read for an error message.
const maxListedPartitionCount = 20

type restoredPartitionView struct {
	Name         string `json:"name"`
	CreationID   uint64 `json:"creation_id"`
	Group        uint64 `json:"group"`
	Version      uint64 `json:"version"`
	KeyCount     uint64 `json:"key_count"`
	LogicalBytes uint64 `json:"logical_bytes"`
	Digest       string `json:"digest"`
}

func newBackupRestoreCommand() *cobra.Command {
	var options *backup.RestoreOptions
	var getSelection func() repository.Selection
	cmd := newClientCommand(&cobra.Command{
		Use:   "restore LOCATION PARTITION [--group G]",
		Short: "Create a partition from a backup",
		Long: `Create PARTITION from the newest selected backup. The partition does not exist until it is complete and its digest
is checked. A repeated command resumes an interrupted restore.

The backup is that of the partition with the same name, or of the only one in LOCATION, unless --partition names another.

` + locationHelp,
		Example: "  bulkmover backup restore /mnt/backups users\n" +
			"  bulkmover backup restore s3://backups/production users-copy --partition users --version 1200 --group 2",
		Args: requireArguments("LOCATION", "PARTITION"),
	}, func(in *invocation) error {
		source, err := openLocation(in.arguments[0])
		if err != nil {
			return err
		}
		options.Name = in.arguments[1]
		if err := bulkmoverpb.ValidatePartitionName(options.Name); err != nil {
			return err
		}
		selection := getSelection()
		if selection.Partition == "" && selection.ID == "" {
			if selection.Partition, err = in.selectBackedUpPartition(source, options.Name); err != nil {
				return err
			}
		}
		manifest, err := repository.FindBackup(in.ctx, source, selection)
		if err != nil {
			return err
		}
		fmt.Fprintf(in.stderr, "Restoring backup %s of partition %q.\n", manifest.Id, manifest.Partition)
		return in.restorePartition(source, manifest, *options)
	})
	options, getSelection = addRestoreFlags(cmd), addSelectionFlags(cmd)
	return cmd
}

// selectBackedUpPartition returns name if that partition has a backup in source, even a partial one, or "" if at most one other has.
func (in *invocation) selectBackedUpPartition(source location.Location, name string) (string, error) {
	if entries, err := repository.ListBackups(in.ctx, source, name); err != nil || len(entries) > 0 {
		return name, err
	}
	if isPartial, err := repository.HasPartialBackup(in.ctx, source, name); err != nil || isPartial {
		return name, err
	}
	entries, err := repository.ListBackups(in.ctx, source, "")
	entries = slices.CompactFunc(entries, func(a, b repository.Entry) bool { return a.PartitionKey == b.PartitionKey })
	if err != nil || len(entries) < 2 {
		return "", err
	}
	var names []string
	_ = repository.VisitManifests(in.ctx, source, entries[:min(len(entries), maxListedPartitionCount)],
		func(_ repository.Entry, manifest *repository.Manifest, err error) error {
			if err == nil {
				names = append(names, strconv.Quote(manifest.Partition))
			}
			return nil
		})
	if slices.Sort(names); len(names) < len(entries) {
		names = append(names, fmt.Sprintf("%d more that 'bulkmover backup list' shows", len(entries)-len(names)))
	}
	return "", fmt.Errorf("%w; it has backups of %s. To restore one under another name, select it with --partition",
		repository.Selection{Partition: name}.NewNotFoundError(source), strings.Join(names, ", "))
}

// addRestoreFlags adds the flags of every command that calls restorePartition. They set all options but the name.
func addRestoreFlags(cmd *cobra.Command) *backup.RestoreOptions {
	options := &backup.RestoreOptions{}
	cmd.Flags().Uint64Var(&options.Group, "group", 0, "the ID of the data group `G` that owns the partition (default: the least loaded healthy one)")
	cmd.Flags().Var(newSizeValue(&options.MaxBytesPerSecond), "max-rate", "copy at most `RATE`, such as 80MB/s; 0 leaves it to the pacing")
	cmd.Flags().DurationVar(&options.ResumeTimeout, "resume-timeout", backup.DefaultResumeTimeout,
		"how long the cluster keeps the copy of an interrupted command")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("group") && options.Group == 0 {
			return newUsageError("--group is 0; data groups are numbered from 1")
		}
		return nil
	}
	return options
}

func checkResumeTimeout(timeout time.Duration) error {
	if timeout < backup.MinResumeTimeout || timeout > backup.MaxResumeTimeout {
		return newUsageError("--resume-timeout is %v; it must be from %v to %v", timeout, backup.MinResumeTimeout, backup.MaxResumeTimeout)
	}
	return nil
}

// restorePartition creates a partition from manifest, shows the progress, and prints the result.
func (in *invocation) restorePartition(source location.Location, manifest *repository.Manifest, options backup.RestoreOptions) error {
	if err := checkResumeTimeout(options.ResumeTimeout); err != nil {
		return err
	}
	cluster, err := in.openBackupCluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	printer := newProgressPrinter(in.stderr)
	var firstBytes uint64
	var startedAt time.Time
	options.OnProgress = func(progress backup.Progress) {
		if firstBytes == 0 {
			firstBytes, startedAt = progress.CopiedBytes, time.Now()
		}
		printer.update("", formatCopyProgress("copying", progress, firstBytes, startedAt))
	}
	restored, err := cluster.Restore(in.ctx, source, manifest, options)
	printer.clear()
	if _, isResumable := errors.AsType[*backup.InterruptedError](err); isResumable {
		return fmt.Errorf("the creation of partition %q is unfinished, and the same command resumes it within %v: %w",
			options.Name, options.ResumeTimeout, err)
	} else if err != nil {
		return err
	}
	summary := repository.GetSummary(manifest)
	view := restoredPartitionView{
		Name: options.Name, CreationID: restored.Id, Group: restored.Group, Version: summary.Version, KeyCount: summary.KeyCount,
		LogicalBytes: summary.LogicalBytes, Digest: summary.FormatDigest(),
	}
	return in.printResult(view, func(table *textTable) {
		table.addLine("Created partition %q in group %d: %d keys, %s, digest %s.", view.Name, view.Group, view.KeyCount,
			formatByteCount(view.LogicalBytes), view.Digest)
	})
}
