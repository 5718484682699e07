package benchmark

import (
	"fmt"
	"strings"
	"testing"
)

func TestVariantsAlternateAndEachDataSetHasOneLastRun(t *testing.T) {
	config := Config{RunCount: 2, Variants: []Variant{
		ParseVariant("old=./old --cache-size 1GiB"), ParseVariant("new"), ParseVariant("small=--cache-size 1MiB"),
	}}
	var names []string
	for _, plan := range config.planRuns() {
		names = append(names, fmt.Sprintf("%s:%t", plan.variant.Name, plan.isLastOnData))
	}
	const expected = "old:false new:false small:false old:true new:false small:true"
	if actual := strings.Join(names, " "); actual != expected {
		t.Errorf("the runs are %q; expected %q", actual, expected)
	}
}
