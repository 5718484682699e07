// Command movingkv runs one node of the store with moves.
package main

import (
	"flag"
	"log"
	"os"

	"github.com/porchester-graph/bulkmover/move/mover"

	"example.com/embedded/kv"
	"example.com/embedded/moves"
)

func main() {
	if err := kv.StartCrashMonitor(); err != nil {
		log.Fatal(err)
	}
	groupID := flag.Uint64("group", 1, "the ID of this node's group")
	chunkBytes := flag.Uint64("chunk-bytes", 0, "lowers the size of a move's chunks, for tests")
	config, err := kv.ParseConfig(flag.CommandLine, os.Args[1:])
	if err != nil {
		log.Fatal(err)
	}
	if config.NewGroupToken != 0 {
		if err := kv.SetGroupToken(config); err != nil {
			log.Fatal(err)
		}
		return
	}
	node, err := kv.OpenNode(config)
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(moves.Serve(node, *groupID, mover.Config{MaxChunkBytes: *chunkBytes}))
}
