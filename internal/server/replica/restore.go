package replica

import (
	"errors"

	"github.com/porchester-graph/bulkmover/move/catalog"
)

// errRestoreAccepted means that an operator has accepted a restore of the group since the replica was opened.
var errRestoreAccepted = errors.New("an operator has accepted the group's restore from old disks")

// observeRestoreCount records the restore count of a peer or of the control group.
func (p *peerSet) observeRestoreCount(restoreCount uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.highestRestoreCount = max(p.highestRestoreCount, restoreCount)
}

// checkRestoreCount returns errRestoreAccepted once a higher restore count than the replica's has been observed.
func (p *peerSet) checkRestoreCount() error {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.highestRestoreCount > p.restoreCount {
		return errRestoreAccepted
	}
	return nil
}

// adoptRestore stores the highest restore count without the evidence that it voids, and returns ErrReopen.
// The exchanges of status go on meanwhile, so the stored metadata is a copy.
func (r *Replica) adoptRestore() error {
	metadata := r.peers.getMetadata()
	r.peers.mutex.RLock()
	metadata.RestoreCount = r.peers.highestRestoreCount
	r.peers.mutex.RUnlock()
	metadata.AcknowledgedStates, metadata.Fence = nil, nil
	r.logger.Warn("restarting the replica", "cause", errRestoreAccepted, "restore_count", metadata.RestoreCount)
	if err := writeMetadata(r.log, metadata); err != nil {
		return err
	}
	return ErrReopen
}

// isRestoring reports whether current can still own partitions at stale epochs.
func (r *Replica) isRestoring(current *catalog.Catalog) bool {
	return current.GetRestoreCount() < r.peers.restoreCount
}
