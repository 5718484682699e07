package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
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

// checkKeptPartitions refuses a cluster that holds other partitions of this seed than b defines. A partition's data
// depends on its position among them, so b would load a second data set beside the first.
func (b *benchmark) checkKeptPartitions(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	list, err := b.client.Admin().ListPartitions(ctx,
		&bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true, StartName: b.getNamePrefix()})
	if err != nil {
		return fmt.Errorf("list the partitions: %w", err)
	}
	var keptNames, expectedNames []string
	for _, p := range list.Partitions {
		if strings.HasPrefix(p.Name, b.getNamePrefix()) {
			keptNames = append(keptNames, p.Name)
		}
	}
	for _, p := range b.listPartitions() {
		expectedNames = append(expectedNames, p.Partition)
	}
	if slices.Sort(expectedNames); len(keptNames) > 0 && !slices.Equal(keptNames, expectedNames) {
		return fmt.Errorf("the kept data of seed %d has the partitions %q, but this benchmark needs %q; "+
			"repeat the --moves, --groups and --other-size that loaded it, or use another --seed",
			b.Seed, keptNames, expectedNames)
	}
	return nil
}
