package control

import "github.com/porchester-graph/bulkmover/api/clusterpb"

// getClusterVersion returns the cluster's version, which is that of the control group's catalog. A data group can
// still have a lower one, and then refuses a newer command as retryable until a poll has raised it.
func (s *session) getClusterVersion() uint32 { return s.Store.GetClusterVersion() }

// checkClusterVersion returns a final refusal that names feature unless the cluster has requiredVersion.
func (s *session) checkClusterVersion(requiredVersion uint32, feature string) error {
	return clusterpb.CheckClusterVersion(s.getClusterVersion(), requiredVersion, feature)
}
