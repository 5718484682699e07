package scenario

// rebuildGroup permits the running, empty nodes of group to form it again.
func (c *testCluster) rebuildGroup(group uint64) {
	c.t.Helper()
	c.runCommand("group rebuild %d --yes", group)
}
