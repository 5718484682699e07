package location

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const (
	copyBlockBytes = 256 << 10
	partialSuffix  = ".partial"
	// maxMissingCount is how often a listing repeats the stat of a directory entry after ENOENT.
	maxMissingCount = 2
)

// directory keeps each object in a file. An interrupted PutObject can leave an object whose name ends with ".partial".
type directory struct{ path string }

func (d *directory) String() string { return d.path }

func (d *directory) getPath(name string) string {
	return filepath.Join(d.path, filepath.FromSlash(name))
}

func (d *directory) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	path := d.getPath(name)
	partialPath := path + "." + rand.Text() + partialSuffix
	file, err := d.createFile(partialPath)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = d.createFile(partialPath) // DeleteObject has removed the empty parent.
	}
	if err != nil {
		return err
	}
	if err = copyBlocks(ctx, file, io.NewSectionReader(content, 0, sizeBytes)); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(partialPath, path)
	}
	if err != nil {
		_ = os.Remove(partialPath)
		return err
	}
	return durablefs.SyncDirectory(vfs.Default, filepath.Dir(path))
}

func (d *directory) createFile(path string) (vfs.File, error) {
	if err := durablefs.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return nil, err
	}
	file, err := durablefs.NewSystemFS().Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// The sync of a whole file would stall the log of a node on the same disk.
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: copyBlockBytes}), nil
}

func copyBlocks(ctx context.Context, output io.Writer, input io.Reader) error {
	for block := make([]byte, copyBlockBytes); ctx.Err() == nil; {
		byteCount, readError := input.Read(block)
		if _, err := output.Write(block[:byteCount]); err != nil || errors.Is(readError, io.EOF) {
			return err
		} else if readError != nil {
			return readError
		}
	}
	return context.Cause(ctx)
}

func (d *directory) ReadObject(ctx context.Context, name string, output io.Writer) error {
	file, err := os.Open(d.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return copyBlocks(ctx, output, file)
}

func (d *directory) ListObjects(ctx context.Context, directory string) ([]Object, error) {
	objects, err := listDirectory(ctx, os.DirFS(d.path), directory)
	if err != nil {
		return nil, &fs.PathError{Op: "list", Path: d.path, Err: err}
	}
	sortObjects(objects)
	return objects, nil
}

// listDirectory returns the files at any depth below directory. It reads a directory again if an entry has vanished before
// its stat: the result would otherwise have neither that object nor the one that has replaced it. It fails if the entry is
// still there.
func listDirectory(ctx context.Context, root fs.FS, directory string) (objects []Object, _ error) {
	isListed, missingCounts := map[string]bool{}, map[string]int{}
	for isComplete := false; !isComplete; {
		entries, err := fs.ReadDir(root, directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		isComplete = true
		for _, entry := range entries {
			name := directory + "/" + entry.Name()
			if isListed[name] {
				continue
			}
			found, err := listEntry(ctx, root, name, entry.IsDir())
			switch {
			case err == nil:
				objects, isListed[name] = append(objects, found...), true
			case entry.IsDir() || !errors.Is(err, fs.ErrNotExist) || missingCounts[name] == maxMissingCount:
				return nil, err
			case !strings.HasSuffix(name, partialSuffix):
				missingCounts[name]++
				isComplete = false
			}
		}
	}
	return objects, context.Cause(ctx)
}

func listEntry(ctx context.Context, root fs.FS, name string, isDirectory bool) ([]Object, error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if isDirectory {
		return listDirectory(ctx, root, name)
	}
	info, err := fs.Stat(root, name)
	if err != nil {
		return nil, err
	}
	return []Object{{Name: name, SizeBytes: info.Size(), ModifiedAt: info.ModTime()}}, nil
}

// DeleteObject is durable, so that a manifest cannot return after its files are gone.
func (d *directory) DeleteObject(_ context.Context, name string) error {
	path := d.getPath(name)
	err := os.Remove(path)
	if err == nil {
		err = durablefs.SyncDirectory(vfs.Default, filepath.Dir(path))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_ = os.Remove(filepath.Dir(path)) // It fails unless the directory is empty.
	return nil
}
