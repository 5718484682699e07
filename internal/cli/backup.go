package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

const locationHelp = `LOCATION is a directory or s3://BUCKET/PREFIX. S3 takes its endpoint, region and credentials from
AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and the other settings of AWS's tools.`

type backupView struct {
	ID           string    `json:"id"`
	Partition    string    `json:"partition"`
	ClusterID    string    `json:"cluster_id"`
	StartedAt    time.Time `json:"started_at"`
	Version      uint64    `json:"version"`
	KeyCount     uint64    `json:"key_count"`
	LogicalBytes uint64    `json:"logical_bytes"`
	Digest       string    `json:"digest"`
	// StoredBytes includes the files that the backup shares with others.
	StoredBytes uint64 `json:"stored_bytes"`
	RangeCount  int    `json:"range_count"`
	Error       string `json:"error,omitempty"`
}

func newBackupView(manifest *repository.Manifest) backupView {
	summary := repository.GetSummary(manifest)
	chunkBytes, changeBytes := repository.SumFileBytes(manifest.Ranges...)
	return backupView{
		ID: manifest.Id, Partition: manifest.Partition, ClusterID: manifest.ClusterId, StartedAt: time.UnixMilli(manifest.StartedUnixMs).UTC(),
		Version: summary.Version, KeyCount: summary.KeyCount, LogicalBytes: summary.LogicalBytes, Digest: summary.FormatDigest(),
		StoredBytes: chunkBytes + changeBytes, RangeCount: len(manifest.Ranges),
	}
}

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup", Short: "Back up partitions to a directory or S3, and restore them"}
	cmd.AddCommand(newBackupCreateCommand(), newBackupRestoreCommand(), newBackupListCommand(), newBackupVerifyCommand(), newBackupPruneCommand())
	return cmd
}

func openLocation(text string) (location.Location, error) {
	opened, err := location.Open(text)
	if err != nil {
		return nil, usageError{err}
	}
	return opened, nil
}

// newLocationCommand makes cmd, which needs no cluster, call run with the location in its only argument.
func newLocationCommand(cmd *cobra.Command, run func(*invocation, location.Location) error) *cobra.Command {
	addJSONFlag(cmd)
	cmd.Args, cmd.Long = requireArguments("LOCATION"), cmd.Long+"\n\n"+locationHelp
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		opened, err := openLocation(arguments[0])
		if err != nil {
			return err
		}
		return run(newInvocation(cmd, arguments), opened)
	}
	return cmd
}

// addSelectionFlags returns the function that reads them.
func addSelectionFlags(cmd *cobra.Command) (getSelection func() repository.Selection) {
	var selection repository.Selection
	cmd.Flags().StringVar(&selection.Partition, "partition", "", "select the backups of the partition `NAME`")
	cmd.Flags().StringVar(&selection.ID, "backup", "", "select the backup with this `ID`")
	version := cmd.Flags().Uint64("version", 0, "select the backups at version `V`")
	return func() repository.Selection {
		if cmd.Flags().Changed("version") {
			selection.Version = version
		}
		return selection
	}
}

func (in *invocation) openBackupCluster() (*backup.Cluster, error) {
	return backup.NewCluster(in.ctx, in.client, in.clientFlags.certificateDirectory)
}

// formatCopyProgress describes progress, which began at firstBytes at startedAt.
func formatCopyProgress(subject string, progress backup.Progress, firstBytes uint64, startedAt time.Time) string {
	fraction := float64(progress.CopiedBytes) / float64(max(progress.TotalBytes, progress.CopiedBytes, 1))
	rate := float64(progress.CopiedBytes-min(firstBytes, progress.CopiedBytes)) / max(time.Since(startedAt).Seconds(), 0.001)
	line := fmt.Sprintf("%s %s %s of %s, %s", subject, formatProgressBar(fraction), formatByteCount(progress.CopiedBytes),
		formatByteCount(progress.TotalBytes), textformat.FormatByteRate(rate))
	if progress.LimitedBy != "" {
		line += " (" + progress.LimitedBy + ")"
	}
	return textformat.EscapeText(line)
}

