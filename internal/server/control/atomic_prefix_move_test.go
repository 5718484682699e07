package control

import "testing"

func TestAtomicPrefixThatRestoredRecordsLackOutlastsAMove(t *testing.T) {
	t.Parallel()
	for name, restoresDestination := range map[string]bool{"and a split": false, "and an acceptance of current disks": true} {
		t.Run(name, func(t *testing.T) {
			c := startRestorableCluster(t)
			c.declarePrefixLength(3)
			restoreRecords := c.backUpRecords()
			c.declarePrefixLength(2)
			restoreRecords()
			c.completeMove(c.startMove("p", 2, nil))
			if restoresDestination {
				c.createPartition("q", 2)
				c.restoreGroup(2, c.backUpCatalog(2))
			}
			c.completeMove(c.startMove("p", 1, nil))
			c.createPartition("r", 2)
			c.requirePrefixOfTwoBytes()
		})
	}
}
