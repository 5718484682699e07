package control

import "testing"

func TestFullDisksPreventALoadOnlyWhileAWriteMayStillApply(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, Config{})
	c.createPartition("p", 1)
	previous := c.waitForSession().session.Load()
	c.log.runLocked(func() { c.log.faultStep, c.log.faultKind = c.log.stepCount+1, faultDelayed })
	requireErrorText(t, previous.writeBarrier(), errInjected.Error())
	c.log.runLocked(func() { c.log.isDiskFull = true })
	requireErrorText(t, previous.writeBarrier(), "the disk is full")

	c.log.changeLeader()
	c.waitForSession()
	c.requireRoute("p", 1, 1)
}
