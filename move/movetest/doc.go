// Package movetest checks a host of package move against what the library assumes of it.
//
// TestStorage checks Storage, Store and View in one process, against a model. TestCluster checks the whole host,
// its Group included, by moving a partition under writes while it kills leaders. Neither simulates a power loss, so
// neither notices a missing fsync. docs/embedding.md shows how to call them.
package movetest
