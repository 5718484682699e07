package storecopy

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// FillChangeIndexReport sets the fields of report that describe the change index, if the copy is usable.
func (c *StoreReplica) FillChangeIndexReport(request *clusterpb.WatchStoreRequest, report *clusterpb.StoreReport) {
	store := c.store.Load()
	if store == nil || report.State == nil {
		return
	}
	report.ChangeIndexLimitBytes = store.GetRetainedChangeIndexLimit()
	if request.ChangesAfter != 0 {
		// A store that cannot be read lists no changes. It has recorded the damage itself, and is repaired.
		report.ChangeBacklog, _ = store.MeasureChangeBacklog(request.ChangesAfter, request.EstimateWrittenBytes)
	}
}
