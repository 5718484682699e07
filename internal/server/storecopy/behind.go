package storecopy

// ListBehind returns the stores whose copies have not applied the log through index. enqueuedIndex is as in GetStatus.
func (s *Set) ListBehind(index, enqueuedIndex uint64) (storeIDs []uint64) {
	for _, existing := range s.listCopies() {
		if appliedIndex, _ := existing.getProgress(enqueuedIndex); appliedIndex < index {
			storeIDs = append(storeIDs, existing.id)
		}
	}
	return storeIDs
}
