// Package pacing limits a node's bulk work so that foreground latency stays near its baseline.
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
