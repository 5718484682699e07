package scenario

import (
	"context"
	"io"
	"maps"
	"strings"
	"sync/atomic"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/backup"
	"github.com/porchester-graph/bulkmover/internal/backup/location"
	"github.com/porchester-graph/bulkmover/internal/backup/repository"
)

// backupTarget is a directory whose accesses to files a test can delay or fail. Its methods end the test on an error.
type backupTarget struct {
	location.Location
	cluster *testCluster
	backups *backup.Cluster
	// onFile, unless it is nil, precedes each read or write of a file. accessCount includes that access.
	onFile      func(ctx context.Context, accessCount int64) error
	accessCount atomic.Int64
	// notices are those of the latest backup.
	notices string
}

func (c *testCluster) newBackupTarget() *backupTarget {
	backups, err := backup.NewCluster(c.newContext(), c.client, "")
	c.requireNoError(err)
	c.t.Cleanup(backups.Close)
	directory, err := location.Open(c.t.TempDir())
	c.requireNoError(err)
	return &backupTarget{Location: directory, cluster: c, backups: backups}
}

func (b *backupTarget) setFileHook(onFile func(ctx context.Context, accessCount int64) error) {
	b.onFile = onFile
	b.accessCount.Store(0)
}

// runAtFile makes action run before access accessCount. The later ones wait for its end.
func (b *backupTarget) runAtFile(accessCount int64, action func()) {
	finished := make(chan struct{})
	b.setFileHook(func(_ context.Context, count int64) error {
		if count == accessCount {
			defer close(finished)
			action()
		} else if count > accessCount {
			<-finished
		}
		return nil
	})
}

func (b *backupTarget) runFileHook(ctx context.Context, name string) error {
	if !strings.HasSuffix(name, ".sst") {
		return nil
	}
	if count := b.accessCount.Add(1); b.onFile != nil {
		return b.onFile(ctx, count)
	}
	return nil
}

func (b *backupTarget) PutObject(ctx context.Context, name string, content io.ReaderAt, sizeBytes int64) error {
	if err := b.runFileHook(ctx, name); err != nil {
		return err
	}
	return b.Location.PutObject(ctx, name, content, sizeBytes)
}

func (b *backupTarget) ReadObject(ctx context.Context, name string, output io.Writer) error {
	if err := b.runFileHook(ctx, name); err != nil {
		return err
	}
	return b.Location.ReadObject(ctx, name, output)
}

func (b *backupTarget) tryBackup(name string) (*backup.CreateResult, error) {
	b.notices = ""
	return b.backups.Create(b.cluster.newContext(), name, b, backup.CreateOptions{
		MaxChunkBytes: chunkBytes, OnNotice: func(text string) { b.notices += text + "\n" },
	})
}

// createBackup also removes the hook, and verifies the backup.
func (b *backupTarget) createBackup(name string) *backup.CreateResult {
	c := b.cluster
	c.t.Helper()
	result, err := b.tryBackup(name)
	c.requireNoError(err)
	b.setFileHook(nil)
	reader, err := repository.OpenReader(c.newContext(), b.Location, result.Manifest)
	c.requireNoError(err)
	defer reader.Close()
	c.requireNoError(reader.Verify(c.newContext(), func(uint64) {}))
	return result
}

// requireNotice requires that the latest backup has given a notice with expectedText.
func (b *backupTarget) requireNotice(expectedText string) {
	b.cluster.t.Helper()
	if !strings.Contains(b.notices, expectedText) {
		b.cluster.t.Fatalf("the backup's notices are %q; expected %q", b.notices, expectedText)
	}
}

func (b *backupTarget) tryRestore(manifest *repository.Manifest, name string, group uint64) error {
	_, err := b.backups.Restore(b.cluster.newContext(), b, manifest, backup.RestoreOptions{Name: name, Group: group})
	return err
}

// checkRestore requires that a restore of manifest as name has exactly the records of expected on every replica.
func (b *backupTarget) checkRestore(manifest *repository.Manifest, name string, group uint64, expected *recordSet) *recordSet {
	c := b.cluster
	c.t.Helper()
	c.requireNoError(b.tryRestore(manifest, name, group))
	restored := &recordSet{cluster: c, partition: name, values: maps.Clone(expected.values), random: expected.random}
	restored.checkRecords(group)
	c.checkReplicas(name, group)
	return restored
}

// requireAbsent requires that neither a read nor the list finds partition name.
func (c *testCluster) requireAbsent(name string) {
	c.t.Helper()
	if _, _, err := c.client.Get(c.newContext(), name, []byte("key/000000")); bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_NOT_FOUND {
		c.t.Fatalf("a read of partition %q returned %v; expected that it does not exist", name, err)
	}
	listed, err := c.admin.ListPartitions(c.newContext(), &bulkmoverpb.ListPartitionsRequest{AllowUnavailable: true})
	c.requireNoError(err)
	for _, partition := range listed.Partitions {
		if partition.Name == name {
			c.t.Fatalf("partition %q is listed", name)
		}
	}
}
