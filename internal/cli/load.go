package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/loader"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
	"github.com/porchester-graph/bulkmover/internal/recordfile"
	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const maxLoadMemoryBytes = 1 << 40

type loadFlags struct {
	restore            *backup.RestoreOptions
	format             recordFormatFlags
	atomicPrefix       atomicPrefixValue
	temporaryDirectory string
	memoryBytes        uint64
}

func newLoadCommand() *cobra.Command {
	flags := &loadFlags{memoryBytes: loader.DefaultMemoryBytes}
	cmd := newClientCommand(&cobra.Command{
		Use:   "load PARTITION FILE... [--group G]",
		Short: "Create a partition from files of records, in any order",
		Long: `Sort the records of the files, and create PARTITION from them. It does not exist until it is complete.

` + recordFormatHelp + `

The sort needs temporary space of up to twice the size of the keys and values.`,
		Example: "  bulkmover load users users.csv --key-column id --value-column email\n" +
			"  bulkmover load follows edges-*.tsv.gz --group 2 --atomic-prefix until:/",
		Args: func(cmd *cobra.Command, arguments []string) error {
			return requireArguments("PARTITION", "FILE")(cmd, arguments[:min(len(arguments), 2)])
		},
	}, flags.runLoad)
	flags.restore = addRestoreFlags(cmd)
	flags.atomicPrefix.addFlag(cmd)
	flags.format.addFlags(cmd)
	cmd.Flags().StringVar(&flags.temporaryDirectory, "temporary-directory", durablefs.GetDefaultTemporaryDirectory(),
		"keep the sorted records in `DIRECTORY`")
	cmd.Flags().Var(newSizeValue(&flags.memoryBytes), "memory", "use at most `SIZE` of memory; each 64 MiB lets one more core sort")
	return cmd
}

func (f *loadFlags) runLoad(in *invocation) error {
	f.restore.Name = in.arguments[0]
	if f.memoryBytes < loader.MinMemoryBytes || f.memoryBytes > maxLoadMemoryBytes {
		return newUsageError("--memory is %s; it must be from 512MiB to 1TiB", formatByteCount(f.memoryBytes))
	}
	files, inputBytes, err := f.listFiles(in)
	if err != nil {
		return err
	}
	if err := in.checkLoadTarget(*f.restore); err != nil {
		return err
	}
	// The rest is for the program's code and for what the runtime has not yet returned to the kernel.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(f.memoryBytes) / 4 * 3))
	sorted, err := location.CreateUnlinkedFile(f.temporaryDirectory)
	if err != nil {
		return fmt.Errorf("--temporary-directory: %w", err)
	}
	defer sorted.Close()
	manifest, err := f.buildBackup(in, files, inputBytes, sorted)
	if err != nil {
		return fmt.Errorf("nothing was loaded: %w", err)
	}
	if repository.GetSummary(manifest).KeyCount == 0 {
		return fmt.Errorf("nothing was loaded: %s has no records; check the command that wrote it, "+
			"or use 'bulkmover partition create' for an empty partition", describeInput(files))
	}
	return in.restorePartition(sorted, manifest, *f.restore)
}

func describeInput(files []loader.File) string {
	if len(files) == 1 {
		return files[0].Name
	}
	return fmt.Sprintf("the input of %d files", len(files))
}

// listFiles also returns the files' size, or 0 if one is not a regular file.
func (f *loadFlags) listFiles(in *invocation) (files []loader.File, totalBytes int64, err error) {
	paths, isSizeKnown := in.arguments[1:], true
	for index, path := range paths {
		file := loader.File{Name: fmt.Sprintf("file %q", path), Open: func() (io.ReadCloser, error) { return os.Open(path) }}
		var defaultFormat recordfile.Format
		if path == "-" {
			if slices.Contains(paths[:index], path) {
				return nil, 0, newUsageError("standard input is named twice")
			}
			file.Name, file.IsPipe, defaultFormat = "standard input", true, recordfile.JSONLines
			file.Open = func() (io.ReadCloser, error) { return io.NopCloser(in.stdin), nil }
		} else if info, err := os.Stat(path); err != nil {
			return nil, 0, err
		} else if info.IsDir() {
			return nil, 0, newUsageError("%q is a directory; name the files in it", path)
		} else {
			totalBytes, file.IsPipe = totalBytes+info.Size(), !info.Mode().IsRegular()
		}
		if file.IsPipe {
			file.Open, isSizeKnown = newCancelableOpen(in.ctx, file.Open), false
		}
		if file.Layout, err = f.format.getLayout(path, defaultFormat); err != nil {
			return nil, 0, err
		}
		files = append(files, file)
	}
	if !isSizeKnown {
		totalBytes = 0
	}
	return files, totalBytes, nil
}

