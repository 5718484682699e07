package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

func (e *environment) getCheckpointPath(p partition) string {
	return filepath.Join(e.config.getKeptDirectory(), p.Partition+".model")
}

// saveModels lets a later benchmark reuse kept partitions without a scan. It also runs after an interruption.
func (e *environment) saveModels(partitions []partition) error {
	if !e.config.KeepData || e.client == nil {
		return nil
	}
	if err := os.MkdirAll(e.config.getKeptDirectory(), 0o777); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), adminTimeout)
	defer cancel()
	return visitPartitions(ctx, partitions, func(ctx context.Context, p partition) error {
		encoded, err := p.EncodeCheckpoint(ctx, e.client)
		if err != nil {
			return fmt.Errorf("save the model of partition %q: %w", p.Partition, err)
		}
		path := e.getCheckpointPath(p)
		if err := os.WriteFile(path+".tmp", encoded, 0o666); err != nil {
			return err
		}
		return os.Rename(path+".tmp", path)
	})
}

// reuseData reports whether p holds its data already. It scans p unless a saved model is up to date.
func (e *environment) reuseData(ctx context.Context, p partition) (bool, error) {
	encoded, err := os.ReadFile(e.getCheckpointPath(p))
	if err == nil {
		if isRestored, err := p.RestoreCheckpoint(ctx, e.client, encoded); isRestored || err != nil {
			return isRestored, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return p.Resume(ctx, e.client)
}
