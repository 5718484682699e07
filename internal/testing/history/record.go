package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// Store is the part of *client.Client that Record calls.
type Store interface {
	Get(ctx context.Context, partition string, key []byte) (value []byte, found bool, err error)
	Put(ctx context.Context, partition string, key, value []byte) error
	Delete(ctx context.Context, partition string, key []byte) error
	CompareAndSwap(ctx context.Context, partition string, key, expected, value []byte) (bool, error)
	PutIfAbsent(ctx context.Context, partition string, key, value []byte) (bool, error)
}

// keyLifetime is how long one set of keys is used. Checking a key takes memory quadratic in its
// operations, so a long recording moves on to new keys. Recorders agree on the set by wall clock.
const keyLifetime = 30 * time.Second

// Config describes a recording. A zero count or duration selects the default.
type Config struct {
	Partition string
	// KeyPrefix must not have been used in Partition, except by recorders whose histories are merged.
	KeyPrefix string
	// Seed must differ between recorders that share keys, because it makes their values unique.
	Seed        uint64
	KeyCount    int           // default 3
	WorkerCount int           // default 6
	Interval    time.Duration // the mean pause between a worker's operations; default 40 ms
	Timeout     time.Duration // of one operation; default 5 s
}

type recorder struct {
	Config
	store Store
	start time.Time

	mutex      sync.Mutex
	operations []Operation
	lastValues map[string]string // for every key used: the latest value seen, for the next swap to expect
}

// Record sends random operations until ctx ends, waits for those in flight, and then reads every key
// once more, so that a lost final write is visible. Use a client without retries to record refusals.
func Record(ctx context.Context, store Store, config Config) *History {
	config.KeyCount = cmp.Or(config.KeyCount, 3)
	config.WorkerCount = cmp.Or(config.WorkerCount, 6)
	config.Interval = cmp.Or(config.Interval, 40*time.Millisecond)
	config.Timeout = cmp.Or(config.Timeout, 5*time.Second)
	r := &recorder{Config: config, store: store, start: time.Now(), lastValues: map[string]string{}}
	var workers sync.WaitGroup
	for worker := range config.WorkerCount {
		workers.Go(func() { r.runWorker(ctx, worker) })
	}
	workers.Wait()
	r.readFinalValues(context.WithoutCancel(ctx))
	return &History{Version: FormatVersion, Operations: r.operations}
}

// getTime returns Unix nanoseconds that advance with the monotonic clock.
func (r *recorder) getTime() int64 {
	return r.start.UnixNano() + int64(time.Since(r.start))
}

func (r *recorder) runWorker(ctx context.Context, worker int) {
	random := rand.New(rand.NewPCG(r.Seed, uint64(worker)))
	kinds := []Kind{
		KindGet, KindGet, KindGet, KindGet, KindPut, KindPut, KindCompareAndSwap, KindCompareAndSwap, KindDelete,
	}
	for sequence := 0; ; sequence++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(random.Int64N(2 * int64(r.Interval)))):
		}
		operation := Operation{
			Key:  fmt.Sprintf("%s%d/%d", r.KeyPrefix, r.getTime()/int64(keyLifetime), random.IntN(r.KeyCount)),
			Kind: kinds[random.IntN(len(kinds))],
		}
		if operation.Kind == KindPut || operation.Kind == KindCompareAndSwap {
			operation.Value = fmt.Sprintf("%x-%d-%d", r.Seed, worker, sequence)
		}
		if operation.Kind == KindCompareAndSwap {
			r.mutex.Lock()
			operation.Expected = r.lastValues[operation.Key]
			r.mutex.Unlock()
		}
		r.recordOperation(context.WithoutCancel(ctx), operation)
	}
}

func (r *recorder) readFinalValues(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for key := range r.lastValues {
		for r.recordOperation(ctx, Operation{Key: key, Kind: KindGet}) != OutcomeOK && ctx.Err() == nil {
			time.Sleep(r.Interval)
		}
	}
}

func (r *recorder) recordOperation(ctx context.Context, operation Operation) Outcome {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	operation.Partition, operation.CallTime = r.Partition, r.getTime()
	err := r.sendOperation(ctx, &operation)
	operation.ReturnTime, operation.Outcome = r.getTime(), ClassifyError(err)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, operation)
	lastValue := r.lastValues[operation.Key]
	if err == nil && (operation.Kind != KindCompareAndSwap || operation.Swapped) {
		lastValue = operation.Value
	}
	r.lastValues[operation.Key] = lastValue
	return operation.Outcome
}

func (r *recorder) sendOperation(ctx context.Context, operation *Operation) (err error) {
	key, value := []byte(operation.Key), []byte(operation.Value)
	switch {
	case operation.Kind == KindGet:
		var found bool
		if value, found, err = r.store.Get(ctx, r.Partition, key); found {
			// No write is empty, so an empty value must not pass for an absent key.
			operation.Value = cmp.Or(string(value), "(empty)")
		}
	case operation.Kind == KindPut:
		err = r.store.Put(ctx, r.Partition, key, value)
	case operation.Kind == KindDelete:
		err = r.store.Delete(ctx, r.Partition, key)
	case operation.Expected == "":
		operation.Swapped, err = r.store.PutIfAbsent(ctx, r.Partition, key, value)
	default:
		operation.Swapped, err = r.store.CompareAndSwap(ctx, r.Partition, key, []byte(operation.Expected), value)
	}
	return err
}
