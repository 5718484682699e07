package keysample

import (
	"bytes"
	"math"
	"slices"

	"github.com/porchester-graph/bulkmover/api/messagepb"
)

const (
	// minRequestCount is the smallest sample from which a key is chosen.
	minRequestCount = 20
	// minPartShare is the fraction of the requests that each part of a useful split gets.
	minPartShare = 0.1
)

// MergeSamples returns the sum of samples within bounds, which may be nil.
func MergeSamples(bounds *messagepb.RangeBounds, samples ...*messagepb.KeySample) *messagepb.KeySample {
	merged := &messagepb.KeySample{}
	for _, sample := range samples {
		merged.SampledRequestCount += sample.GetSampledRequestCount()
		merged.Keys = append(merged.Keys, sample.GetKeys()...)
	}
	// A scan from the first key has an empty one, and a refused request can have any.
	merged.Keys = slices.DeleteFunc(merged.Keys, func(key *messagepb.KeySample_Key) bool { return !bounds.ContainsKey(key.Key) })
	merged.Keys = SumByPrefix(merged.Keys, &messagepb.AtomicPrefix{})
	return merged
}

// SumByPrefix returns the requests of each prefix of keys, in key order.
func SumByPrefix(keys []*messagepb.KeySample_Key, prefix *messagepb.AtomicPrefix) (sums []*messagepb.KeySample_Key) {
	keys = slices.SortedFunc(slices.Values(keys), func(a, b *messagepb.KeySample_Key) int { return bytes.Compare(a.Key, b.Key) })
	for _, key := range keys {
		if len(sums) == 0 || !prefix.HasSamePrefix(sums[len(sums)-1].Key, key.Key) {
			sums = append(sums, &messagepb.KeySample_Key{Key: prefix.GetPrefix(key.Key)})
		}
		sums[len(sums)-1].RequestsPerSecond += key.RequestsPerSecond
	}
	return sums
}

// SumRates returns the requests per second of all keys.
func SumRates(keys []*messagepb.KeySample_Key) (total float64) {
	for _, key := range keys {
		total += key.RequestsPerSecond
	}
	return total
}

// PlanSplit returns the boundary that divides the requests of sample most evenly, or a final refusal that explains why
// none helps. The sample's partition must have an atomic prefix.
func PlanSplit(partition string, sample *messagepb.KeySample) (*messagepb.SplitPlan, error) {
	prefixes := SumByPrefix(sample.Keys, sample.AtomicPrefix)
	if sample.SampledRequestCount < minRequestCount || len(prefixes) == 0 {
		return nil, messagepb.NewInvalid("partition %q had %d requests in %v, and a split by load needs %d; split it by size or at a key",
			partition, sample.SampledRequestCount, Duration, minRequestCount)
	}
	total, lowerRate := SumRates(prefixes), 0.0
	best, hottest := &messagepb.SplitPlan{UpperShare: 1}, prefixes[0]
	for _, prefix := range prefixes {
		if upperShare := 1 - lowerRate/total; math.Abs(upperShare-0.5) < math.Abs(best.UpperShare-0.5) {
			best = &messagepb.SplitPlan{Key: prefix.Key, UpperShare: upperShare}
		}
		if lowerRate += prefix.RequestsPerSecond; prefix.RequestsPerSecond > hottest.RequestsPerSecond {
			hottest = prefix
		}
	}
	if min(best.UpperShare, 1-best.UpperShare) >= minPartShare {
		return best, nil
	}
	// The prefix that spans the median then has all requests but those of two such parts.
	percentage := 100 * hottest.RequestsPerSecond / total
	for _, key := range sample.Keys {
		if key.RequestsPerSecond > (1-2*minPartShare)*total {
			return nil, messagepb.NewInvalid("a split cannot relieve partition %q: key %.64q gets %.0f%% of the range's requests; "+
				"cache that key, or spread it over several", partition, key.Key, 100*key.RequestsPerSecond/total)
		}
	}
	return nil, messagepb.NewInvalid("a split cannot relieve partition %q: the keys with prefix %.64q get %.0f%% of the range's requests, "+
		"and the atomic prefix %s keeps them together; set a longer one if no batch needs it",
		partition, hottest.Key, percentage, sample.AtomicPrefix.Format())
}
