// Package keysample finds the hot keys of a range, and the key at which a split halves its requests.
//
// A node samples only while a call asks for it, so a request otherwise costs one atomic load.
package keysample

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/porchester-graph/bulkmover/api/messagepb"
	"github.com/porchester-graph/bulkmover/internal/base/notify"
)

const (
	// Duration is the time for which a node watches a range.
	Duration = time.Second
	// maxKeyCount bounds a reservoir. The standard error of its median is about 1% of the requests.
	maxKeyCount = 2048
	// MaxConcurrentSamples bounds a node's reservoirs, each of which has at most 2 MiB.
	MaxConcurrentSamples = 16
)

// reservoir is a uniform sample of the requests of the range with name.
type reservoir struct {
	name         string
	keys         [][]byte
	requestCount int
}

func (r *reservoir) addKey(key []byte) {
	key = key[:min(len(key), messagepb.MaxRangeBoundBytes)]
	if r.requestCount++; len(r.keys) < maxKeyCount {
		r.keys = append(r.keys, bytes.Clone(key))
	} else if index := rand.IntN(r.requestCount); index < maxKeyCount {
		r.keys[index] = bytes.Clone(key)
	}
}

// Sampler watches the requests that one node serves. Its zero value is ready, and it is safe for concurrent use.
type Sampler struct {
	// isActive is whether reservoirs has an element.
	isActive   atomic.Bool
	mutex      sync.Mutex
	reservoirs []*reservoir
}

// RecordRequest counts a request to the range with name. getKey returns its key at an index below keyCount.
func (s *Sampler) RecordRequest(name string, keyCount int, getKey func(index int) []byte) {
	if s.isActive.Load() && keyCount > 0 {
		s.RecordKey(name, getKey(rand.IntN(keyCount)))
	}
}

// RecordKey counts a request for one key of the range with name.
func (s *Sampler) RecordKey(name string, key []byte) {
	if !s.isActive.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, sample := range s.reservoirs {
		if sample.name == name {
			sample.addKey(key)
		}
	}
}

// SampleKeys returns the requests of the range with name during the next Duration.
func (s *Sampler) SampleKeys(ctx context.Context, name string) (*messagepb.KeySample, error) {
	sample, startedAt := &reservoir{name: name}, time.Now()
	if !s.addReservoir(sample) {
		return nil, messagepb.NewRefusal(messagepb.Refusal_REASON_OVERLOADED, nil,
			"the node is sampling the keys of %d ranges, which is the limit", MaxConcurrentSamples)
	}
	err := notify.Sleep(ctx, Duration)
	if s.removeReservoir(sample); err != nil {
		return nil, err
	}
	result := &messagepb.KeySample{SampledRequestCount: uint64(len(sample.keys))}
	rate := float64(sample.requestCount) / float64(max(len(sample.keys), 1)) / time.Since(startedAt).Seconds()
	for _, key := range sample.keys {
		result.Keys = append(result.Keys, &messagepb.KeySample_Key{Key: key, RequestsPerSecond: rate})
	}
	return MergeSamples(nil, result), nil
}

func (s *Sampler) addReservoir(sample *reservoir) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.reservoirs) >= MaxConcurrentSamples {
		return false
	}
	s.reservoirs = append(s.reservoirs, sample)
	s.isActive.Store(true)
	return true
}

func (s *Sampler) removeReservoir(sample *reservoir) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservoirs = slices.DeleteFunc(s.reservoirs, func(other *reservoir) bool { return other == sample })
	s.isActive.Store(len(s.reservoirs) > 0)
}
