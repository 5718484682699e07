package repository

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
)

// memoryLocation is a correct location with a clock of its own.
type memoryLocation struct {
	mutex       sync.Mutex
	objects     map[string]memoryObject
	clockOffset time.Duration
}

type memoryObject struct {
	content    []byte
	modifiedAt time.Time
}

func newMemoryLocation() *memoryLocation { return &memoryLocation{objects: map[string]memoryObject{}} }

func (m *memoryLocation) String() string { return "memory" }

func (m *memoryLocation) PutObject(_ context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	data, err := io.ReadAll(io.NewSectionReader(content, 0, sizeBytes))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.objects[name] = memoryObject{data, time.Now().Add(m.clockOffset)}
	return err
}

func (m *memoryLocation) ReadObject(_ context.Context, name string, output io.Writer) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	object, exists := m.objects[name]
	if !exists {
		return fs.ErrNotExist
	}
	_, err := output.Write(object.content)
	return err
}

func (m *memoryLocation) ListObjects(_ context.Context, directory string) (objects []location.Object, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.objects)) {
		if object := m.objects[name]; strings.HasPrefix(name, directory+"/") {
			objects = append(objects, location.Object{Name: name, SizeBytes: int64(len(object.content)), ModifiedAt: object.modifiedAt})
		}
	}
	return objects, nil
}

func (m *memoryLocation) DeleteObject(_ context.Context, name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.objects, name)
	return nil
}

// flipBit keeps the size and the modification time of the object.
func (m *memoryLocation) flipBit(name string) {
	content := m.objects[name].content
	content[len(content)/2] ^= 1
}

// hookedLocation passes each call to onCall first. A call fails with the error of that, and a listing omits the objects for
// which isOmitted returns true. onCall and isOmitted must be safe for concurrent use, and isOmitted can be nil.
type hookedLocation struct {
	location.Location
	onCall func(operation, name string) (isOmitted func(location.Object) bool, _ error)
}

const putOperation, readOperation, listOperation, deleteOperation = "put", "read", "list", "delete"

var errInjected = errors.New("the location has failed")

// errLostResponse makes a put or a delete fail after it has taken effect.
var errLostResponse = errors.Join(errInjected, errors.New("its response is lost"))

func (h hookedLocation) runWrite(operation, name string, write func() error) error {
	_, err := h.onCall(operation, name)
	if err == nil || errors.Is(err, errLostResponse) {
		err = errors.Join(err, write())
	}
	return err
}

func (h hookedLocation) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	return h.runWrite(putOperation, name, func() error { return h.Location.PutObject(ctx, name, content, sizeBytes) })
}

func (h hookedLocation) DeleteObject(ctx context.Context, name string) error {
	return h.runWrite(deleteOperation, name, func() error { return h.Location.DeleteObject(ctx, name) })
}

func (h hookedLocation) ReadObject(ctx context.Context, name string, output io.Writer) error {
	if _, err := h.onCall(readOperation, name); err != nil {
		return err
	}
	return h.Location.ReadObject(ctx, name, output)
}

func (h hookedLocation) ListObjects(ctx context.Context, directory string) ([]location.Object, error) {
	isOmitted, err := h.onCall(listOperation, directory)
	if err != nil {
		return nil, err
	}
	objects, err := h.Location.ListObjects(ctx, directory)
	if isOmitted != nil {
		objects = slices.DeleteFunc(objects, isOmitted)
	}
	return objects, err
}
