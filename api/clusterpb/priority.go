package clusterpb

// GetRank returns a number that is higher for work that goes first.
func (p Priority) GetRank() int {
	if p == Priority_PRIORITY_MOVE_CHANGES {
		return int(Priority_PRIORITY_MOVE)
	}
	return int(p)
}
