package keysample

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

// sampleRequests returns the sample of requestCount requests to range "p", beside as many to another range.
func sampleRequests(t *testing.T, requestCount int, getKey func(index int) string) (sample *messagepb.KeySample) {
	synctest.Test(t, func(t *testing.T) {
		var sampler Sampler
		sampler.RecordKey("p", []byte("before the sample"))
		go func() {
			synctest.Wait()
			for index := range requestCount {
				sampler.RecordKey("p", []byte(getKey(index)))
				sampler.RecordKey("other", []byte("other"))
			}
		}()
		var err error
		if sample, err = sampler.SampleKeys(t.Context(), "p"); err != nil {
			t.Fatal(err)
		}
	})
	if rate := SumRates(sample.Keys); math.Abs(rate-float64(requestCount)) > 0.01 || len(sample.Keys) > maxKeyCount {
		t.Fatalf("%d keys have %.2f requests/s, expected %d", len(sample.Keys), rate, requestCount)
	}
	sample.AtomicPrefix = &messagepb.AtomicPrefix{Delimiter: []byte("/")}
	return sample
}

func TestSplitHalvesSkewedRequests(t *testing.T) {
	// The keys arrive in order, and half of them are below prefix 250.
	sample := sampleRequests(t, 100_000, func(index int) string { return fmt.Sprintf("%03d/%d", index*index/10_000_000, index) })
	plan, err := PlanSplit("p", sample)
	if err != nil || !sample.AtomicPrefix.IsBoundary(plan.Key) || string(plan.Key) < "180" || string(plan.Key) > "330" {
		t.Fatalf("the plan is {%v}, with error %v; expected a prefix near 250/", plan, err)
	}
}

func TestUselessSplitIsExplained(t *testing.T) {
	for expected, sample := range map[string]*messagepb.KeySample{
		"had 3 requests":       sampleRequests(t, 3, func(index int) string { return fmt.Sprint(index) }),
		`key "m/1" gets 95%`:   sampleRequests(t, 100, func(index int) string { return fmt.Sprintf("%c/1", 'm'+index/95) }),
		`prefix "m/" get 100%`: sampleRequests(t, 100, func(index int) string { return fmt.Sprintf("m/%d", index) }),
	} {
		if plan, err := PlanSplit("p", sample); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the plan is {%v}, with error %v; expected %q", plan, err, expected)
		}
	}
}
