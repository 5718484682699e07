package scenario

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

func TestDrainMarksItsGroupWhileItMeasuresAndUnmarksItWithoutAPlan(t *testing.T) {
	c := startCluster(t)
	c.newRecordSet("resident", sourceGroup)
	isDraining := func() bool {
		status, err := c.admin.GetStatus(c.newContext(), &bulkmoverpb.GetStatusRequest{})
		c.requireNoError(err)
		return status.Groups[sourceGroup].Draining
	}
	result := make(chan error, 1)
	go func() {
		result <- c.tryCommand("group drain %d --window 6s --exclude %d", sourceGroup, destinationGroup)
	}()
	c.waitUntil(func() error { return checkCondition(isDraining(), "group %d is not marked as draining", sourceGroup) })
	if err := <-result; err == nil || isDraining() {
		t.Errorf("the drain has returned %v, and draining is %t; expected an error and false", err, isDraining())
	}
}
