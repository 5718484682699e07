package partition

// GetTableCount returns the number of the store's table files, or 0 if it is closed.
func (s *Store) GetTableCount() uint64 {
	if s.acquire() != nil {
		return 0
	}
	defer s.release()
	return s.database.Metrics().Table.Local.LiveCount
}
