package durablefs

import (
	"cmp"
	"errors"
	"os"
)

// GetDefaultTemporaryDirectory avoids /tmp, which is in memory on many systems.
func GetDefaultTemporaryDirectory() string { return cmp.Or(os.Getenv("TMPDIR"), "/var/tmp") }

// CreateUnlinkedFile returns an empty file that has no name in directory, so that its space is freed however the
// process ends.
func CreateUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "bulkmover-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
