package partition

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// repairMarkers creates Pebble's two marker files again, if a directory with tables has lost them. They are empty, and
// their names hold only the format, which is constant, and the name of the current manifest.
//
// The newest manifest is the current one, unless a crash interrupted its creation. It then counts as torn, and no
// table is removed; see unlistedFileGuard.
func (s *Store) repairMarkers() error {
	names, err := s.engine.fs.List(s.directory)
	if err != nil || !slices.ContainsFunc(names, isTableName) {
		return ignoreNotExist(err)
	}
	manifests := slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, manifestPrefix) })
	if len(manifests) == 0 {
		return nil
	}
	newest := slices.MaxFunc(manifests, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	return errors.Join(s.repairMarker("manifest", newest), s.repairMarker("format-version", pebbleFormat.String()))
}

func (s *Store) repairMarker(name, value string) error {
	marker, storedValue, err := atomicfs.LocateMarker(s.engine.fs, s.directory, name)
	if err != nil {
		return nil // Pebble reports the failure.
	}
	if storedValue == "" {
		s.logger.Warn("a marker file is missing, and is created again", "marker", name, "value", value)
		err = marker.Move(value)
	}
	return errors.Join(err, marker.Close())
}
