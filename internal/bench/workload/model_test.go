package workload

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/porchester-graph/bulkmover/client"
)

func findLoadedKey(model *Model, expectedGeneration uint32, expectedLive bool) uint64 {
	for index := uint64(0); ; index++ {
		if generation, isLive := model.getLoadedState(index); generation == expectedGeneration &&
			isLive == expectedLive {
			return index
		}
	}
}

func expectViolation(t *testing.T, violations error, expectedText string) {
	t.Helper()
	if (violations == nil) != (expectedText == "") ||
		violations != nil && !strings.Contains(violations.Error(), expectedText) {
		t.Errorf("violations are %v; expected %q", violations, expectedText)
	}
}

func TestResumeRefusesALargerDataset(t *testing.T) {
	loaded, store := loadModel(t, ShapeBlobs, 1e6)
	smaller, err := NewDataset(loaded.Partition, ShapeBlobs, loaded.seed, 5e5)
	if err != nil {
		t.Fatal(err)
	}
	_, err = NewModel(smaller).Resume(t.Context(), store)
	expectViolation(t, err, "another shape or size")
}

// keyScript drives the model of one key.
type keyScript struct {
	*Model
	index uint64
}

func (s keyScript) write(result error) writeID {
	id := s.beginWrite(s.index)
	s.finishWrite(id, result)
	return id
}

func (s keyScript) finishRead(confirmedBefore uint32, id writeID) {
	s.checkRead(s.index, confirmedBefore, s.appendValue(nil, s.index, id.generation), true, new([]byte))
}

func (s keyScript) read(id writeID) { s.finishRead(s.beginRead(s.index), id) }

func TestModelJudgesReads(t *testing.T) {
	loaded := writeID{}
	for _, test := range []struct {
		name, expectedText string
		run                func(s keyScript)
	}{
		{"lost write", "stale", func(s keyScript) { s.write(nil); s.read(loaded) }},
		{"stale read", "stale", func(s keyScript) { first := s.write(nil); s.write(nil); s.read(first) }},
		{"applied retryable refusal", "refused but is visible", func(s keyScript) {
			s.read(s.write(client.ErrRetryable))
		}},
		{"applied final refusal", "refused but is visible", func(s keyScript) { s.read(s.write(client.ErrInvalid)) }},
		{"refusal after a read", "read and then refused", func(s keyScript) {
			id := s.beginWrite(s.index)
			s.read(id)
			s.finishWrite(id, client.ErrRetryable)
		}},
		{"value from the future", "never sent", func(s keyScript) { s.read(writeID{generation: 7}) }},
		{"observed write is undone", "stale", func(s keyScript) {
			s.read(s.write(client.ErrOutcomeUnknown))
			s.read(loaded)
		}},
		{"unknown write applies twice", "stale", func(s keyScript) {
			id := s.write(client.ErrOutcomeUnknown)
			s.read(id)
			s.write(nil)
			s.read(id)
		}},
		{"unknown write never applies", "", func(s keyScript) { s.write(client.ErrOutcomeUnknown); s.read(loaded) }},
		{"unknown write applies late", "", func(s keyScript) {
			id := s.write(client.ErrOutcomeUnknown)
			s.read(s.write(nil))
			s.read(id)
		}},
		{"overlapping writes reorder", "", func(s keyScript) {
			first := s.beginWrite(s.index)
			s.write(nil)
			s.finishWrite(first, nil)
			s.read(first)
		}},
		{"read overlaps a write", "", func(s keyScript) {
			before := s.beginRead(s.index)
			s.write(nil)
			s.finishRead(before, loaded)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			dataset, _ := NewDataset("test", ShapeSmall, 1, 1e5)
			model := NewModel(dataset)
			test.run(keyScript{model, findLoadedKey(model, 0, true)})
			expectViolation(t, model.TakeViolations(), test.expectedText)
		})
	}
}

