package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// forgetNames bounds the records of partitions that were dropped or have moved away. EndedThroughId then rejects the
// delayed commands that each deleted record rejected.
func (c *Catalog) forgetNames(command *clusterpb.ForgetNames) {
	isOpen := map[string]bool{}
	for _, name := range command.GetOpenNames() {
		// With a record, the name is exempt from the new EndedThroughId.
		c.raiseHighestID(name, 0)
		isOpen[name] = true
	}
	for _, id := range c.ListUnfinishedMoves() {
		isOpen[c.state.Moves[id].Spec.Partition] = true
	}
	c.state.EndedThroughId = max(c.state.EndedThroughId, command.GetEndedThroughId())
	names := slices.DeleteFunc(c.ListPartitions(Absent), func(name string) bool {
		return isOpen[name] || c.getHighestID(name) > command.GetEndedThroughId()
	})
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(c.getHighestID(b), c.getHighestID(a)) })
	for _, name := range names[min(uint64(len(names)), command.GetKeptCount()):] {
		delete(c.state.Partitions, name)
	}
	maps.DeleteFunc(c.state.Moves, func(_ uint64, move *clusterpb.OutgoingMove) bool {
		return move.Finished && c.state.Partitions[move.Spec.Partition] == nil
	})
}
