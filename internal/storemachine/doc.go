// Package storemachine decides what one replica's copy of a store does with the commands of its log.
//
// It is pure: it does no I/O, reads no clock and starts no goroutine.
package storemachine
