package storecopy

// SkipCommandsUnderRepair removes the commands through lastIndexes from the queues of the copies that are under
// repair, whose repairs then end at or after those indexes. It bounds the queues while the log cannot be truncated.
func (s *Set) SkipCommandsUnderRepair(lastIndexes map[uint64]uint64) {
	for id, lastIndex := range lastIndexes {
		if existing := s.Get(id); existing != nil && existing.isRepairing.Load() {
			existing.dropCommands(lastIndex)
		}
	}
}
