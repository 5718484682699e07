package messagepb

// FormatHealth returns "down", "lagging" or "current".
func (n *NodeStatus) FormatHealth() string { return formatHealth(n.GetLive(), n.GetCurrent()) }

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
