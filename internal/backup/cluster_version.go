package backup

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// CheckClusterVersion returns a final refusal if a cluster at activeVersion cannot choose the group that o omits.
func (o RestoreOptions) CheckClusterVersion(activeVersion uint32) error {
	if o.Group != 0 {
		return nil
	}
	return clusterpb.CheckClusterVersion(activeVersion, clusterpb.ClusterVersion6, "a restore or load without --group")
}
