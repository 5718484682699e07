package bulkmoverpb

// IsLagging reports whether the replica is live and has not applied every command of the move.
func (r *MoveProgress_Replica) IsLagging() bool { return r.GetLive() && !r.GetCurrent() }
