package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/base/textformat"
)

const (
	// Concurrent backups hide the round trips of each. A partition over maxSmallBackupBytes holds whole chunks in memory, and so
	// takes largeBackupSlotCount of the slots.
	backupSlotCount, largeBackupSlotCount = 16, 4
	maxSmallBackupBytes                   = 8 << 20
	maxKeepChanges                        = 365 * 24 * time.Hour
)

type createdBackupView struct {
	backupView
	WrittenBytes  uint64 `json:"written_bytes"`
	IsIncremental bool   `json:"is_incremental"`
	// Notices says, among others, why a range was copied in full.
	Notices []string `json:"notices"`
}

func newBackupCreateCommand() *cobra.Command {
	var options backup.CreateOptions
	var isForAll bool
	cmd := newClientCommand(&cobra.Command{
		Use:   "create (PARTITION | --all) LOCATION",
		Short: "Back up a partition while it serves",
		Long: `Write each range of a partition at one version, with every write that was acknowledged before the command.
A repeated command resumes an interrupted backup, or adds only the changes since the previous one.

` + locationHelp,
		Example: "  bulkmover backup create users /mnt/backups\n  bulkmover backup create --all s3://backups/production",
		Args: func(cmd *cobra.Command, arguments []string) error {
			if isForAll {
				return requireArguments("LOCATION")(cmd, arguments)
			}
			return requireArguments("PARTITION", "LOCATION")(cmd, arguments)
		},
	}, func(in *invocation) error {
		if options.KeepChanges < 0 || options.KeepChanges > maxKeepChanges {
			return newUsageError("--keep-changes is %v; it must be from 0 to %v", options.KeepChanges, maxKeepChanges)
		}
		target, err := openLocation(in.arguments[len(in.arguments)-1])
		if err != nil {
			return err
		}
		cluster, err := in.openBackupCluster()
		if err != nil {
			return err
		}
		defer cluster.Close()
		job := &backupJob{in: in, cluster: cluster, target: target, options: options, printer: newProgressPrinter(in.stderr), startedAt: time.Now()}
		if isForAll {
			return job.backUpAll()
		}
		view, err := job.backUpPartition(in.arguments[0])
		if job.printer.clear(); err != nil {
			return err
		}
		return in.printResult(view, func(table *textTable) { addCreatedBackupRows(table, []*createdBackupView{view}) })
	})
	cmd.Flags().BoolVar(&isForAll, "all", false, "back up every partition")
	cmd.Flags().BoolVar(&options.IsFull, "full", false, "share no file with an earlier backup")
	cmd.Flags().DurationVar(&options.KeepChanges, "keep-changes", backup.DefaultKeepChanges,
		"how long the cluster lists the written keys for the next backup")
	cmd.Flags().Var(newSizeValue(&options.MaxBytesPerSecond), "max-rate", "copy at most `RATE`, such as 80MB/s; 0 leaves it to the pacing")
	return cmd
}

// backupJob is one run of "backup create".
type backupJob struct {
	in        *invocation
	cluster   *backup.Cluster
	target    location.Location
	options   backup.CreateOptions
	startedAt time.Time

	// mutex guards the fields below.
	mutex   sync.Mutex
	printer *progressPrinter
	// total is the sum over the partitions that have started, and resumedBytes its part from earlier backups.
	total        backup.Progress
	resumedBytes uint64
	// expectedBytes is the size of all partitions, if there are several.
	expectedBytes uint64
}

func (j *backupJob) printNotice(text string) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.printer.clear()
	fmt.Fprintln(j.in.stderr, textformat.EscapeText(text))
}

func (j *backupJob) backUpPartition(name string) (*createdBackupView, error) {
	options, view := j.options, &createdBackupView{Notices: []string{}}
	var previous *backup.Progress
	options.OnProgress = func(progress backup.Progress) {
		j.mutex.Lock()
		defer j.mutex.Unlock()
		if previous == nil {
			previous, j.resumedBytes = &backup.Progress{}, j.resumedBytes+progress.CopiedBytes
		}
		j.total.CopiedBytes += progress.CopiedBytes - previous.CopiedBytes
		j.total.TotalBytes += progress.TotalBytes - previous.TotalBytes
		*previous = progress
		shown := backup.Progress{CopiedBytes: j.total.CopiedBytes, TotalBytes: max(j.total.TotalBytes, j.expectedBytes), LimitedBy: progress.LimitedBy}
		j.printer.update("", formatCopyProgress("backing up", shown, j.resumedBytes, j.startedAt))
	}
	options.OnNotice = func(text string) {
		j.printNotice(text)
		view.Notices = append(view.Notices, text)
	}
	result, err := j.cluster.Create(j.in.ctx, name, j.target, options)
	if _, isResumable := errors.AsType[*backup.InterruptedError](err); isResumable {
		return nil, fmt.Errorf("the backup of partition %q is unfinished, and the same command resumes it: %w", name, err)
	} else if err != nil {
		return nil, err
	}
	view.backupView, view.WrittenBytes, view.IsIncremental = newBackupView(result.Manifest), result.WrittenBytes, result.IsIncremental
	return view, nil
}

// backUpAll continues after the failure of a partition, and omits one that is dropped meanwhile.
func (j *backupJob) backUpAll() error {
	listed, err := j.in.client.Admin().ListPartitions(j.in.ctx, &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
	if err != nil {
		return err
	}
	var backups sync.WaitGroup
	slots := semaphore.NewWeighted(backupSlotCount)
	for _, partition := range listed.Partitions {
		j.expectedBytes += partition.LogicalBytes
	}
	views, failures := make([]*createdBackupView, len(listed.Partitions)), make([]error, len(listed.Partitions))
	for index, partition := range listed.Partitions {
		slotCount := j.countSlots(partition)
		if slots.Acquire(j.in.ctx, slotCount) != nil {
			break
		}
		backups.Go(func() {
			defer slots.Release(slotCount)
			var err error
			views[index], err = j.backUpPartition(partition.Name)
			if bulkmoverpb.GetRefusal(err).GetReason() == bulkmoverpb.Refusal_REASON_NOT_FOUND {
				j.printNotice(fmt.Sprintf("partition %q has been dropped meanwhile, and has no new backup", partition.Name))
			} else if err != nil {
				failures[index] = fmt.Errorf("partition %q: %w", partition.Name, err)
			}
		})
	}
	backups.Wait()
	j.printer.clear()
	views = slices.DeleteFunc(views, func(view *createdBackupView) bool { return view == nil })
	return cmp.Or(j.in.printResult(views, func(table *textTable) { addCreatedBackupRows(table, views) }), errors.Join(failures...), j.in.ctx.Err())
}

func (j *backupJob) countSlots(partition *bulkmoverpb.Partition) int64 {
	switch {
	case j.options.MaxBytesPerSecond > 0:
		return backupSlotCount // The limit applies to each backup.
	case partition.LogicalBytes > maxSmallBackupBytes || partition.UnavailableReason != "":
		return largeBackupSlotCount
	}
	return 1
}

func addCreatedBackupRows(table *textTable, views []*createdBackupView) {
	table.addRow("PARTITION", "BACKUP", "KIND", "VERSION", "KEYS", "WRITTEN", "DIGEST")
	for _, view := range views {
		kind := "full"
		if view.IsIncremental {
			kind = "incremental"
		}
		table.addRow(view.Partition, view.ID, kind, view.Version, view.KeyCount, formatByteCount(view.WrittenBytes), view.Digest)
	}
}
