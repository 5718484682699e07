package repository

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

// errUnreadable means that every read of one object has failed while the location answered listings, as for a bad sector or
// an archived object. Unlike ErrDamaged it says nothing about the content, so it never permits a deletion.
var errUnreadable = errors.New("an object is unreadable")

// IsUnusable reports whether err is from an object that is damaged, or unreadable in a location that works otherwise.
func IsUnusable(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, errUnreadable) }

// failedReadError is an error of Location.ReadObject that shows neither absence nor damage.
type failedReadError struct{ error }

func (e failedReadError) Unwrap() error { return e.error }

// repeatFailedRead takes the result of a read of the object name. While that is a failedReadError and listings succeed, it
// repeats read, and finally returns an errUnreadable.
func repeatFailedRead(ctx context.Context, source location.Location, name string, result error, read func() error) error {
	for attempt := 0; errors.As(result, &failedReadError{}); attempt++ {
		if _, err := source.ListObjects(ctx, path.Dir(name)); err != nil || ctx.Err() != nil {
			break
		}
		if attempt == maxReadAttemptCount-1 {
			return fmt.Errorf("%w: %w", errUnreadable, result)
		}
		if err := notify.Sleep(ctx, time.Duration(attempt)*readBackoff); err != nil {
			return err
		}
		result = read()
	}
	return result
}
