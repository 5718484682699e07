package location

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
)

// UnlinkedFile is a Location for one process, whose objects end with it, even if it is killed. It frees their space only
// in Close.
type UnlinkedFile struct {
	file *os.File

	mutex   sync.Mutex
	size    int64
	objects map[string]fileSection
}

type fileSection struct {
	Object
	offset int64
}

// CreateUnlinkedFile returns an empty location on the file system of directory.
func CreateUnlinkedFile(directory string) (*UnlinkedFile, error) {
	file, err := durablefs.CreateUnlinkedFile(directory)
	if err != nil {
		return nil, err
	}
	return &UnlinkedFile{file: file, objects: map[string]fileSection{}}, nil
}

// Close frees every object.
func (f *UnlinkedFile) Close() error { return f.file.Close() }

func (f *UnlinkedFile) String() string { return f.file.Name() }

// PutObject implements Location.
func (f *UnlinkedFile) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	f.mutex.Lock()
	section := fileSection{Object{Name: name, SizeBytes: sizeBytes, ModifiedAt: time.Now()}, f.size}
	f.size += sizeBytes
	f.mutex.Unlock()
	if err := copyBlocks(ctx, io.NewOffsetWriter(f.file, section.offset), io.NewSectionReader(content, 0, sizeBytes)); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.objects[name] = section
	return nil
}

// ReadObject implements Location.
func (f *UnlinkedFile) ReadObject(ctx context.Context, name string, output io.Writer) error {
	f.mutex.Lock()
	section, exists := f.objects[name]
	f.mutex.Unlock()
	if !exists {
		return fmt.Errorf("object %q: %w", name, fs.ErrNotExist)
	}
	return copyBlocks(ctx, output, io.NewSectionReader(f.file, section.offset, section.SizeBytes))
}

// ListObjects implements Location.
func (f *UnlinkedFile) ListObjects(_ context.Context, directory string) (objects []Object, _ error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name, section := range f.objects {
		if strings.HasPrefix(name, directory+"/") {
			objects = append(objects, section.Object)
		}
	}
	sortObjects(objects)
	return objects, nil
}

// DeleteObject implements Location.
func (f *UnlinkedFile) DeleteObject(_ context.Context, name string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.objects, name)
	return nil
}