func newBackupListCommand() *cobra.Command {
	var getSelection func() repository.Selection
	cmd := newLocationCommand(&cobra.Command{
		Use:     "list LOCATION",
		Short:   "List the backups in a location",
		Long:    "List the finished backups, those of each partition oldest first. It needs no cluster.",
		Example: "  bulkmover backup list s3://backups/production --partition users",
	}, func(in *invocation, source location.Location) error {
		views, err := listBackups(in, source, getSelection(), func(*repository.Manifest) error { return nil })
		if err != nil {
			return err
		} else if len(views) == 0 {
			fmt.Fprintln(in.stderr, getSelection().NewNotFoundError(source))
		}
		return cmp.Or(in.printResult(views, func(table *textTable) { addBackupRows(table, views) }), findBackupError(views))
	})
	getSelection = addSelectionFlags(cmd)
	return cmd
}

// listBackups gives each view the error of its manifest, or else that of check. It omits a backup that is pruned meanwhile.
func listBackups(in *invocation, source location.Location, selection repository.Selection, check func(*repository.Manifest) error) ([]backupView, error) {
	views := []backupView{}
	err := repository.VisitBackups(in.ctx, source, selection, func(entry repository.Entry, manifest *repository.Manifest, err error) error {
		view := backupView{ID: entry.ID}
		if err == nil {
			view, err = newBackupView(manifest), check(manifest)
		}
		if errors.Is(err, repository.ErrPruned) {
			return err
		} else if err != nil {
			view.Error = err.Error()
		}
		views = append(views, view)
		return in.ctx.Err()
	})
	return views, err
}

func addBackupRows(table *textTable, views []backupView) {
	table.addRow("PARTITION", "BACKUP", "CLUSTER", "VERSION", "KEYS", "SIZE", "DIGEST")
	for _, view := range views {
		table.addRow(cmp.Or(view.Partition, "-"), view.ID, cmp.Or(view.ClusterID, "-"), view.Version, view.KeyCount,
			formatByteCount(view.LogicalBytes), cmp.Or(view.Error, view.Digest))
	}
}

func findBackupError(views []backupView) (err error) {
	for _, view := range views {
		if view.Error != "" {
			err = errors.Join(err, fmt.Errorf("backup %s: %s", view.ID, view.Error))
		}
	}
	return err
}

type backupVerificationView struct {
	IsIntact bool `json:"is_intact"`
	// KeyCount and Digest are sums over the newest backup of each partition.
	KeyCount uint64       `json:"key_count"`
	Digest   string       `json:"digest"`
	Backups  []backupView `json:"backups"`
}

func newBackupVerifyCommand() *cobra.Command {
	var getSelection func() repository.Selection
	cmd := newLocationCommand(&cobra.Command{
		Use:   "verify LOCATION",
		Short: "Read every file of the backups, and recompute their digests",
		Long: `Read every file of each selected backup, and recompute its digest from the records. The exit code is 0 only if
all are intact. It needs no cluster.`,
		Example: "  bulkmover backup verify /mnt/backups --partition users",
	}, func(in *invocation, source location.Location) error {
		return verifyBackups(in, source, getSelection())
	})
	getSelection = addSelectionFlags(cmd)
	return cmd
}

func verifyBackups(in *invocation, source location.Location, selection repository.Selection) error {
	printer, newest := newProgressPrinter(in.stderr), map[string]*clusterpb.Summary{}
	views, err := listBackups(in, source, selection, func(manifest *repository.Manifest) error {
		summary, startedAt := repository.GetSummary(manifest), time.Now()
		newest[manifest.Partition] = summary
		reader, err := repository.OpenReader(in.ctx, source, manifest)
		if err != nil {
			return err
		}
		defer reader.Close()
		return reader.Verify(in.ctx, func(logicalBytes uint64) {
			progress := backup.Progress{CopiedBytes: logicalBytes, TotalBytes: summary.LogicalBytes}
			printer.update("", formatCopyProgress("verifying "+manifest.Id, progress, 0, startedAt))
		})
	})
	if printer.clear(); err != nil {
		return err
	} else if len(views) == 0 {
		return selection.NewNotFoundError(source)
	}
	total, damage := &clusterpb.Summary{}, findBackupError(views)
	for _, summary := range newest {
		total.Add(summary)
	}
	result := backupVerificationView{IsIntact: damage == nil, KeyCount: total.KeyCount, Digest: total.FormatDigest(), Backups: views}
	return cmp.Or(in.printResult(result, func(table *textTable) {
		if addBackupRows(table, views); damage == nil {
			table.addLine("Every backup is intact.")
		}
	}), damage)
}

