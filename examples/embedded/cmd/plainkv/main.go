// Command plainkv runs one node of the store without moves.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"os"

	"example.com/embedded/kv"
)

func main() {
	if err := runNode(); err != nil {
		log.Fatal(err)
	}
}

func runNode() error {
	if err := kv.StartCrashMonitor(); err != nil {
		return err
	}
	config, err := kv.ParseConfig(flag.CommandLine, os.Args[1:])
	if err != nil {
		return err
	}
	if config.NewGroupToken != 0 {
		return kv.SetGroupToken(config)
	}
	node, err := kv.OpenNode(config)
	if err != nil {
		return err
	}
	if _, hasOtherKey, err := kv.ClassifyRecords(node.Database); err != nil || hasOtherKey {
		return cmp.Or(err, fmt.Errorf("%s holds the records of movingkv", config.Directory))
	}
	machine := kv.StateMachine{Node: node}
	if err := node.StartRaft(machine); err != nil {
		return err
	}
	return node.Serve(kv.NewHandler(node, machine))
}
