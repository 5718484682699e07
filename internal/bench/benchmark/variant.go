package benchmark

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Variant is one way to run the nodes of a local cluster. A benchmark alternates between its variants. Those with the
// same Binary share one data set; another binary gets its own, because it may not open the files of a newer one.
type Variant struct {
	Name string `json:"name"`
	// Binary is empty for ClusterConfig.Binary. The profile's emulation is that of the binary.
	Binary string `json:"binary,omitempty"`
	// NodeArguments follow ClusterConfig.NodeArguments.
	NodeArguments []string `json:"node_arguments,omitempty"`
}

// A variant's name becomes part of a directory's name.
var variantNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,39}$`)

// ParseVariant parses "NAME=[BINARY] [NODE_FLAGS...]". Config.Validate checks the result.
func ParseVariant(text string) Variant {
	name, command, _ := strings.Cut(text, "=")
	variant := Variant{Name: name, NodeArguments: strings.Fields(command)}
	if arguments := variant.NodeArguments; len(arguments) > 0 && !strings.HasPrefix(arguments[0], "-") {
		variant.Binary, variant.NodeArguments = arguments[0], arguments[1:]
	}
	return variant
}

// listVariants returns Variants or, if there is none, one without a name.
func (c *Config) listVariants() []Variant {
	if len(c.Variants) == 0 {
		return []Variant{{}}
	}
	return c.Variants
}

func (c *Config) validateVariants() error {
	if len(c.Variants) > 0 && !c.isLocal() {
		return errors.New("a variant needs a local cluster, but endpoints are set")
	}
	for index, variant := range c.Variants {
		if !variantNamePattern.MatchString(variant.Name) ||
			slices.ContainsFunc(c.Variants[:index], func(other Variant) bool { return other.Name == variant.Name }) {
			return fmt.Errorf("variant name %q must be unique, and 1 to 40 letters, digits, dots, dashes or underscores",
				variant.Name)
		}
	}
	return nil
}

// runPlan describes one pass of traffic with its moves.
type runPlan struct {
	variant Variant
	// round counts from 0. The runs of a round get the same stalls.
	round          int
	hasSuspensions bool
	// isLastOnData is set if no later run uses the same data set.
	isLastOnData bool
}

// planRuns returns the runs in order. One with suspensions follows the run whose paired ratio it measures.
func (c *Config) planRuns() []runPlan {
	var plans []runPlan
	for round := range c.RunCount {
		for _, variant := range c.listVariants() {
			plans = append(plans, runPlan{variant: variant, round: round})
			if c.IsPaired {
				plans = append(plans, runPlan{variant: variant, round: round, hasSuspensions: true})
			}
		}
	}
	hasLaterRun := map[string]bool{}
	for index, plan := range slices.Backward(plans) {
		plans[index].isLastOnData, hasLaterRun[plan.variant.Binary] = !hasLaterRun[plan.variant.Binary], true
	}
	return plans
}
