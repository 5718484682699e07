package node

import (
	"context"
	"strconv"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/storage/partition"
	"github.com/porchester-graph/bulkmover/move/catalog"
)

func countByHealth(members []*bulkmoverpb.NodeStatus) map[string]float64 {
	counts := map[string]float64{"current": 0, "lagging": 0, "down": 0}
	for _, member := range members {
		counts[member.FormatHealth()]++
	}
	return counts
}

// collectGroups reports every group from the control leader, since a group whose nodes are all down has no series.
func (c stateCollector) collectGroups(w sampleWriter) {
	ctx, cancel := context.WithTimeout(context.Background(), controlMetricsTimeout)
	defer cancel()
	cluster, err := c.control.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return // This node has lost its leadership or its quorum, which the Raft series show.
	}
	for _, group := range cluster.Groups {
		id := strconv.FormatUint(group.Id, 10)
		w.add("registered_group_has_leader", "1 if the group's leader answers the control leader.",
			convertFlag(group.LeaderNodeId != 0), "registered_group", id)
		for health, count := range countByHealth(group.Nodes) {
			w.add("registered_group_members", "The group's members, as status reports them.", count,
				"registered_group", id, "health", health)
		}
	}
}

func (c stateCollector) collectBackups(w sampleWriter) {
	ctx, cancel := context.WithTimeout(context.Background(), controlMetricsTimeout)
	defer cancel()
	for name, startedAt := range c.control.ListBackupTimes(ctx) {
		w.add("last_backup_timestamp_seconds", "The start of the partition's latest backup.", float64(startedAt.Unix()), "partition", name)
	}
}

// collectStores sums over every copy on the node: owned, incoming and kept.
func (c stateCollector) collectStores(w sampleWriter) {
	var lastIndexes map[uint64]uint64
	c.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { lastIndexes = current.GetLastIndexes() })
	var tableCount, changeIndexBytes uint64
	for storeID := range lastIndexes {
		if store := partition.GetUsable(c.replica.GetMoves().GetCopy(storeID)); store != nil {
			state := store.GetState()
			tableCount += store.GetTableCount()
			changeIndexBytes += state.ChangeIndexAddedBytes - state.ChangeIndexTrimmedBytes
		}
	}
	w.add("tables", "The table files of the node's partitions.", float64(tableCount))
	w.add("change_index_bytes", "The size of the partitions' lists of written keys.", float64(changeIndexBytes))
}
