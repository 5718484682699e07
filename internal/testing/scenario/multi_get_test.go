package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

func newMultiGetRequest(keys string) *bulkmoverpb.MultiGetRequest {
	return &bulkmoverpb.MultiGetRequest{Partition: "p", Keys: bytes.Fields([]byte(keys))}
}

// listKVClients returns a Go client, one that reads from followers, and a plain client of a node of each group.
func (c *testCluster) listKVClients() []bulkmoverpb.KVClient {
	services := []bulkmoverpb.KVClient{
		bulkmoverpb.NewKVClient(c.newClient()), bulkmoverpb.NewKVClient(c.newClient(client.WithFollowerReads(100))),
	}
	for _, group := range allGroups {
		services = append(services, c.newPlainKVClient(listInitialMembers(group)[0]))
	}
	return services
}

// readDuringWrites calls write with a rising counter, until each of services has had readCount calls of read.
func (c *testCluster) readDuringWrites(
	services []bulkmoverpb.KVClient, readCount int, write func(counter int) error, read func(bulkmoverpb.KVClient) error,
) {
	c.t.Helper()
	var readers, writer errgroup.Group
	ctx, stop := context.WithCancel(c.t.Context())
	writer.Go(func() (err error) {
		for counter := 1; ctx.Err() == nil && err == nil; counter++ {
			err = write(counter)
		}
		return err
	})
	for _, service := range services {
		readers.Go(func() (err error) {
			for count := 0; count < readCount && err == nil; count++ {
				err = read(service)
			}
			return err
		})
	}
	err := readers.Wait()
	stop()
	c.requireNoError(errors.Join(err, writer.Wait()))
}

// writeOrderedKeys sets a/1 to counter, and then x/1.
func (c *testCluster) writeOrderedKeys(counter int) error {
	value := fmt.Append(nil, counter)
	return errors.Join(c.client.Put(c.newContext(), "p", []byte("a/1"), value), c.client.Put(c.newContext(), "p", []byte("x/1"), value))
}

// readOrderedKeys returns an error if a MultiGet returns values that writeOrderedKeys did not leave at one instant.
func (c *testCluster) readOrderedKeys(service bulkmoverpb.KVClient) error {
	response, err := service.MultiGet(c.newContext(), newMultiGetRequest("a/1 x/1"))
	if bulkmoverpb.GetRefusal(err).IsRetryable() {
		return nil
	} else if err != nil {
		return err
	}
	lower, _ := strconv.Atoi(string(response.Results[0].Value))
	upper, _ := strconv.Atoi(string(response.Results[1].Value))
	return checkCondition(upper == lower || upper == lower-1, "a MultiGet returned a/1=%d and x/1=%d", lower, upper)
}

func (c *testCluster) checkMultiGetOrder(services []bulkmoverpb.KVClient, readCount int) {
	c.t.Helper()
	c.requireNoError(c.writeOrderedKeys(0))
	c.readDuringWrites(services, readCount, c.writeOrderedKeys, c.readOrderedKeys)
}

func TestMultiGetAcrossRangesIsOneInstant(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/ --to %d", destinationGroup)
	services := c.listKVClients()
	c.checkMultiGetOrder(services, 100)

	// Writes to other keys of both ranges cause no refusal.
	c.readDuringWrites(services, 30, func(int) error {
		return errors.Join(c.client.Put(c.newContext(), "p", []byte("a/1"), nil), c.client.Put(c.newContext(), "p", []byte("x/1"), nil))
	}, func(service bulkmoverpb.KVClient) error {
		response, err := service.MultiGet(c.newContext(), newMultiGetRequest("a/2 x/2"))
		return checkCondition(err == nil && string(response.Results[1].Value) == "first", "a MultiGet of quiet keys returned {%v} and %v", response, err)
	})
}

func TestChangeTokenDetectsEveryWriteToItsKeys(t *testing.T) {
	c := startCluster(t)
	records := c.newSplittableRecords("p")
	service, request := c.newPlainKVClient(listInitialMembers(controlGroup)[0]), newMultiGetRequest("a/1 a/absent")
	request.RequestsChangeToken = true
	requireUnchanged := func(expected bool, cause string) {
		t.Helper()
		response, err := service.MultiGet(c.newContext(), request)
		if err != nil || response.IsUnchanged != expected || (len(response.Results) == 0) != expected {
			t.Fatalf("after %s, MultiGet returned {%v} and %v; expected is_unchanged=%t", cause, response, err, expected)
		}
		request.ChangeToken = response.ChangeToken
	}
	requireUnchanged(false, "no earlier read")
	records.putRecord("a/2", "second")
	requireUnchanged(true, "a write to another key")
	records.putRecord("a/1", "second")
	records.putRecord("a/1", "first")
	requireUnchanged(false, "a change and its reversal")
	c.requireNoError(c.client.Put(c.newContext(), "p", []byte("a/absent"), nil))
	c.requireNoError(c.client.Delete(c.newContext(), "p", []byte("a/absent")))
	requireUnchanged(false, "an insertion and a deletion")
	c.runCommand("move start p --to %d", destinationGroup)
	requireUnchanged(false, "a move")
	c.runCommand("partition drop p --yes")
	c.runCommand("partition create p --group %d", destinationGroup)
	requireUnchanged(false, "a new creation")
	request.ChangeToken = []byte("short")
	if _, err := service.MultiGet(c.newContext(), request); bulkmoverpb.GetRefusal(err).GetReason() != bulkmoverpb.Refusal_REASON_INVALID {
		t.Fatalf("a malformed change_token returned %v", err)
	}
}

func TestMultiGetAfterANewCreationReturnsWholeBatches(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	services, request := c.listKVClients(), newMultiGetRequest("a/1 x/1")
	for _, service := range services {
		_, err := service.MultiGet(c.newContext(), request)
		c.requireNoError(err)
	}
	c.runCommand("partition drop p --yes")
	c.runCommand("partition create p --group %d", sourceGroup)
	c.readDuringWrites(services, 3, func(counter int) error {
		value := fmt.Append(nil, counter)
		return c.client.Batch(c.newContext(), "p", []*bulkmoverpb.Mutation{{Key: request.Keys[0], Value: value}, {Key: request.Keys[1], Value: value}})
	}, func(service bulkmoverpb.KVClient) error {
		response, err := service.MultiGet(c.newContext(), request)
		return checkCondition(err == nil && bytes.Equal(response.Results[0].Value, response.Results[1].Value), "MultiGet returned {%v} and %v", response, err)
	})
}

func TestRefusedAdvanceFenceKeepsTheFence(t *testing.T) {
	c := startCluster(t)
	c.newSplittableRecords("p")
	c.runCommand("partition split p --at m/")
	service := c.newPlainKVClient(c.getLeader(sourceGroup))
	advanced, err := service.AdvanceFence(c.newContext(), &bulkmoverpb.AdvanceFenceRequest{Partition: "p", IsForRange: true})
	c.requireNoError(err)
	if _, err := service.AdvanceFence(c.newContext(), &bulkmoverpb.AdvanceFenceRequest{Partition: "p"}); bulkmoverpb.GetRefusal(err) == nil {
		t.Fatalf("AdvanceFence without is_for_range returned %v; expected a refusal", err)
	}
	_, err = service.Batch(c.newContext(), &bulkmoverpb.BatchRequest{
		Partition: "p", Fence: advanced.Fence, Mutations: []*bulkmoverpb.Mutation{{Key: []byte("a/1")}},
	})
	c.requireNoError(err)
}
