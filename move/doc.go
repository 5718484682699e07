// Package move moves partitions between the replicated groups of a database, while they serve reads and writes.
//
// The database is the host. It keeps its own log, storage engine, network and clients, and implements the four
// interfaces Group, Storage, Store and View. Each member of a group then runs one Replica, and gives it every
// committed log entry. The Replica decides which partitions the group owns, applies each store's commands, repairs
// stores that fall behind, answers other members' calls, and runs the moves while its member leads.
//
// This package does no I/O, and the content of a file is opaque to it. Its subpackages are:
//
//   - catalog, storemachine, mover, repair and transfer: the protocol, as state machines without clocks or
//     goroutines, which a simulator can also drive.
//   - digest and keyrange: the arithmetic of record sets and key ranges.
//   - bulk, staging, pacing and grpcpeer: ready-made I/O. They send files, keep them on disk, limit their rate,
//     and carry the calls between members.
//   - member: a Replica that is connected to that I/O.
//   - movetest: the conformance suite for a host.
//
// docs/embedding.md is the guide for a host's author.
package move
