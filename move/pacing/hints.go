package pacing

import "math"

const (
	// guardHintName is the key of the guard's limit among those of the devices.
	guardHintName = "latency"
	// maxHintBytesPerSecond is above any device's capacity.
	maxHintBytesPerSecond = 1e11
)

// Hints maps a device to the bytes per second at which bulk work starts. A host may store them, and pass them to its
// next Budget. A wrong value is corrected within about 2 s of bulk work, and one that cannot be a rate is ignored.
type Hints map[string]float64

func (h Hints) getRate(name string) (bytesPerSecond float64, isValid bool) {
	return h[name], h[name] >= minBytesPerSecond && h[name] <= maxHintBytesPerSecond
}

// GetHints returns the limits that differ from those of a node without hints.
func (b *Budget) GetHints() Hints {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	hints := Hints{}
	for _, d := range b.listDevices() {
		limit := d.capacity.limit
		if d.capacity.measured > 0 {
			limit = d.capacity.usedShare * d.capacity.measured
		}
		if limit != initialBytesPerSecond {
			hints[d.name] = math.Round(limit)
		}
	}
	if limit := b.guard.getStartLimit(); limit != startBytesPerSecond {
		hints[guardHintName] = math.Round(limit)
	}
	return hints
}
