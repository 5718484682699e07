package durablefs

import (
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteJSON replaces the file at path with the encoding of value, atomically and durably.
func WriteJSON(fs vfs.FS, path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := fs.Create(path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(path+".tmp", path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}
