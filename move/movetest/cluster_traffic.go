package movetest

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const (
	loaderCount = 8
	// A write of the load ends at the first of these limits.
	maxLoadWriteBytes, maxLoadWriteKeys = 512 << 10, 128

	writerCount        = 8
	writeInterval      = 10 * time.Millisecond
	insertedValueBytes = 32
	// One write in readBackPeriod is read back at once.
	readBackPeriod = 10
)

// valueRecipe determines a key's value, so that the model of a large partition holds no value.
type valueRecipe struct {
	seed      uint64
	sizeBytes int
}

func (r valueRecipe) generateValue() []byte {
	return generateBytes(rand.New(rand.NewPCG(r.seed, 3)), r.sizeBytes)
}

// partitionModel is the expected content of a partition.
type partitionModel struct {
	*clusterCheck
	name string

	// mutex guards the fields below.
	mutex   sync.Mutex
	random  *rand.Rand
	recipes map[string]valueRecipe
	// loadedKeys is in random order. The traffic changes each at most once, so no later write hides a lost one.
	loadedKeys []string
	writeCount int
}

// addPut records a new value of key, and returns the mutation that writes it.
func (m *partitionModel) addPut(key string, sizeBytes int) *messagepb.Mutation {
	m.recipes[key] = valueRecipe{m.random.Uint64(), sizeBytes}
	return &messagepb.Mutation{Key: []byte(key), Value: m.recipes[key].generateValue()}
}

func (c *clusterCheck) loadPartition(name string, group, byteCount uint64) *partitionModel {
	requireSuccess(c.cluster.CreatePartition(c.ctx, name, group), "CreatePartition")
	m := &partitionModel{
		clusterCheck: c, name: name, random: rand.New(rand.NewPCG(group, byteCount)), recipes: map[string]valueRecipe{},
	}
	loaders, ctx := errgroup.WithContext(c.ctx)
	loaders.SetLimit(loaderCount)
	for loadedBytes := uint64(0); loadedBytes < byteCount && ctx.Err() == nil; {
		var mutations []*messagepb.Mutation
		for len(mutations) < maxLoadWriteKeys && len(mutations)*c.config.ValueBytes < maxLoadWriteBytes {
			key := fmt.Sprintf("%012d", len(m.loadedKeys))
			m.loadedKeys, mutations = append(m.loadedKeys, key), append(mutations, m.addPut(key, c.config.ValueBytes))
			loadedBytes += uint64(len(key) + c.config.ValueBytes)
		}
		loaders.Go(func() error { return c.cluster.Write(ctx, name, mutations) })
	}
	requireSuccess(loaders.Wait(), "load partition "+name)
	m.random.Shuffle(len(m.loadedKeys), func(i, j int) {
		m.loadedKeys[i], m.loadedKeys[j] = m.loadedKeys[j], m.loadedKeys[i]
	})
	return m
}

// generateNextWrite inserts a key. While there is an unchanged loaded key, it also overwrites or deletes one.
func (m *partitionModel) generateNextWrite() []*messagepb.Mutation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	number := m.writeCount
	m.writeCount++
	loadedKey := m.loadedKeys[number%len(m.loadedKeys)]
	inserted := m.addPut(fmt.Sprintf("%s/%d", loadedKey, number), insertedValueBytes)
	switch {
	case number >= len(m.loadedKeys):
		return []*messagepb.Mutation{inserted}
	case number%20 == 0:
		delete(m.recipes, loadedKey)
		return []*messagepb.Mutation{inserted, {Key: []byte(loadedKey), Delete: true}}
	default:
		return []*messagepb.Mutation{inserted, m.addPut(loadedKey, m.config.ValueBytes)}
	}
}

// sendWrite returns once the next write is acknowledged and, if readsBack, visible.
func (m *partitionModel) sendWrite(readsBack bool) error {
	mutations := m.generateNextWrite()
	if err := m.cluster.Write(m.ctx, m.name, mutations); err != nil || !readsBack {
		return err
	}
	value, _, err := m.cluster.Get(m.ctx, m.name, mutations[0].Key)
	if err == nil && !bytes.Equal(value, mutations[0].Value) {
		return fmt.Errorf("a read of key %q returned %x after the write of %x",
			mutations[0].Key, value, mutations[0].Value)
	}
	return err
}

// runWithTraffic calls run during writes and reads. It passes a failure of those to cancel.
func (m *partitionModel) runWithTraffic(cancel context.CancelCauseFunc, run func()) {
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	startedAt, initialCount := time.Now(), m.writeCount
	for range writerCount {
		writers.Go(func() {
			ticker := time.NewTicker(writeInterval)
			defer ticker.Stop()
			for count := 0; !isStopped.Load() && m.ctx.Err() == nil; count++ {
				if err := m.sendWrite(count%readBackPeriod == 0); err != nil {
					cancel(err)
				}
				<-ticker.C
			}
		})
	}
	err := captureFailure(run)
	if isStopped.Store(true); err != nil {
		cancel(err)
	}
	writers.Wait()
	if cause := context.Cause(m.ctx); cause != nil {
		panic(failure{cause})
	}
	m.t.Logf("%d writes were acknowledged in %.1f s", m.writeCount-initialCount, time.Since(startedAt).Seconds())
}

func (m *partitionModel) requireExpectedRecords() {
	unseen := maps.Clone(m.recipes)
	var wrongKeys []string
	err := m.cluster.Scan(m.ctx, m.name, func(key, value []byte) {
		if recipe, isExpected := unseen[string(key)]; !isExpected || !bytes.Equal(value, recipe.generateValue()) {
			wrongKeys = append(wrongKeys, string(key))
		}
		delete(unseen, string(key))
	})
	requireSuccess(err, "Scan")
	if missingKeys := slices.Sorted(maps.Keys(unseen)); len(wrongKeys)+len(missingKeys) > 0 {
		failf("partition %s has %d unexpected records, starting with %q, and lacks %d, starting with %q",
			m.name, len(wrongKeys), wrongKeys[:min(len(wrongKeys), 3)],
			len(missingKeys), missingKeys[:min(len(missingKeys), 3)])
	}
}
