// Command bulkmover runs the nodes of a cluster and operates it.
package main

import (
	"os"

	"github.com/porchester-graph/bulkmover/internal/cli"
)

func main() {
	os.Exit(cli.Main(os.Args[1:]))
}
