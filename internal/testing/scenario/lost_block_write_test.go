package scenario

import (
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// No scrub or read has found the damage before the first write, and each new leader has just restarted.
func TestWriteToABlockDamagedInEveryReplicaIsRefused(t *testing.T) {
	const lostIndex = 500
	c := startCluster(t)
	records := c.newDamageRecordSet()
	records.moveAndReleaseSource()
	for _, nodeID := range listInitialMembers(destinationGroup) {
		records.damageRecord(nodeID, lostIndex)
	}
	name, lostKey := records.partition, []byte(formatRecordKey(lostIndex))
	for description, write := range map[string]func(bulkmoverpb.KVClient) error{
		"put": func(service bulkmoverpb.KVClient) error {
			_, err := service.Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: name, Key: lostKey})
			return err
		},
		"batch": func(service bulkmoverpb.KVClient) error {
			_, err := service.Batch(c.newContext(), &bulkmoverpb.BatchRequest{
				Partition: name, Mutations: []*bulkmoverpb.Mutation{{Key: []byte(formatRecordKey(0))}, {Key: lostKey, Delete: true}},
			})
			return err
		},
	} {
		c.emptyDestinationCaches()
		c.waitUntil(func() error {
			err := write(bulkmoverpb.NewKVClient(c.getConnection(c.getLeader(destinationGroup))))
			if bulkmoverpb.GetRefusal(err) == nil {
				t.Fatalf("the %s returned %v; expected a refusal", description, err)
			}
			return checkCondition(strings.Contains(err.Error(), string(lostKey)) && strings.Contains(err.Error(), "damaged"),
				"the refusal of the %s does not name the damage: %v", description, err)
		})
		records.putRandomRecords(1000, 1001, 1)
		c.waitForRecord(records, formatRecordKey(1000))
		c.waitForRecord(records, formatRecordKey(0))
	}
}
