//go:build !linux

package leadership

// readStealTime returns 0: only Linux reports steal time.
func readStealTime() (stolenSeconds, demandedSeconds float64) { return 0, 0 }
