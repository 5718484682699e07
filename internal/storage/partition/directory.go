package partition

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/porchester-graph/bulkmover/internal/storage/durablefs"
	"github.com/porchester-graph/bulkmover/move"
	"github.com/porchester-graph/bulkmover/move/pacing"
)

const (
	minFreeBytesForOpen = 1 << 20
	// SupersededSuffix ends the name of a store directory that a repair is replacing.
	SupersededSuffix = ".superseded"
)

// Directory has one subdirectory for each store, named after its ID. Its methods are those of move.Storage,
// move.SupersedingStorage and move.SplittingStorage.
type Directory struct {
	Engine *Engine
	Path   string
}

func (d Directory) getStorePath(id uint64) string {
	return d.Engine.fs.PathJoin(d.Path, strconv.FormatUint(id, 10))
}

// OpenStore returns a *Store.
func (d Directory) OpenStore(id uint64) (move.Store, error) {
	if d.checkSpaceForOpen() != nil {
		if err := d.Engine.removeUnfinishedTables(d.getStorePath(id)); err != nil {
			d.Engine.logger.Warn("removing unfinished tables failed", "store", id, "error", err)
		}
		if err := d.checkSpaceForOpen(); err != nil {
			return nil, err
		}
	}
	return d.Engine.Open(d.getStorePath(id))
}

// checkSpaceForOpen is needed because Open writes a manifest, and would wait for the space without a way to cancel it.
func (d Directory) checkSpaceForOpen() error {
	if usage, err := d.Engine.fs.GetDiskUsage(d.Path); err == nil && usage.AvailBytes < minFreeBytesForOpen {
		return fmt.Errorf("the disk has %d bytes free; opening a store needs %d", usage.AvailBytes, minFreeBytesForOpen)
	}
	return nil
}

// RemoveStore deletes the subdirectory of store id.
func (d Directory) RemoveStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	return d.Engine.Remove(ctx, d.getStorePath(id), pacer)
}

// SupersedeStore renames the subdirectory of store id. One without a table, as of a new replica, is deleted instead.
func (d Directory) SupersedeStore(id uint64) error {
	path := d.getStorePath(id)
	if names, err := d.Engine.fs.List(path); err == nil && !slices.ContainsFunc(names, isTableName) {
		return d.Engine.Remove(context.Background(), path, pacing.Unlimited{})
	}
	if err := ignoreNotExist(d.Engine.fs.Rename(path, path+SupersededSuffix)); err != nil {
		return err
	}
	return durablefs.SyncDirectory(d.Engine.fs, d.Path)
}

// HasSupersededStore reports whether the renamed subdirectory of store id exists, whole or partly removed.
func (d Directory) HasSupersededStore(id uint64) (bool, error) {
	for _, suffix := range []string{SupersededSuffix, SupersededSuffix + RemovedSuffix} {
		if _, err := d.Engine.fs.Stat(d.getStorePath(id) + suffix); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

// RemoveSupersededStore deletes the renamed subdirectory of store id.
func (d Directory) RemoveSupersededStore(ctx context.Context, id uint64, pacer pacing.Pacer) error {
	return d.Engine.Remove(ctx, d.getStorePath(id)+SupersededSuffix, pacer)
}

// ListStores returns the stores that have a subdirectory.
func (d Directory) ListStores() (ids []uint64, _ error) {
	names, err := d.Engine.fs.List(d.Path)
	for _, name := range names {
		name = strings.TrimSuffix(strings.TrimSuffix(name, RemovedSuffix), SupersededSuffix)
		if id, err := strconv.ParseUint(strings.TrimSuffix(name, CloneSuffix), 10, 64); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// GetUsable returns the store of a copy that a Directory holds, or nil unless it is usable.
func GetUsable(local *move.StoreReplica) *Store {
	store, _ := local.GetStore().(*Store)
	return store
}
