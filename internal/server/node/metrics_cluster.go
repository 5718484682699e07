package node

import (
	"context"
	"strconv"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/internal/base/failuredomain"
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
		zone := failuredomain.Zone.FindCritical(group.Nodes)
		w.add("registered_group_critical_zone", "1 for a zone without which the group has no majority; 0 if there is none.",
			convertFlag(zone != ""), "registered_group", id, "critical_zone", zone)
		w.add("registered_group_waits_for_spare", "1 if no spare replaces a dead node of the group; status gives the reason.",
			convertFlag(group.ReplacementWaitReason != ""), "registered_group", id)
	}
	spareCounts := map[string]float64{"": 0}
	for _, spare := range cluster.Spares {
		spareCounts[spare.Zone] += convertFlag(spare.UnavailableReason == "")
	}
	for zone, count := range spareCounts {
		w.add("available_spares", "The spares that could replace a node.", count, "spare_zone", zone)
	}
}

func (c stateCollector) collectBackups(w sampleWriter) {
	ctx, cancel := context.WithTimeout(context.Background(), controlMetricsTimeout)
	defer cancel()
	for name, startedAt := range c.control.ListBackupTimes(ctx) {
		w.add("last_backup_timestamp_seconds", "The start of the partition's latest backup.", float64(startedAt.Unix()), "partition", name)
	}
}

// listUsableStores returns every copy on the node that is not under repair: owned, incoming and kept.
func (n *node) listUsableStores() (stores []*partition.Store) {
	var lastIndexes map[uint64]uint64
	n.replica.InspectCatalog(func(current *catalog.Catalog, _ uint64) { lastIndexes = current.GetLastIndexes() })
	for storeID := range lastIndexes {
		if store := partition.GetUsable(n.replica.GetMoves().GetCopy(storeID)); store != nil {
			stores = append(stores, store)
		}
	}
	return stores
}

func (n *node) sumStoredBytes() (storedBytes uint64) {
	for _, store := range n.listUsableStores() {
		storedBytes += store.GetStoredBytes()
	}
	return storedBytes
}

func (c stateCollector) collectStores(w sampleWriter) {
	var tableCount, changeIndexBytes uint64
	for _, store := range c.listUsableStores() {
		state := store.GetState()
		tableCount += store.GetTableCount()
		changeIndexBytes += state.ChangeIndexAddedBytes - state.ChangeIndexTrimmedBytes
	}
	w.add("tables", "The table files of the node's partitions.", float64(tableCount))
	w.add("change_index_bytes", "The size of the partitions' lists of written keys.", float64(changeIndexBytes))
}
