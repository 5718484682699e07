package mover

import (
	"fmt"
	"time"

	"github.com/porchester-graph/bulkmover/internal/base/textformat"
	"github.com/porchester-graph/bulkmover/move/transfer"
)

// A move that its partition's writes outrun keeps its copy and says so. It cuts over once there are fewer writes, and
// ends only if the source's change index overflows. See journal/bug-outrun-move-never-ends.md.
const (
	// The rates are compared after minBacklogPeriod, because a burst follows each election. They describe about the
	// latest maxBacklogPeriod.
	minBacklogPeriod, maxBacklogPeriod = 10 * time.Second, 2 * time.Minute
	// After this long without a backlog, the next one starts a new period.
	backlogLifetime = 10 * time.Second
	// Each written byte is sent at most once, so a backlog shrinks while the writes are slower than the sending, whatever
	// its lag in log entries does. This share leaves a margin for the errors of both rates.
	minOutrunWriteShare = 0.9
)

// catchUpProgress describes the period for which a catch-up has had a backlog.
type catchUpProgress struct {
	// writtenBytes is the integral of the partition's write rate.
	sentBytes, writtenBytes float64
	period                  time.Duration
	observedAt, backlogAt   time.Time
}

// recordState follows each step of a catch-up.
func (p *catchUpProgress) recordState(now time.Time, hasBacklog bool, writtenBytesPerSecond uint64) {
	// A pause, or a wait for the destination, interrupts the observations, and adds to the backlog at any speed.
	if now.Sub(p.backlogAt) > backlogLifetime {
		*p = catchUpProgress{observedAt: now}
	}
	elapsed := now.Sub(p.observedAt)
	p.writtenBytes += float64(writtenBytesPerSecond) * elapsed.Seconds()
	if p.period, p.observedAt = p.period+elapsed, now; hasBacklog {
		p.backlogAt = now
	}
	if p.period > maxBacklogPeriod {
		p.sentBytes, p.writtenBytes, p.period = p.sentBytes/2, p.writtenBytes/2, p.period/2
	}
}

// describeOutrun returns "" unless the partition is written about as fast as its changes are sent, or faster.
func (m *Mover) describeOutrun() string {
	p := m.copy.catchUp
	// One batch can take much of a period, so those in flight count.
	for _, batch := range m.session.ListChanges() {
		if batch.Phase != transfer.Exporting {
			p.sentBytes += float64(batch.GetLogicalBytes())
		}
	}
	if p.period-p.observedAt.Sub(p.backlogAt) < minBacklogPeriod ||
		m.calls.Now.Sub(p.backlogAt) > backlogLifetime || p.writtenBytes < minOutrunWriteShare*p.sentBytes {
		return ""
	}
	return fmt.Sprintf("cannot catch up: changes are sent at %s, and the partition is written at %s",
		textformat.FormatByteRate(p.sentBytes/p.period.Seconds()), textformat.FormatByteRate(p.writtenBytes/p.period.Seconds()))
}
