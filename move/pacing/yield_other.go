//go:build !linux

package pacing

import "runtime"

// YieldProcessor lets other goroutines run.
func YieldProcessor() { runtime.Gosched() }

func waitForNetworkPoll() { runtime.Gosched() }
