// Package kv is a plain replicated key-value store: hashicorp/raft, one Badger database for all partitions, and an
// HTTP API. It stands for a database that exists before it embeds the mover, and imports nothing from bulkmover.
package kv
