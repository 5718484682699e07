package partition

import (
	"context"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

// pacingStepBytes is the largest amount of work that is charged to a pacer in one call.
const pacingStepBytes = 256 << 10

// yieldStepBytes is the work after which a scan offers its core to the threads that serve requests.
const yieldStepBytes = 16 << 10

// pacingMeter accumulates small amounts of work and charges them to a pacer in steps.
type pacingMeter struct {
	ctx   context.Context
	pacer pacing.Pacer
	// unchargedBytes is below pacingStepBytes between calls.
	unchargedBytes int
}

func (m *pacingMeter) addBytes(byteCount int) error {
	if m.unchargedBytes/yieldStepBytes != (m.unchargedBytes+byteCount)/yieldStepBytes {
		pacing.YieldProcessor()
	}
	for m.unchargedBytes += byteCount; m.unchargedBytes >= pacingStepBytes; m.unchargedBytes -= pacingStepBytes {
		if err := m.pacer.Wait(m.ctx, pacingStepBytes); err != nil {
			return err
		}
	}
	return nil
}

func (m *pacingMeter) chargeRemainder() error {
	byteCount := m.unchargedBytes
	if byteCount == 0 {
		return m.ctx.Err()
	}
	m.unchargedBytes = 0
	return m.pacer.Wait(m.ctx, byteCount)
}
