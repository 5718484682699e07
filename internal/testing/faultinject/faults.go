package faultinject

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"time"
)

const (
	formatVersion = 1
	pollInterval  = 20 * time.Millisecond
	statusSuffix  = ".status"
)

// Faults is the content of a fault file. The zero value is no fault.
type Faults struct {
	// WriteFaults sets FormatVersion and Revision.
	FormatVersion int   `json:"format_version"`
	Revision      int64 `json:"revision"`

	// BlockInbound and BlockOutbound list the nodes whose bytes to, and from, this node stall. A
	// node in both lists is partitioned in both directions, whatever its own fault file says.
	BlockInbound  []uint64 `json:"block_inbound,omitempty"`
	BlockOutbound []uint64 `json:"block_outbound,omitempty"`
	// BlockClients stalls both directions of every connection that is not from a node.
	BlockClients bool `json:"block_clients,omitempty"`
	// FailDials lets the node open no new connection. It still accepts them.
	FailDials bool `json:"fail_dials,omitempty"`
	// MaxPeerWriteBytes, unless 0, stalls a connection to a node at its first larger write, as a path does that
	// drops large packets.
	MaxPeerWriteBytes int `json:"max_peer_write_bytes,omitempty"`

	// NetworkBytesPerSecond replaces the profile's value, unless 0. NetworkDelay is added to every inbound byte.
	NetworkBytesPerSecond uint64        `json:"network_bytes_per_second,omitempty"`
	NetworkDelay          time.Duration `json:"network_delay_ns,omitempty"`

	// ReadDelay is added to every read at an offset, even one that the page cache answers.
	ReadDelay time.Duration `json:"read_delay_ns,omitempty"`
	// DiskBytesPerSecond and SyncDelay replace the profile's values, unless 0.
	DiskBytesPerSecond uint64        `json:"disk_bytes_per_second,omitempty"`
	SyncDelay          time.Duration `json:"sync_delay_ns,omitempty"`

	// HideStealTime makes the node measure no steal time, which a test could otherwise not control.
	HideStealTime bool `json:"hide_steal_time,omitempty"`

	// DataDirectory is the absolute path that the faults below refer to.
	DataDirectory string `json:"data_directory,omitempty"`
	// DiskCapacityBytes, unless 0, is the size of a disk that holds only DataDirectory.
	DiskCapacityBytes uint64 `json:"disk_capacity_bytes,omitempty"`
	// FailNextSync is a subdirectory of DataDirectory, such as "log" or "staging". One sync in it
	// fails with EIO per Revision, even if the node restarts.
	FailNextSync string `json:"fail_next_sync,omitempty"`
	// VolatileDisk, if set when the node starts, keeps DataDirectory in memory for that process.
	VolatileDisk bool `json:"volatile_disk,omitempty"`
	// CutPower stores the synced part of a volatile disk in DataDirectory, and drops the rest. No later sync returns,
	// so the node must then be killed.
	CutPower bool `json:"cut_power,omitempty"`
}

func (f *Faults) validate() error {
	if f.FormatVersion != formatVersion {
		return fmt.Errorf("format_version is %d; expected %d", f.FormatVersion, formatVersion)
	}
	if (f.DiskCapacityBytes > 0 || f.FailNextSync != "" || f.VolatileDisk) && !filepath.IsAbs(f.DataDirectory) {
		return fmt.Errorf("data_directory is %q; the disk faults need an absolute path", f.DataDirectory)
	}
	return nil
}

// Status is a node's report of the faults that took effect. The node stores it beside the fault
// file within 20 ms of a change. Counts only grow, across restarts too.
type Status struct {
	FormatVersion int `json:"format_version"`
	// Revision is that of the faults in force.
	Revision int64 `json:"revision"`
	// StalledTransferCount counts the reads and writes that waited on a blocked direction.
	StalledTransferCount uint64 `json:"stalled_transfer_count"`
	// SlowedDiskOperationCount counts the operations under DiskBytesPerSecond, SyncDelay or ReadDelay.
	SlowedDiskOperationCount uint64 `json:"slowed_disk_operation_count"`
	// RejectedWriteCount counts the operations that failed with ENOSPC.
	RejectedWriteCount uint64 `json:"rejected_write_count"`
	// FailedSyncCount counts the syncs that FailNextSync failed, the latest in FailedSyncRevision.
	FailedSyncCount    uint64 `json:"failed_sync_count"`
	FailedSyncRevision int64  `json:"failed_sync_revision"`
}