// newCancelableOpen returns open with a reader that, unlike the opening or a read of a pipe, ends with ctx.
func newCancelableOpen(ctx context.Context, open func() (io.ReadCloser, error)) func() (io.ReadCloser, error) {
	return func() (io.ReadCloser, error) {
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
		go func() {
			input, err := open()
			if err == nil {
				defer input.Close()
				_, err = io.Copy(writer, input)
			}
			writer.CloseWithError(err)
		}()
		return reader, nil
	}
}

// checkLoadTarget finds what the restore would refuse, before a sort that can take hours.
func (in *invocation) checkLoadTarget(options backup.RestoreOptions) error {
	if err := errors.Join(bulkmoverpb.ValidatePartitionName(options.Name), checkResumeTimeout(options.ResumeTimeout)); err != nil {
		return err
	}
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return err
	}
	activeVersion := cluster.Groups[0].GetActiveVersion()
	err = clusterpb.CheckClusterVersion(activeVersion, clusterpb.ClusterVersion5, "load")
	if err := cmp.Or(err, options.CheckClusterVersion(activeVersion)); err != nil {
		return err
	}
	if options.Group != 0 {
		if err := in.checkDataGroup(cluster, options.Group); err != nil {
			return err
		}
	}
	// A new cluster would delay its denial of the name by seconds, because its empty directory could have been lost.
	if !slices.ContainsFunc(cluster.Groups, func(group *bulkmoverpb.GroupStatus) bool { return group.PartitionCount > 0 }) {
		return nil
	}
	_, err = in.client.Admin().GetPartition(in.ctx, &bulkmoverpb.PartitionRequest{Name: options.Name})
	if err == nil {
		return fmt.Errorf("partition %q already exists; load creates a partition, and import adds to one", options.Name)
	}
	return nil // The restore decides about a name whose owner does not answer.
}

func (f *loadFlags) buildBackup(in *invocation, files []loader.File, inputBytes int64, target location.Location) (*repository.Manifest, error) {
	sorter, err := loader.New(in.ctx, f.temporaryDirectory, int(f.memoryBytes))
	if err != nil {
		return nil, err
	}
	defer sorter.Close()
	writer, done := repository.NewWriter(target, f.restore.Name), make(chan error)
	go func() {
		err := sorter.AddFiles(files)
		if err == nil {
			err = sorter.WriteChunks(in.ctx, writer)
		}
		done <- err
	}()
	printer := newProgressPrinter(in.stderr)
	defer printer.clear()
	for ticks := time.Tick(terminalProgressInterval); ; {
		select {
		case <-ticks:
			printer.update("", formatLoadProgress(sorter.GetProgress(), inputBytes))
		case err := <-done:
			if err != nil {
				return nil, err
			}
			return writer.Finish(in.ctx, f.atomicPrefix.prefix)
		}
	}
}

func formatLoadProgress(progress loader.Progress, inputBytes int64) string {
	phase, doneBytes, totalBytes := "reading", progress.InputBytes, inputBytes
	if progress.SortedBytes > 0 {
		phase, doneBytes, totalBytes = "sorting", progress.WrittenBytes, progress.SortedBytes
	}
	if totalBytes == 0 {
		return fmt.Sprintf("%s %s", phase, formatByteCount(uint64(doneBytes)))
	}
	return fmt.Sprintf("%s %s %s of %s", phase, formatProgressBar(min(float64(doneBytes)/float64(totalBytes), 1)),
		formatByteCount(uint64(doneBytes)), formatByteCount(uint64(totalBytes)))
}
