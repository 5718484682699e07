package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

var multiGetKeys = [][]byte{testKey, upperKey}

// twoRangeStore is a leader of two ranges, with one of multiGetKeys in each. Each write inverts its key's value, so two
// writes restore it.
type twoRangeStore struct {
	mutex sync.Mutex
	// isEarlierRelease makes the store ignore change tokens.
	isEarlierRelease bool
	// beforeRead runs under mutex before each read.
	beforeRead  func()
	writeCounts [2]int
	// states has the values after each write since the latest readKeys began.
	states []string
}

func (s *twoRangeStore) getValue(index int) string { return strconv.Itoa(s.writeCounts[index] % 2) }

func (s *twoRangeStore) writeKey(index int) {
	s.writeCounts[index]++
	s.states = append(s.states, s.getValue(0)+s.getValue(1))
}

func (s *twoRangeStore) serveRead(bounds *bulkmoverpb.RangeBounds, request any) proto.Message {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.beforeRead()
	index := slices.IndexFunc(multiGetKeys, bounds.ContainsKey)
	multiGet, isMultiGet := request.(*bulkmoverpb.MultiGetRequest)
	if !isMultiGet {
		return &bulkmoverpb.ScanResponse{Version: uint64(s.writeCounts[index])}
	}
	response := &bulkmoverpb.MultiGetResponse{}
	if !s.isEarlierRelease {
		response.ChangeToken = fmt.Append(nil, s.writeCounts[index])
		response.IsUnchanged = string(response.ChangeToken) == string(multiGet.ChangeToken)
	}
	if !response.IsUnchanged {
		response.Results = []*bulkmoverpb.GetResponse{{Found: true, Value: []byte(s.getValue(index))}}
	}
	return response
}

// readKeys fails the test if a MultiGet returns values that the store did not have at one instant of the call.
func (s *twoRangeStore) readKeys(t *testing.T, c *Client) error {
	s.mutex.Lock()
	s.states = []string{s.getValue(0) + s.getValue(1)}
	s.mutex.Unlock()
	results, err := c.MultiGet(newTestContext(t), testPartition, multiGetKeys)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil && !slices.Contains(s.states, string(results[0].Value)+string(results[1].Value)) {
		t.Fatalf("the results are %v; the store had only %q", results, s.states)
	}
	return err
}

func runWithTwoRanges(t *testing.T, test func(*testing.T, *twoRangeStore, *Client)) {
	for _, isEarlierRelease := range []bool{false, true} {
		t.Run(fmt.Sprint("isEarlierRelease=", isEarlierRelease), func(t *testing.T) {
			runSimulated(t, func(t *testing.T) {
				cluster, store := startMockCluster(t), &twoRangeStore{isEarlierRelease: isEarlierRelease}
				c := cluster.newWarmClient(t)
				cluster.source.setLeader(0, serveRanges(store.serveRead))
				test(t, store, c)
			})
		})
	}
}

// The store alternates between 00 and 11 through 10, so a read that compares only values can return 01.
func TestMultiGetAcrossRangesIsOneInstant(t *testing.T) {
	runWithTwoRanges(t, func(t *testing.T, store *twoRangeStore, c *Client) {
		random := rand.New(rand.NewPCG(1, 2))
		store.beforeRead = func() {
			if first := store.writeCounts[0] % 2; random.IntN(3) == 0 {
				store.writeKey(first)
				store.writeKey(1 - first)
			}
		}
		successCount := 0
		for range 300 {
			if err := store.readKeys(t, c); err == nil {
				successCount++
			} else if !errors.Is(err, ErrRetryable) {
				t.Fatal(err)
			}
		}
		if successCount < 150 {
			t.Fatalf("%d of 300 calls succeeded; expected at least half", successCount)
		}
	})
}

func TestMultiGetSucceedsWithBusyKeysInOneRange(t *testing.T) {
	for index := range multiGetKeys {
		runWithTwoRanges(t, func(t *testing.T, store *twoRangeStore, c *Client) {
			store.beforeRead = func() { store.writeKey(index) }
			requireSuccess(t, store.readKeys(t, c))
		})
	}
}

func TestMultiGetWithBusyKeysInTwoRangesIsRefused(t *testing.T) {
	runWithTwoRanges(t, func(t *testing.T, store *twoRangeStore, c *Client) {
		store.beforeRead = func() {
			for _, index := range []int{0, 1, 1, 0} {
				store.writeKey(index)
			}
		}
		startedAt := time.Now()
		err := store.readKeys(t, c)
		if requireErrorClass(t, err, ErrRetryable); errors.Is(err, context.DeadlineExceeded) || time.Since(startedAt) > 5*time.Second {
			t.Fatalf("the call ended after %v with %v; expected a prompt refusal", time.Since(startedAt), err)
		}
	})
}

func TestMultiGetIsNotDividedAtAnOutdatedBoundary(t *testing.T) {
	runSimulated(t, func(t *testing.T) {
		cluster := startMockCluster(t)
		c := cluster.newWarmClient(t)
		c.addBoundaries(testPartition, testBoundary)
		cluster.control.setLeader(0, refuseWith(bulkmoverpb.Refusal_REASON_NOT_FOUND, nil))
		var mutex sync.Mutex
		counter := 0
		cluster.source.setLeader(0, func(_ context.Context, request any) (proto.Message, error) {
			mutex.Lock()
			defer mutex.Unlock()
			counter++ // A batch has written both keys.
			response := &bulkmoverpb.MultiGetResponse{ChangeToken: fmt.Append(nil, counter)}
			for range listRequestKeys(request) {
				response.Results = append(response.Results, &bulkmoverpb.GetResponse{Value: fmt.Append(nil, counter)})
			}
			return response, nil
		})
		results, err := c.MultiGet(newTestContext(t), testPartition, multiGetKeys)
		if err != nil || !isSameResult(results[0], results[1]) {
			t.Fatalf("the results are %v, with error %v; expected two equal values", results, err)
		}
	})
}
