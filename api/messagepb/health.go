package messagepb

// FormatHealth returns "down", "lagging" or "current". A node that lacks only part of an incoming partition is
// current; the move's progress reports that lag.
func (n *NodeStatus) FormatHealth() string {
	return formatHealth(n.GetLive(), n.GetCurrent() || n.GetReady())
}

// FormatHealth returns "down", "lagging" or "current".
func (r *MoveProgress_Replica) FormatHealth() string {
	return formatHealth(r.GetLive(), r.GetCurrent())
}

func formatHealth(isLive, isCurrent bool) string {
	switch {
	case !isLive:
		return "down"
	case !isCurrent:
		return "lagging"
	}
	return "current"
}
