package faulttest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// copyName is the partition that each restore and load creates, and that is then dropped.
	copyName       = "copy"
	maxBackupPause = 4 * time.Second
	// A third of the commands are killed within maxKillDelay, and the others after commandTimeout.
	maxKillDelay, commandTimeout = 500 * time.Millisecond, 30 * time.Second

	countBackups, countRestores, countLoads = "backup", "backup restore", "load"
)

// runBackups backs up the partitions into one location until ctx ends. It restores each backup, and loads some again.
func (r *run) runBackups(ctx context.Context) {
	random := r.newRandom("backups")
	for sequence := 0; notify.Sleep(ctx, drawDuration(random, maxBackupPause)) == nil; sequence++ {
		partition := drawElement(random, r.partitions)
		records, err := r.checkBackup(random, partition)
		if err == nil && sequence%3 == 0 {
			err = r.checkLoad(random, records)
		}
		if err != nil {
			r.fail(fmt.Errorf("a backup of %s: %w", partition.name, err))
		}
	}
}

// checkBackup requires that a restored backup has whole batches, and every write that was confirmed before the backup.
func (r *run) checkBackup(random *rand.Rand, partition *testPartition) ([]*bulkmoverpb.Record, error) {
	location := r.getPath("backups")
	checkRecords := partition.model.beginRead(0, len(partition.model.rows))
	var created struct{ Digest string }
	if err := r.waitUntil(partition.name+" is backed up", func(context.Context) error {
		output, err := r.runKillableCommand(random, "backup", "create", partition.name, location, "--json")
		if err != nil {
			return err
		}
		return json.Unmarshal(output, &created)
	}); err != nil {
		return nil, err
	}
	r.addCount(sectionActions, countBackups, 1)
	for _, arguments := range [][]string{{"backup", "prune", location, "--keep", "1"}, {"backup", "verify", location}} {
		if _, err := r.runCommand(r.ctx, arguments...); err != nil {
			return nil, err
		}
	}
	records, err := r.checkCopy(random, created.Digest, "backup", "restore", location, copyName, "--partition", partition.name)
	if err != nil {
		return nil, err
	}
	r.addCount(sectionActions, countRestores, 1)
	return records, checkRecords(skipHistoryRecords(records))
}

// checkLoad loads records in random order.
func (r *run) checkLoad(random *rand.Rand, records []*bulkmoverpb.Record) error {
	var lines bytes.Buffer
	for _, index := range random.Perm(len(records)) {
		record := map[string][]byte{"key_base64": records[index].Key, "value_base64": append([]byte{}, records[index].Value...)}
		if err := json.NewEncoder(&lines).Encode(record); err != nil {
			return err
		}
	}
	inputPath := r.getPath("load.jsonl")
	if err := os.WriteFile(inputPath, lines.Bytes(), 0o644); err != nil {
		return err
	}
	if _, err := r.checkCopy(random, computeDigest(records), "load", copyName, inputPath); err != nil {
		return err
	}
	r.addCount(sectionActions, countLoads, 1)
	return nil
}

// checkCopy repeats a command until it has created copyName in a random group. It returns the partition's records, which
// must have expectedDigest as soon as it exists, and drops it.
func (r *run) checkCopy(random *rand.Rand, expectedDigest string, arguments ...string) (records []*bulkmoverpb.Record, err error) {
	arguments = append(slices.Clone(arguments), "--group", fmt.Sprint(1+random.IntN(dataGroupCount)))
	isAcknowledged := false
	if err := r.waitUntil(copyName+" is created and read", func(ctx context.Context) (err error) {
		records, err = r.scanPartition(ctx, copyName)
		if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if isAcknowledged {
			r.fail(fmt.Errorf("%q has succeeded, but a later scan returned: %w", arguments, err))
		}
		_, commandError := r.runKillableCommand(random, arguments...)
		isAcknowledged = commandError == nil
		return errors.Join(err, commandError)
	}); err != nil {
		return nil, err
	}
	if digest := computeDigest(records); digest != expectedDigest {
		return nil, fmt.Errorf("%q has created a partition with digest %s; expected %s", arguments, digest, expectedDigest)
	}
	return records, r.dropPartition(copyName)
}

func (r *run) dropPartition(name string) error {
	return r.waitUntil(name+" is dropped", func(ctx context.Context) error {
		_, err := r.admin.DropPartition(ctx, &bulkmoverpb.PartitionRequest{Name: name})
		if errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
}

func (r *run) scanPartition(ctx context.Context, name string) (records []*bulkmoverpb.Record, err error) {
	for request := (&bulkmoverpb.ScanRequest{Partition: name}); ; {
		page, err := r.operator.Scan(ctx, request)
		if err != nil {
			return nil, err
		}
		if records, request.StartKey = append(records, page.Records...), page.NextKey; len(page.NextKey) == 0 {
			return records, nil
		}
	}
}

// runKillableCommand is runCommand with a SIGKILL at a random time, after which the next command must resume.
func (r *run) runKillableCommand(random *rand.Rand, arguments ...string) ([]byte, error) {
	timeout := commandTimeout
	if random.IntN(3) == 0 {
		timeout = drawDuration(random, maxKillDelay)
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	output, err := r.runCommand(ctx, arguments...)
	if err != nil {
		r.events.Printf("a command with a timeout of %v has failed: %v", timeout, err)
		r.addCount(sectionActions, "killed or failed commands", 1)
	}
	return output, err
}
