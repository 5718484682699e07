package pacing

import "time"

// A suspension is renewed every heartbeatInterval, and lasts at most maxSuspension.
const maxSuspension = 200 * time.Millisecond

// SuspendDuring holds this node's paced bulk work while work runs, so that the requests keep their share of the cores. It
// is for short work that cannot be paced, such as a garbage collection. Minimum rates and cutovers are not held.
func (b *Budget) SuspendDuring(work func()) {
	done := make(chan struct{})
	defer close(done)
	b.renewSuspension()
	go func() {
		ticker := time.NewTicker(heartbeatInterval)
		defer ticker.Stop()
		for endsAt := time.Now().Add(maxSuspension); time.Now().Before(endsAt); {
			select {
			case <-done:
				return
			case <-ticker.C:
				b.renewSuspension()
			}
		}
	}()
	work()
}

func (b *Budget) renewSuspension() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.disturbedUntil = time.Now().Add(2 * heartbeatInterval)
	b.pauseUntil(b.disturbedUntil)
}

// pauseUntil holds all paced bulk work.
func (b *Budget) pauseUntil(resumeAt time.Time) {
	b.computation.pauseUntil(resumeAt)
	for _, d := range b.listDevices() {
		d.bucket.pauseUntil(resumeAt)
	}
}
