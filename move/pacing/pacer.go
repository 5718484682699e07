// Package pacing limits a node's bulk work so that it harms foreground requests little.
//
// Each node keeps its own disk just below its capacity, which it measures whenever a queue
// persists there. In addition, a group pauses all bulk work for a moment every few seconds. Its leader
// compares the latency in each pause with the latency around it, and lowers every member's rate while
// that ratio is above the target. Latency that has another cause is the same on both sides of the
// comparison, and so costs a move nothing. See journal/pacing.md.
package pacing

import "context"

// Pacer admits the bulk work of one job.
type Pacer interface {
	// Wait blocks until the job may read, send, write or delete byteCount more bytes.
	Wait(ctx context.Context, byteCount int) error
}

// Unlimited is a Pacer that never delays.
type Unlimited struct{}

// Wait returns ctx's error, if any.
func (Unlimited) Wait(ctx context.Context, _ int) error { return ctx.Err() }
