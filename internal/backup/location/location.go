// Package location stores the objects of backups in a directory or an S3 bucket.
package location

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Location is a set of named objects. A name is a relative path with slashes. Every call sees the effects of all that
// have returned, also in other processes. It is safe for concurrent use.
type Location interface {
	// PutObject creates or replaces an object, atomically and durably.
	PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error
	// ReadObject writes an object to output. The error for a missing one matches fs.ErrNotExist.
	ReadObject(ctx context.Context, name string, output io.Writer) error
	// ListObjects returns the objects at any depth below directory, in order of name.
	ListObjects(ctx context.Context, directory string) ([]Object, error)
	// DeleteObject succeeds if the object does not exist.
	DeleteObject(ctx context.Context, name string) error
	// String returns the location as a user names it.
	String() string
}

// Object describes an object of a Location.
type Object struct {
	Name       string
	SizeBytes  int64
	ModifiedAt time.Time
}

func sortObjects(objects []Object) {
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
}

// Open returns the location that text names: a directory, or s3://BUCKET/PREFIX. It reads and creates nothing.
func Open(text string) (Location, error) {
	switch scheme, path, hasScheme := strings.Cut(text, "://"); {
	case text == "":
		return nil, errors.New("the location is empty; expected a directory or s3://BUCKET/PREFIX")
	// As a directory, a mistyped bucket would keep the backups on this machine without any error.
	case !hasScheme && strings.HasPrefix(strings.ToLower(text), "s3:"):
		return nil, fmt.Errorf("location %q is not of the form s3://BUCKET/PREFIX; start a directory of that name with ./", text)
	case !hasScheme:
		return &directory{path: text}, nil
	case scheme == "s3":
		return openBucket(path)
	}
	return nil, fmt.Errorf("location %q is neither a directory nor s3://BUCKET/PREFIX", text)
}
