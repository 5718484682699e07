package balancer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

const (
	// DefaultWindow and DefaultMaxMoveCount apply until an operator sets others. The latter is half of the moves that a
	// cluster runs at once.
	DefaultWindow       = 5 * time.Minute
	DefaultMaxMoveCount = 64

	minWindow, maxWindow = time.Second, 24 * time.Hour
	maxMaxMoveCount      = 1000
	// maxPinCount keeps the settings' record under 256 KiB.
	maxPinCount   = 1000
	minutesPerDay = 24 * 60
)

// NewDefaultSettings returns the settings of a cluster whose operator has made none.
func NewDefaultSettings() *bulkmoverpb.BalancerSettings {
	return &bulkmoverpb.BalancerSettings{WindowMs: uint64(DefaultWindow.Milliseconds()), MaxMoveCount: DefaultMaxMoveCount}
}

// UpdateSettings returns a copy of settings with the changes of request, or a final refusal.
func UpdateSettings(settings *bulkmoverpb.BalancerSettings, request *bulkmoverpb.UpdateBalancerRequest) (*bulkmoverpb.BalancerSettings, error) {
	updated := proto.CloneOf(settings)
	setIfPresent(&updated.IsEnabled, request.IsEnabled)
	setIfPresent(&updated.WindowMs, request.WindowMs)
	setIfPresent(&updated.MaxMoveCount, request.MaxMoveCount)
	setIfPresent(&updated.MaxRate, request.MaxRate)
	setIfPresent(&updated.MaxBytesPerDay, request.MaxBytesPerDay)
	updated.Hours = cmp.Or(proto.CloneOf(request.Hours), updated.Hours)
	pinned := slices.Compact(slices.Sorted(slices.Values(slices.Concat(updated.PinnedPartitions, request.Pin))))
	unpinned := slices.Sorted(slices.Values(request.Unpin))
	updated.PinnedPartitions = slices.DeleteFunc(pinned, func(name string) bool { return containsSorted(unpinned, name) })

	start, end := updated.Hours.GetStartMinute(), updated.Hours.GetEndMinute()
	switch {
	case updated.WindowMs < uint64(minWindow.Milliseconds()) || updated.WindowMs > uint64(maxWindow.Milliseconds()):
		return nil, bulkmoverpb.NewInvalid("the window is %d ms; it must be from %v to %v", updated.WindowMs, minWindow, maxWindow)
	case updated.MaxMoveCount < 1 || updated.MaxMoveCount > maxMaxMoveCount:
		return nil, bulkmoverpb.NewInvalid("the limit on open moves is %d; it must be 1 to %d", updated.MaxMoveCount, maxMaxMoveCount)
	case max(start, end) >= minutesPerDay:
		return nil, bulkmoverpb.NewInvalid("the hours are from minute %d to minute %d; each must be below %d", start, end, minutesPerDay)
	case len(updated.PinnedPartitions) > maxPinCount:
		return nil, bulkmoverpb.NewInvalid("%d partitions would be pinned; the limit is %d", len(updated.PinnedPartitions), maxPinCount)
	case start == end:
		updated.Hours = nil
	}
	return updated, nil
}

func setIfPresent[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func containsSorted(names []string, name string) bool {
	_, isFound := slices.BinarySearch(names, name)
	return isFound
}

func getWindow(settings *bulkmoverpb.BalancerSettings) time.Duration {
	return time.Duration(settings.WindowMs) * time.Millisecond
}

func isWithinHours(hours *bulkmoverpb.DailyPeriod, now time.Time) bool {
	minute := uint32(now.UTC().Hour()*60 + now.UTC().Minute())
	start, end := hours.GetStartMinute(), hours.GetEndMinute()
	if start < end {
		return start <= minute && minute < end
	}
	return minute >= start || minute < end
}

// FormatHours returns hours as "22:00-06:00".
func FormatHours(hours *bulkmoverpb.DailyPeriod) string {
	start, end := hours.GetStartMinute(), hours.GetEndMinute()
	if start == end {
		end = minutesPerDay
		start = 0
	}
	return fmt.Sprintf("%02d:%02d-%02d:%02d", start/60, start%60, end/60, end%60)
}
