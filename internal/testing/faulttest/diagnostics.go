package faulttest

import (
	"context"
	"os"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
)

// saveDiagnostics saves the cluster's status and the goroutines of each node that answers.
func (r *run) saveDiagnostics() {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for _, node := range r.nodes.listAllMembers() {
		fetches.Go(func() {
			if stacks, err := fetchPage(ctx, node, "/debug/pprof/goroutine?debug=2"); err == nil {
				_ = os.WriteFile(node.DataDirectory+".goroutines", stacks, 0o644)
			}
		})
	}
	if status, err := r.admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{}); err == nil {
		_ = os.WriteFile(r.getPath("status.json"), []byte(protojson.Format(status)), 0o644)
	}
}
