package location

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

const copyBlockBytes = 256 << 10

// directory keeps each object in a file. An interrupted PutObject can leave an object whose name ends with ".partial".
type directory struct{ path string }

func (d *directory) String() string { return d.path }

func (d *directory) getPath(name string) string {
	return filepath.Join(d.path, filepath.FromSlash(name))
}

func (d *directory) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	path := d.getPath(name)
	partialPath := path + "." + rand.Text() + ".partial"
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

func (d *directory) ListObjects(ctx context.Context, directory string) (objects []Object, _ error) {
	err := fs.WalkDir(os.DirFS(d.path), directory, func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil && !entry.IsDir() {
			if info, err = os.Stat(d.getPath(name)); err == nil {
				objects = append(objects, Object{Name: name, SizeBytes: info.Size(), ModifiedAt: info.ModTime()})
			}
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			return context.Cause(ctx)
		}
		return &fs.PathError{Op: "list", Path: d.path, Err: err}
	})
	sortObjects(objects)
	return objects, err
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