type pruneView struct {
	IsDryRun   bool         `json:"is_dry_run"`
	Deleted    []backupView `json:"deleted"`
	FreedBytes uint64       `json:"freed_bytes"`
	// UnreferencedBytes is the size of the files that no backup lists, and that only a later command may delete.
	UnreferencedBytes uint64 `json:"unreferenced_bytes"`
}

func newBackupPruneCommand() *cobra.Command {
	var options repository.PruneOptions
	var partition string
	cmd := newLocationCommand(&cobra.Command{
		Use:   "prune LOCATION --keep N",
		Short: "Delete old backups, and the files that no other needs",
		Long: `Delete all but the newest intact backups of each partition and cluster, and the files that no remaining backup needs.
It first reads the files of the backups that it keeps, and exits with 1 if one of them is damaged.
It is safe while backups are being written, and needs no cluster.`,
		Example: "  bulkmover backup prune s3://backups/production --keep 7 --dry-run",
	}, func(in *invocation, target location.Location) error {
		if options.KeptCount < 1 || options.KeptAge < 0 {
			return newUsageError("--keep must be at least 1, and --keep-within must not be negative")
		}
		return pruneBackups(in, target, partition, options)
	})
	cmd.Flags().IntVar(&options.KeptCount, "keep", 0, "keep the newest `N` intact backups")
	cmd.Flags().DurationVar(&options.KeptAge, "keep-within", 0, "also keep the backups that are younger than this")
	cmd.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "only show what would be deleted")
	cmd.Flags().StringVar(&partition, "partition", "", "prune only the partition `NAME`")
	requireFlags(cmd, "keep")
	return cmd
}

func pruneBackups(in *invocation, target location.Location, partition string, options repository.PruneOptions) (failures error) {
	names, view := []string{partition}, pruneView{IsDryRun: options.IsDryRun, Deleted: []backupView{}}
	if partition == "" {
		if names, failures = repository.ListPartitions(in.ctx, target); len(names) == 0 {
			return cmp.Or(failures, repository.Selection{}.NewNotFoundError(target))
		}
	}
	for _, name := range names {
		result, err := repository.Prune(in.ctx, target, name, options)
		if failures = errors.Join(failures, err); in.ctx.Err() != nil {
			return failures
		} else if result != nil {
			view.Deleted, view.FreedBytes = append(view.Deleted, mapSlice(result.Deleted, newBackupView)...), view.FreedBytes+result.FreedBytes
			view.UnreferencedBytes += result.UnreferencedBytes
		}
	}
	if partition != "" && failures == nil && view.FreedBytes == 0 {
		if entries, err := repository.ListBackups(in.ctx, target, partition); len(entries) == 0 {
			return cmp.Or(err, repository.Selection{Partition: partition}.NewNotFoundError(target))
		}
	}
	return cmp.Or(in.printResult(view, func(table *textTable) {
		if len(view.Deleted) > 0 {
			addBackupRows(table, view.Deleted)
		}
		verb := "Deleted"
		if options.IsDryRun {
			verb = "Would delete"
		}
		table.addLine("%s %s of files. Backups: %d.", verb, formatByteCount(view.FreedBytes), len(view.Deleted))
		if view.UnreferencedBytes > 0 {
			table.addLine("Kept %s of files that no backup lists. Pruning deletes them once they have been unreferenced for 7 days.",
				formatByteCount(view.UnreferencedBytes))
		}
	}), failures)
}
