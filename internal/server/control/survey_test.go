package control

import (
	"fmt"
	"testing"
)

func TestOnlyAGroupWhosePartitionsHaveChangedIsListed(t *testing.T) {
	c := startRestorableCluster(t)
	c.createPartition("q", 2)
	current, cache := c.waitForSession().session.Load(), &claimCache{versions: map[uint64]ownershipVersion{}}
	// listChangedGroups returns the groups whose cached claims a refresh has replaced.
	listChangedGroups := func() string {
		c.waitForAnsweredPoll(1)
		c.waitForAnsweredPoll(2)
		return fmt.Sprint(current.refreshClaims(cache))
	}
	requireEqual(t, "the groups listed at first", listChangedGroups(), "[1 2]")
	c.resumeGroup(1)
	requireEqual(t, "the groups listed after an election", listChangedGroups(), "[]")
	c.createPartition("later", 2)
	requireEqual(t, "the groups listed after a creation", listChangedGroups(), "[2]")
}
