package simulation

import (
	"slices"

	"github.com/porchester-graph/bulkmover/move/storemachine"
)

// modelledResultBytes is the size of one write result in a change batch's file.
const modelledResultBytes = 22

// FindResult implements storemachine.ResultStorage.
func (s *store) FindResult(id storemachine.WriteID) (storemachine.Outcome, bool, error) {
	for _, result := range slices.Backward(s.results) {
		if result.ID == id && !s.forgetsResults {
			return result.Outcome, true, nil
		}
	}
	return storemachine.Outcome{}, false, nil
}

// AddResult implements storemachine.ResultStorage.
func (s *store) AddResult(result storemachine.StoredResult) error {
	s.results = append(s.results, result)
	return nil
}

// EvictResults implements storemachine.ResultStorage.
func (s *store) EvictResults(floor uint64) error {
	s.results = s.listResultsAfter(floor)
	return nil
}

func (s *store) listResultsAfter(position uint64) []storemachine.StoredResult {
	first := slices.IndexFunc(
		s.results,
		func(result storemachine.StoredResult) bool { return result.Position > position },
	)
	if first < 0 {
		return nil
	}
	return slices.Clone(s.results[first:])
}