// WriteFaults atomically replaces the fault file at path. WaitForFaults confirms the change.
func WriteFaults(path string, faults Faults) error {
	faults.FormatVersion, faults.Revision = formatVersion, time.Now().UnixNano()
	if err := faults.validate(); err != nil {
		return err
	}
	return writeJSON(path, faults)
}

// WaitForFaults returns once the node has applied the content of the fault file at path.
func WaitForFaults(ctx context.Context, path string) error {
	for {
		faults, err := readFaults(path)
		if err != nil {
			return err
		}
		status, err := ReadStatus(path)
		if err != nil || status.Revision == faults.Revision {
			return err
		}
		select {
		case <-time.After(pollInterval / 4):
		case <-ctx.Done():
			return fmt.Errorf("the node has applied revision %d of %s, not %d: %w",
				status.Revision, path, faults.Revision, ctx.Err())
		}
	}
}

// ReadStatus returns the report of the node that watches the fault file at path; zero if none exists.
func ReadStatus(path string) (Status, error) {
	status := Status{FormatVersion: formatVersion}
	err := readJSON(path+statusSuffix, &status)
	return status, err
}

func readFaults(path string) (Faults, error) {
	faults := Faults{FormatVersion: formatVersion}
	if err := readJSON(path, &faults); err != nil {
		return Faults{}, err
	}
	if err := faults.validate(); err != nil {
		return Faults{}, fmt.Errorf("fault file %s: %w", path, err)
	}
	return faults, nil
}

// readJSON leaves value unchanged if path does not exist.
func readJSON(path string, value any) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(content, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func (i *Injector) startWatcher() error {
	status, err := ReadStatus(i.config.FaultFile)
	if err != nil {
		return err
	}
	i.status, i.savedStatus = status, status
	if err := i.reloadFaults(); err != nil {
		return err
	}
	if faults := i.faults.Load(); faults.VolatileDisk {
		if i.volatileDisk, err = loadVolatileDisk(faults.DataDirectory); err != nil {
			return err
		}
	}
	i.watcher.Go(func() {
		ticker := time.NewTicker(pollInterval)
		defer ticker.Stop()
		var previousErr error
		for isClosed := false; !isClosed; {
			select {
			case <-ticker.C:
			case <-i.closed:
				isClosed = true
			}
			err := i.reloadFaults()
			if err != nil && previousErr == nil {
				slog.Error("cannot reload the fault file; the previous faults stay in force", "error", err)
			}
			previousErr = err
		}
	})
	return nil
}

// reloadFaults applies the fault file if it has changed, and saves the status.
func (i *Injector) reloadFaults() error {
	faults, err := readFaults(i.config.FaultFile)
	if err != nil {
		return err
	}
	if !reflect.DeepEqual(faults, i.faults.Load().Faults) {
		i.applyFaults(faults)
	}
	if faults.CutPower {
		if err := i.volatileDisk.cutPower(); err != nil {
			return err
		}
	}
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	i.status.Revision = faults.Revision
	return i.saveStatusLocked()
}

func (i *Injector) saveStatusLocked() error {
	if i.status == i.savedStatus {
		return nil
	}
	if err := writeJSON(i.config.FaultFile+statusSuffix, i.status); err != nil {
		return err
	}
	i.savedStatus = i.status
	return nil
}

// incrementCount increments a field of i.status.
func (i *Injector) incrementCount(count *uint64) {
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	*count++
}

// claimSyncFailure reports whether the caller is the first to fail a sync in revision. It saves the
// status before it returns, because the failure may end the process.
func (i *Injector) claimSyncFailure(revision int64) bool {
	i.statusMutex.Lock()
	defer i.statusMutex.Unlock()
	if i.status.FailedSyncCount > 0 && i.status.FailedSyncRevision == revision {
		return false
	}
	i.status.FailedSyncCount++
	i.status.FailedSyncRevision = revision
	_ = i.saveStatusLocked() // The watcher retries, and logs a failure.
	return true
}
