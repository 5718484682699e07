// Package storemachine decides what one replica's copy of a store does with the commands of its log.
//
// It is pure: it does no I/O, reads no clock and starts no goroutine. A host holds the records, performs the steps
// that a Machine returns, and stores each StoreState atomically with the records that it describes. move.StoreReplica
// and the simulator perform those steps. A move.Store uses the functions that edit a state.
package storemachine
