package workload

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/porchester-graph/bulkmover/client"
)

func TestVerticesHaveHeavyTailedDegreesAndOwnPrefixes(t *testing.T) {
	dataset, err := NewDataset("test", ShapeGraph, 1, 40e6)
	if err != nil {
		t.Fatal(err)
	}
	edgeCountByDegree, previousKey := map[uint64]uint64{}, make([]byte, KeyBytes)
	for index := range dataset.KeyCount {
		vertex, key := dataset.findVertex(index), dataset.GetKey(index)
		edgeCountByDegree[vertex.end-vertex.start]++
		isNewPrefix := !bytes.Equal(key[:VertexPrefixBytes], previousKey[:VertexPrefixBytes])
		if parsed, isValid := dataset.parseKey(key); !isValid || parsed != index ||
			bytes.Compare(previousKey, key) >= 0 || isNewPrefix != (index == vertex.start) {
			t.Fatalf(
				"index %d of vertex %v has key %x after %x, which parses as %d",
				index,
				vertex,
				key,
				previousKey,
				parsed,
			)
		}
		previousKey = key
	}
	smallestPercent := 100 * edgeCountByDegree[minDegree] / dataset.KeyCount
	if len(edgeCountByDegree) != 11 || smallestPercent < 40 || smallestPercent > 65 {
		t.Errorf(
			"the edge counts by degree are %v; expected 11 degrees, with half of the edges at the lowest",
			edgeCountByDegree,
		)
	}
}

func TestModelJudgesReadsAfterDeletions(t *testing.T) {
	dataset, _ := NewDataset("test", ShapeGraph, 1, 1e5)
	// The first three writes of this key are a put, a deletion and a put.
	hasPattern := func(index uint64) bool {
		_, isLive := dataset.getLoadedState(index)
		return isLive && !dataset.isDeletion(writeID{index, 2}) && dataset.isDeletion(writeID{index, 3}) &&
			!dataset.isDeletion(writeID{index, 4})
	}
	var index uint64
	for !hasPattern(index) {
		index++
	}
	errUnknown := errors.New("timeout")
	for name, test := range map[string]struct {
		writeResults   []error
		readGeneration uint32 // 0 for an absent key
		expectedText   string
	}{
		"deleted":                {[]error{nil, nil}, 0, ""},
		"perhaps deleted":        {[]error{nil, errUnknown}, 0, ""},
		"perhaps not deleted":    {[]error{nil, errUnknown}, 2, ""},
		"perhaps deleted late":   {[]error{nil, errUnknown, nil}, 0, ""},
		"never deleted":          {[]error{nil}, 0, "missing"},
		"refused deletion":       {[]error{nil, client.ErrRetryable}, 0, "missing"},
		"written after deletion": {[]error{nil, nil, nil}, 0, "missing"},
		"lost deletion":          {[]error{nil, nil}, 2, "stale"},
		"value of a deletion":    {[]error{nil, nil}, 3, "never sent"},
	} {
		t.Run(name, func(t *testing.T) {
			script := keyScript{NewModel(dataset), index}
			for _, result := range test.writeResults {
				script.write(result)
			}
			if test.readGeneration == 0 {
				script.checkRead(index, script.beginRead(index), nil, false, new([]byte))
			} else {
				script.read(writeID{index, test.readGeneration})
			}
			expectViolation(t, script.TakeViolations(), test.expectedText)
		})
	}
}

func TestConcurrentGraphTrafficMatchesTheModelAndCanBeResumed(t *testing.T) {
	model, store := loadModel(t, ShapeGraph, 2e4)
	var clients sync.WaitGroup
	for seed := range uint64(4) {
		clients.Go(func() {
			random, scratch := rand.New(rand.NewPCG(seed, 0)), new([]byte)
			for range 300 {
				drawIndex := func() uint64 { return random.Uint64N(model.KeyCount) }
				if err := errors.Join(
					model.writeKey(
						t.Context(),
						store,
						drawIndex(),
						scratch,
					),
					model.writeEdgeBatch(t.Context(), store, drawIndex(), scratch),
					model.readKey(
						t.Context(),
						store,
						drawIndex(),
						scratch,
					),
					model.scanVertex(t.Context(), store, drawIndex(), scratch),
				); err != nil {
					t.Error(err)
				}
			}
		})
	}
	clients.Wait()
	summary, violations := verifyModel(t, model, store)
	expectViolation(t, violations, "")
	if deletedPercent := 100 - 100*summary.KeyCount/model.KeyCount; deletedPercent < 15 || deletedPercent > 35 {
		t.Errorf("%d%% of the keys are deleted; expected about 25%%", deletedPercent)
	}
	resumed := NewModel(model.Dataset)
	if isResumed, err := resumed.Resume(t.Context(), store); !isResumed || err != nil {
		t.Errorf("Resume returned %v and %v", isResumed, err)
	}
}

func TestVertexScanFindsAMissingEdge(t *testing.T) {
	model, store := loadModel(t, ShapeGraph, 2e4)
	index := findLoadedKey(model, 0, true)
	delete(store.records, string(model.GetKey(index)))
	if err := model.scanVertex(t.Context(), store, index, nil); err != nil {
		t.Fatal(err)
	}
	expectViolation(t, model.TakeViolations(), "missing")
}
