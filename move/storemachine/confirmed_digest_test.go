package storemachine

import (
	"testing"

	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

func TestConfirmationDecidesADisputeOnlyUntilTheStoreChanges(t *testing.T) {
	var own, other Machine
	takeSample := func(m *Machine, index, version uint64) {
		m.RequestSample(&clusterpb.LogPosition{Index: 100}, index,
			&clusterpb.StoreState{AppliedIndex: index, Summary: &clusterpb.Summary{Version: version}})
	}
	for name, test := range map[string]struct {
		ownIndex, ownVersion, otherIndex uint64
		expectedOwn, expectedOther       Verdict
	}{
		"unchanged":                {5, 1, 5, Confirmed, Divergent},
		"written since":            {6, 1, 6, Disputed, Disputed},
		"changed at its index":     {5, 2, 5, Disputed, Disputed},
		"a peer at a higher index": {5, 1, 6, Disputed, Disputed},
	} {
		takeSample(&own, 5, 1)
		own.CompareSample([]*clusterpb.DigestSample{own.GetSample()}, 3)
		takeSample(&own, test.ownIndex, test.ownVersion)
		takeSample(&other, test.otherIndex, 9)
		ownVerdict := CompareSamples(own.GetSample(), []*clusterpb.DigestSample{other.GetSample(), nil}, 3)
		otherVerdict := CompareSamples(other.GetSample(), []*clusterpb.DigestSample{own.GetSample(), nil}, 3)
		if ownVerdict != test.expectedOwn || otherVerdict != test.expectedOther {
			t.Errorf("%s: the verdicts are %d and %d; expected %d and %d", name, ownVerdict, otherVerdict,
				test.expectedOwn, test.expectedOther)
		}
	}
}
