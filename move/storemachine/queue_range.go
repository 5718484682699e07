package storemachine

import "slices"

// ListEntries returns a copy of every command of the store in (after, through]. It returns false if the queue has
// dropped some of them, or has not received them all.
func (m *Machine) ListEntries(after, through uint64) (entries []Entry, isComplete bool) {
	if after < m.requiredIndex || through > m.lastIndex {
		return nil, false
	}
	start, _ := findEntry(m.queue, after+1)
	end, _ := findEntry(m.queue, through+1)
	return slices.Clone(m.queue[start:max(start, end)]), true
}
