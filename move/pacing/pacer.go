// Package pacing limits a node's bulk work so that it harms foreground requests little.
//
// Each node keeps the queues of its disk and its link short: it uses small blocks, and stays just below the
// capacity of each device, which it measures whenever a queue persists there. A guard on the group's leader lowers
// every member's rate further while too many requests are slow, but only as far as that helps them. Short pauses of
// the whole group show the latency without bulk work. See journal/pacing.md.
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