// Operations start, take effect and return in a random order that is linearizable by construction.
func TestModelAcceptsEveryLinearizableSchedule(t *testing.T) {
	dataset, _ := NewDataset("test", ShapeSmall, 1, 1e5)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		model := NewModel(dataset)
		script := keyScript{model, findLoadedKey(model, 0, true)}
		var current writeID
		var steps []func()
		for range 400 {
			if next := random.IntN(len(steps) + 3); next < len(steps) {
				step := steps[next]
				steps = slices.Delete(steps, next, next+1)
				step()
			} else if random.IntN(2) == 0 {
				before := script.beginRead(script.index)
				steps = append(steps, func() {
					seen := current
					steps = append(steps, func() { script.finishRead(before, seen) })
				})
			} else {
				id := script.beginWrite(script.index)
				switch random.IntN(4) {
				case 0:
					steps = append(steps, func() { script.finishWrite(id, client.ErrRetryable) })
				case 1:
					steps = append(steps, func() { script.finishWrite(id, client.ErrOutcomeUnknown) },
						func() { current = id })
				default:
					steps = append(steps,
						func() { current = id; steps = append(steps, func() { script.finishWrite(id, nil) }) })
				}
			}
		}
		if err := model.TakeViolations(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestVerifyDetectsDamage(t *testing.T) {
	setRecord := func(model *Model, store *memoryStore, index uint64, value []byte) {
		store.records[string(model.appendKey(nil, index))] = value
	}
	for expectedText, damage := range map[string]func(*Model, *memoryStore){
		"is missing": func(model *Model, store *memoryStore) {
			delete(store.records, string(model.appendKey(nil, model.KeyCount-1)))
		},
		"was deleted": func(model *Model, store *memoryStore) {
			index := findLoadedKey(model, 0, false)
			setRecord(model, store, index, model.appendValue(nil, index, 0))
		},
		"generation 0 is stale; expected generation 1": func(model *Model, store *memoryStore) {
			index := findLoadedKey(model, overwriteGeneration, true)
			setRecord(model, store, index, model.appendValue(nil, index, 0))
		},
		"expected generation 2": func(model *Model, store *memoryStore) {
			store.interceptPut = func(func()) error { return nil }
			_ = model.writeKey(t.Context(), store, 3, new([]byte))
		},
		"refused but is visible": func(model *Model, store *memoryStore) {
			store.interceptPut = func(apply func()) error { apply(); return client.ErrRetryable }
			_ = model.writeKey(t.Context(), store, 3, new([]byte))
		},
		"not one that was written": func(model *Model, store *memoryStore) {
			setRecord(model, store, 3, model.appendValue(nil, 4, 0))
		},
		"is unknown": func(model *Model, store *memoryStore) {
			store.records[string(model.appendKey(nil, 3))+"x"] = nil
		},
		"never written": func(_ *Model, store *memoryStore) { store.records["foreign"] = nil },
		"":              func(_ *Model, store *memoryStore) { store.records["allowed/key"] = nil },
	} {
		model, store := loadModel(t, ShapeSmall, 1e5)
		damage(model, store)
		_, violations := verifyModel(t, model, store)
		expectViolation(t, violations, expectedText)
	}
}

func TestResumeContinuesFromTheStoredGenerations(t *testing.T) {
	first, store := loadModel(t, ShapeBlobs, 1e6)
	var scratch []byte
	writtenIndexes := []uint64{findLoadedKey(first, 0, true), findLoadedKey(first, 0, false)}
	for _, index := range slices.Repeat(writtenIndexes, 2) {
		if err := first.writeKey(t.Context(), store, index, &scratch); err != nil {
			t.Fatal(err)
		}
	}
	second := NewModel(first.Dataset)
	if isLoaded, err := second.Resume(t.Context(), store); !isLoaded || err != nil {
		t.Fatalf("Resume returned %v and %v; expected true and no error", isLoaded, err)
	}
	expectedKeyCount, expectedBytes := first.GetLiveTotals()
	if keyCount, logicalBytes := second.GetLiveTotals(); keyCount != expectedKeyCount || logicalBytes != expectedBytes {
		t.Errorf("totals are %d keys and %d bytes; expected %d and %d",
			keyCount, logicalBytes, expectedKeyCount, expectedBytes)
	}
	keyScript{second, writtenIndexes[0]}.read(writeID{generation: firstTrafficGeneration})
	expectViolation(t, second.TakeViolations(), "stale")

	delete(store.records, string(first.appendKey(nil, writtenIndexes[0])))
	_, err := NewModel(first.Dataset).Resume(t.Context(), store)
	expectViolation(t, err, "the key is missing")
	if isLoaded, err := NewModel(first.Dataset).Resume(t.Context(), &memoryStore{}); isLoaded || err != nil {
		t.Errorf("Resume of an empty store returned %v and %v; expected false and no error", isLoaded, err)
	}
}

func TestCheckpointIsRestoredOnlyForAnUnchangedPartition(t *testing.T) {
	first, store := loadModel(t, ShapeBlobs, 1e6)
	var scratch []byte
	index := findLoadedKey(first, 0, false)
	writeKey := func(model *Model) {
		if err := model.writeKey(t.Context(), store, index, &scratch); err != nil {
			t.Fatal(err)
		}
	}
	writeKey(first)
	writeKey(first)
	encoded, err := first.EncodeCheckpoint(t.Context(), store)
	if err != nil {
		t.Fatal(err)
	}
	restoreModel := func(dataset *Dataset, expected bool) *Model {
		t.Helper()
		model := NewModel(dataset)
		if isRestored, err := model.RestoreCheckpoint(t.Context(), store, encoded); isRestored != expected ||
			err != nil {
			t.Fatalf("RestoreCheckpoint returned %v and %v; expected %v and no error", isRestored, err, expected)
		}
		return model
	}
	larger := *first.Dataset
	larger.KeyCount++
	restoreModel(&larger, false)

	second := restoreModel(first.Dataset, true)
	summary, violations := verifyModel(t, second, store)
	expectViolation(t, violations, "")
	if keyCount, logicalBytes := second.GetLiveTotals(); keyCount != summary.KeyCount ||
		logicalBytes != summary.LogicalBytes {
		t.Errorf("totals are %d keys and %d bytes; expected %+v", keyCount, logicalBytes, summary)
	}
	keyScript{second, index}.read(writeID{generation: firstTrafficGeneration})
	expectViolation(t, second.TakeViolations(), "stale")

	writeKey(second)
	restoreModel(first.Dataset, false)
}
