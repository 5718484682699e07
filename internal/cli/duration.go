package cli

import (
	"fmt"
	"time"

	"github.com/prometheus/common/model"
)

// longDurationValue is a flag that holds a duration in Go's syntax, such as 1.5h, or with days and weeks, such as 7d.
type longDurationValue time.Duration

func (v *longDurationValue) Set(text string) error {
	if duration, err := time.ParseDuration(text); err == nil {
		*v = longDurationValue(duration)
		return nil
	}
	duration, err := model.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("expected a duration such as 90m, 24h or 7d: %w", err)
	}
	*v = longDurationValue(duration)
	return nil
}

func (v *longDurationValue) String() string { return time.Duration(*v).String() }

// Type is "duration", so that the help omits a default of zero.
func (v *longDurationValue) Type() string { return "duration" }
