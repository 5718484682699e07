package replica

// GetUnprovenStartID returns ReplicaMetadata.unproven_start_id.
func (r *Replica) GetUnprovenStartID() uint64 {
	r.peers.mutex.RLock()
	defer r.peers.mutex.RUnlock()
	return r.peers.metadata.UnprovenStartId
}

// GetIncarnation returns GroupStatus.incarnation.
func (r *Replica) GetIncarnation() uint64 { return r.getIncarnation() }

// isWaitingForProof reports whether the replica has not started, although nothing shows that its log is old.
func (r *Replica) isWaitingForProof() bool {
	return r.control.isChecked.Load() && !r.proof.isProven.Load() && !r.IsRunning() && r.peers.getMetadata().Fence == nil
}
