package client

import (
	"cmp"
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// Get returns the value of key, and whether the key exists.
func (c *Client) Get(ctx context.Context, partition string, key []byte) (value []byte, found bool, err error) {
	response, err := bulkmoverpb.NewKVClient(c).Get(ctx, &bulkmoverpb.GetRequest{Partition: partition, Key: key})
	return response.GetValue(), response.GetFound(), err
}

// MultiGet returns one result per key, in order, from one instant. It returns ErrRetryable if keys in two or more ranges
// keep changing while it reads them.
func (c *Client) MultiGet(ctx context.Context, partition string, keys [][]byte) ([]*bulkmoverpb.GetResponse, error) {
	response, err := bulkmoverpb.NewKVClient(c).MultiGet(ctx,
		&bulkmoverpb.MultiGetRequest{Partition: partition, Keys: keys})
	return response.GetResults(), err
}

// Put sets key to value.
func (c *Client) Put(ctx context.Context, partition string, key, value []byte) error {
	_, err := bulkmoverpb.NewKVClient(c).Put(ctx, &bulkmoverpb.PutRequest{Partition: partition, Key: key, Value: value})
	return err
}

// Delete removes key. It succeeds if the key does not exist.
func (c *Client) Delete(ctx context.Context, partition string, key []byte) error {
	_, err := bulkmoverpb.NewKVClient(c).Delete(ctx, &bulkmoverpb.DeleteRequest{Partition: partition, Key: key})
	return err
}

// CompareAndSwap sets key to value if it exists and holds expected, and reports whether it did.
func (c *Client) CompareAndSwap(ctx context.Context, partition string, key, expected, value []byte) (bool, error) {
	request := &bulkmoverpb.CompareAndSwapRequest{Partition: partition, Key: key, ExpectedValue: expected, Value: value}
	response, err := bulkmoverpb.NewKVClient(c).CompareAndSwap(ctx, request)
	return response.GetSwapped(), err
}

// PutIfAbsent sets key to value if it does not exist, and reports whether it did.
func (c *Client) PutIfAbsent(ctx context.Context, partition string, key, value []byte) (bool, error) {
	request := &bulkmoverpb.CompareAndSwapRequest{Partition: partition, Key: key, ExpectedAbsent: true, Value: value}
	response, err := bulkmoverpb.NewKVClient(c).CompareAndSwap(ctx, request)
	return response.GetSwapped(), err
}

// Batch applies all of mutations, in order, or none. If partition has an atomic prefix, their keys must share that.
func (c *Client) Batch(ctx context.Context, partition string, mutations []*bulkmoverpb.Mutation) error {
	_, err := bulkmoverpb.NewKVClient(c).Batch(ctx,
		&bulkmoverpb.BatchRequest{Partition: partition, Mutations: mutations})
	return err
}

// ConditionalBatch is Batch if all of conditions hold, and reports whether they did. Otherwise it changes nothing.
func (c *Client) ConditionalBatch(
	ctx context.Context, partition string, conditions []*bulkmoverpb.Condition, mutations []*bulkmoverpb.Mutation,
) (bool, error) {
	response, err := bulkmoverpb.NewKVClient(c).ConditionalBatch(ctx,
		&bulkmoverpb.ConditionalBatchRequest{Partition: partition, Conditions: conditions, Mutations: mutations})
	return response.GetApplied(), err
}

// Scan returns one page of records in key order.
func (c *Client) Scan(ctx context.Context, request *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error) {
	return bulkmoverpb.NewKVClient(c).Scan(ctx, request)
}

// ScanAll iterates over the records that request selects, in key order. request.Limit, unless 0,
// bounds their total number. Each page is one linearizable read, fetched while the previous one is
// consumed; only Snapshot.ScanAll reads each range at one version. An error is the last item.
func (c *Client) ScanAll(ctx context.Context, request *bulkmoverpb.ScanRequest) iter.Seq2[*bulkmoverpb.Record, error] {
	return scanAllPages(ctx, c.Scan, request)
}

type scanFunction func(context.Context, *bulkmoverpb.ScanRequest) (*bulkmoverpb.ScanResponse, error)

func scanAllPages(ctx context.Context, scan scanFunction, request *bulkmoverpb.ScanRequest) iter.Seq2[*bulkmoverpb.Record, error] {
	return func(yield func(*bulkmoverpb.Record, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for pending := prefetchPage(ctx, scan, cmp.Or(request, &bulkmoverpb.ScanRequest{})); pending != nil; {
			page := <-pending
			if page.err != nil {
				yield(nil, page.err)
				return
			}
			pending = nil
			if next := page.getNextRequest(); next != nil {
				pending = prefetchPage(ctx, scan, next)
			}
			for _, record := range page.response.Records {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

type scanPage struct {
	request  *bulkmoverpb.ScanRequest
	response *bulkmoverpb.ScanResponse
	err      error
}

func prefetchPage(ctx context.Context, scan scanFunction, request *bulkmoverpb.ScanRequest) <-chan scanPage {
	pending := make(chan scanPage, 1)
	go func() {
		response, err := scan(ctx, request)
		pending <- scanPage{request: request, response: response, err: err}
	}()
	return pending
}

// getNextRequest returns nil after the last page.
func (p scanPage) getNextRequest() *bulkmoverpb.ScanRequest {
	recordCount := uint32(len(p.response.Records))
	if len(p.response.NextKey) == 0 || p.request.Limit > 0 && recordCount >= p.request.Limit {
		return nil
	}
	next := proto.CloneOf(p.request)
	next.StartKey = p.response.NextKey
	if next.Limit > 0 {
		next.Limit -= recordCount
	}
	return next
}
