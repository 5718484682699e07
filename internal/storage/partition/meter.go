package partition

import (
	"context"

	"github.com/porchester-graph/bulkmover/move/pacing"
)

// pacingStepBytes is the largest amount of work that is charged to a pacer in one call.
const pacingStepBytes = 256 << 10

// yieldStepBytes is the work after which a scan offers its core to the threads that serve requests.
const yieldStepBytes = 16 << 10

// maxWorkPerReadByte bounds the CPU time per charged byte. Data that compresses better is charged as if it did not.
const maxWorkPerReadByte = 4

// pacingMeter accumulates small amounts of work and charges them to a pacer in steps.
type pacingMeter struct {
	ctx   context.Context
	pacer pacing.Pacer
	// unchargedBytes is below pacingStepBytes between calls.
	unchargedBytes int
	// unyieldedBytes is the work since the last yield, and prepaidBytes the work for which addRead has been charged.
	unyieldedBytes, prepaidBytes int
	yielder                      pacing.Yielder
}

// addBytes takes bytes that were both read and processed.
func (m *pacingMeter) addBytes(byteCount int) error {
	m.yieldIfDue(byteCount)
	return m.chargeBytes(byteCount)
}

// addRead takes bytes that are about to be read from a file.
func (m *pacingMeter) addRead(byteCount int) error {
	m.prepaidBytes += maxWorkPerReadByte * byteCount
	return m.chargeBytes(byteCount)
}

// addWork takes bytes that were decompressed from those of addRead.
func (m *pacingMeter) addWork(byteCount int) error {
	m.yieldIfDue(byteCount)
	paidBytes := min(byteCount, m.prepaidBytes)
	m.prepaidBytes -= paidBytes
	return m.chargeBytes((byteCount - paidBytes) / maxWorkPerReadByte)
}

func (m *pacingMeter) yieldIfDue(byteCount int) {
	if m.unyieldedBytes += byteCount; m.unyieldedBytes >= yieldStepBytes {
		m.unyieldedBytes = 0
		m.yielder.YieldWithinShare()
	}
}

func (m *pacingMeter) chargeBytes(byteCount int) error {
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
