package scenario

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/testing/knownissue"
)

// newWriteID returns an ID with the position of the range of "p" that starts at startKey. Its first attempt counts as lost.
func (c *testCluster) newWriteID(startKey string) *bulkmoverpb.WriteID {
	request := &bulkmoverpb.GetWritePositionRequest{Partition: messagepb.FormatRangeName("p", []byte(startKey))}
	position, err := bulkmoverpb.NewKVClient(c.client).GetWritePosition(c.newContext(), request)
	c.requireNoError(err)
	return &bulkmoverpb.WriteID{Position: position.WritePosition, Nonce: []byte(rand.Text()[:bulkmoverpb.NonceBytes])}
}

func (c *testCluster) putWithID(id *bulkmoverpb.WriteID, key string) (version uint64, _ error) {
	response, err := bulkmoverpb.NewKVClient(c.client).Put(c.newContext(), &bulkmoverpb.PutRequest{Partition: "p", Key: []byte(key), WriteId: id})
	return response.GetVersion(), err
}

// requireOneApplication sends id concurrently with the key suffix under each prefix. It requires one result, and one key.
func (c *testCluster) requireOneApplication(id *bulkmoverpb.WriteID, suffix string) {
	c.t.Helper()
	prefixes := strings.Fields("a/ m/ x/")
	versions, keys := make([]uint64, len(prefixes)), make([][]byte, len(prefixes))
	var attempts errgroup.Group
	for index, prefix := range prefixes {
		keys[index] = []byte(prefix + suffix)
		attempts.Go(func() (err error) {
			versions[index], err = c.putWithID(id, prefix+suffix)
			return err
		})
	}
	c.requireNoError(attempts.Wait())
	results, err := c.client.MultiGet(c.newContext(), "p", keys)
	c.requireNoError(err)
	foundCount := 0
	for _, result := range results {
		if result.Found {
			foundCount++
		}
	}
	if foundCount != 1 || versions[0] != versions[1] || versions[0] != versions[2] {
		c.t.Fatalf("the attempts for keys %q returned the versions %v, and the results are %v; expected one write", keys, versions, results)
	}
}

func TestWriteIDAppliesOnceInAllRanges(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	ids := map[string]*bulkmoverpb.WriteID{"before-split": c.newWriteID(""), "unused-before-split": c.newWriteID("")}
	_, err := c.putWithID(ids["before-split"], "x/before-split")
	c.requireNoError(err)
	c.runCommand("partition split p --at m/")
	ids["between-splits"] = c.newWriteID("m/")
	_, err = c.putWithID(ids["between-splits"], "a/between-splits")
	c.requireNoError(err)
	c.runCommand("partition split p --at x/")
	records.putRecord("a/1", "second") // The lowest range's position is now above those of the others.
	for round, command := range []string{"partition verify p", "move start p --range m/ --to 2", "move start p --range a/ --to 2"} {
		c.runCommand("%s", command)
		for _, startKey := range []string{"", "m/", "x/"} {
			ids[fmt.Sprintf("round-%d-from-%x", round, startKey)] = c.newWriteID(startKey)
		}
		for suffix, id := range ids {
			c.requireOneApplication(id, suffix)
		}
	}
}

func TestUnmetConditionIsTheResultInEveryRange(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	service, id := c.newPlainKVClient(c.getLeader(sourceGroup)), c.newWriteID("")
	id.IsFirstAttempt = true
	for _, key := range strings.Fields("x/1 a/absent x/absent") {
		response, err := service.CompareAndSwap(c.newContext(),
			&bulkmoverpb.CompareAndSwapRequest{Partition: "p", Key: []byte(key), ExpectedAbsent: true, WriteId: id})
		if refusal := bulkmoverpb.GetRefusal(err); refusal.GetReason() == bulkmoverpb.Refusal_REASON_STALE_WRITE_ID {
			id.Position = refusal.WritePosition // The redirect of a first attempt has a timeout.
			response, err = service.CompareAndSwap(c.newContext(),
				&bulkmoverpb.CompareAndSwapRequest{Partition: "p", Key: []byte(key), ExpectedAbsent: true, WriteId: id})
		}
		if id.IsFirstAttempt = false; err != nil || response.Swapped {
			t.Fatalf("the attempt for key %q returned {%v} and %v; expected the first one's unmet condition", key, response, err)
		}
	}
}

func TestKnownIssueWriteCannotBeRepeatedAfterAMerge(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	id := c.newWriteID("m/")
	_, err := c.putWithID(id, "x/1")
	c.requireNoError(err)
	c.runCommand("partition merge p --at m/")
	_, err = c.putWithID(id, "x/1")
	knownissue.ExpectFailure(t, err)
}

func TestRepeatedBatchAcrossPrefixesIsRefusedForGood(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	request := &bulkmoverpb.BatchRequest{
		Partition: "p", WriteId: c.newWriteID(""), Mutations: []*bulkmoverpb.Mutation{{Key: []byte("a/1")}, {Key: []byte("ab/1")}},
	}
	// The second attempt stands for a delayed first one, which the new prefix would permit.
	for range 2 {
		if _, err := bulkmoverpb.NewKVClient(c.client).Batch(c.newContext(), request); !bulkmoverpb.GetRefusal(err).GetIsWriteIdCancelled() {
			t.Fatalf("the batch returned %v; expected a refusal with is_write_id_cancelled", err)
		}
		c.runCommand("partition set p --atomic-prefix bytes:1")
	}
	records.checkScan()
}

func TestFenceOfARefusalIsNotUsable(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	request := &bulkmoverpb.BatchRequest{
		Partition: "p", Fence: make([]byte, bulkmoverpb.FenceBytes), Mutations: []*bulkmoverpb.Mutation{{Key: []byte("a/1")}},
	}
	_, err := service.Batch(c.newContext(), request)
	if request.Fence = bulkmoverpb.GetRefusal(err).GetCurrentFence(); len(request.Fence) == 0 {
		t.Fatalf("the batch with an earlier fence returned %v", err)
	}
	if _, err := service.Batch(c.newContext(), request); !strings.Contains(fmt.Sprint(err), "call AdvanceFence") {
		t.Fatalf("the batch with the refusal's fence returned %v", err)
	}
	records.checkScan()
}
