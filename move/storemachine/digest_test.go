package storemachine

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestCompareSamples(t *testing.T) {
	newSample := func(index, digest, version uint64) *clusterpb.DigestSample {
		return &clusterpb.DigestSample{AppliedIndex: index, Summary: &clusterpb.Summary{DigestLow: digest, Version: version}}
	}
	own, second, third := newSample(9, 1, 5), newSample(9, 2, 5), newSample(9, 3, 5)
	otherVersion, otherIndex := newSample(9, 1, 6), newSample(8, 2, 5)
	type samples = []*clusterpb.DigestSample
	for name, test := range map[string]struct {
		others     samples
		voterCount int
		expected   Verdict
	}{
		"all agree":                    {samples{own, own}, 3, Confirmed},
		"one other differs":            {samples{own, second}, 3, Confirmed},
		"the only voter":               {nil, 1, Confirmed},
		"no answer":                    {samples{nil, nil}, 3, Undecided},
		"samples at another index":     {samples{otherIndex, otherIndex}, 3, Undecided},
		"two of five agree":            {samples{own}, 5, Undecided},
		"both others differ":           {samples{second, second}, 3, Divergent},
		"only the version differs":     {samples{otherVersion, otherVersion}, 3, Divergent},
		"one differs and one is down":  {samples{second, nil}, 3, Disputed},
		"one differs and one is stale": {samples{second, otherIndex}, 3, Disputed},
		"three digests":                {samples{second, third}, 3, Disputed},
		"two of five differ":           {samples{second, second}, 5, Disputed},
		"a learner makes a tie":        {samples{own, second, second}, 3, Disputed},
	} {
		if verdict := CompareSamples(own, test.others, test.voterCount); verdict != test.expected {
			t.Errorf("%s: the verdict is %d; expected %d", name, verdict, test.expected)
		}
	}
}
