// Package bulk carries the files of moves and repairs between nodes. It builds exports and holds them in
// memory, sends files, and downloads them into staging.
//
// Files travel on plain TCP or TLS connections to a node's gRPC port, one file at a time on each:
//
//  1. The receiver sends a ReadFileRequest, and the sender answers with a ReadFileResponse.
//  2. The receiver sends a grant for each block, when its budget admits that block.
//  3. The sender answers each grant with the block, when its own budget admits it.
//
// Grants follow the receiver's rate, and stop while the blocks of a sender wait in a queue, so
// foreground packets find no long queue in the network. A receiver can forward a file to another while it
// arrives. Each receiver checks the exporter's checksum and syncs the file itself, so a faulty
// forwarder can delay a file but not change it. See journal/bulk-transport.md.
package bulk
