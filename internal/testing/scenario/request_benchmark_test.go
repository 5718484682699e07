package scenario

import (
	"bytes"
	"testing"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/testing/localcluster"
)

// BenchmarkRequest times sequential calls of the Go client to real nodes. The partition has two ranges.
func BenchmarkRequest(b *testing.B) {
	requireNoError := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	ctx := b.Context()
	cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: binaryPath, Directory: b.TempDir(), GroupCount: 1})
	requireNoError(nil, err)
	defer func() { requireNoError(nil, cluster.Stop()) }()
	c, err := client.New(cluster.GetEndpoints())
	requireNoError(nil, err)
	defer c.Close()
	requireNoError(c.Admin().CreatePartition(ctx, &bulkmoverpb.CreatePartitionRequest{Name: "p", Group: 1}))
	prefix := &bulkmoverpb.AtomicPrefix{Length: 1}
	requireNoError(c.Admin().SetAtomicPrefix(ctx, &bulkmoverpb.SetAtomicPrefixRequest{Name: "p", AtomicPrefix: prefix}))
	requireNoError(c.Admin().SplitPartition(ctx, &bulkmoverpb.SplitPartitionRequest{Name: "p", Key: []byte("m")}))
	keys, value := bytes.Fields([]byte("a1 a2 a3 a4 x1 x2 x3 x4")), make([]byte, 100)
	for _, key := range keys {
		requireNoError(nil, c.Put(ctx, "p", key, value))
	}
	runCalls := func(name string, call func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := call(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runCalls("Get", func() error { _, _, err := c.Get(ctx, "p", keys[0]); return err })
	runCalls("Put", func() error { return c.Put(ctx, "p", keys[0], value) })
	runCalls("MultiGetInOneRange", func() error { _, err := c.MultiGet(ctx, "p", keys[:4]); return err })
	runCalls("MultiGetInTwoRanges", func() error { _, err := c.MultiGet(ctx, "p", keys[2:6]); return err })
}
