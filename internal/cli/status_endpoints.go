package cli

import (
	"context"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

const endpointProbeTimeout = 2 * time.Second

// explainStatusFailure says which endpoints are up, since only the control leader can report the rest of the status.
// It prints nothing if none is, which the error of the call explains.
func (in *invocation) explainStatusFailure() {
	endpoints := in.clientFlags.getEndpoints()
	answers := make([]string, len(endpoints))
	var probes sync.WaitGroup
	for index, endpoint := range endpoints {
		probes.Go(func() { answers[index] = in.probeEndpoint(endpoint) })
	}
	probes.Wait()
	if strings.Join(answers, "") == "" {
		return
	}
	table := newTextTable(in.stderr)
	table.addRow("No control leader answers. Reads, writes and running moves do not depend on it.")
	table.addRow()
	table.addRow("ENDPOINT", "HEALTH", "ANSWER")
	for index, endpoint := range endpoints {
		if answers[index] == "" {
			table.addRow(endpoint, "down", "-")
		} else {
			table.addRow(endpoint, "up", answers[index])
		}
	}
	table.addRow()
	_ = table.flush()
}

// callEndpoint runs an Admin call on one node, which does not forward it.
func (in *invocation) callEndpoint(endpoint string, call func(context.Context, bulkmoverpb.AdminClient) error) error {
	var credentials *security.Credentials
	if directory := in.clientFlags.certificateDirectory; directory != "" {
		credentials, _ = security.Load(directory) // The client has loaded the same files.
	}
	connection, err := grpc.NewClient("passthrough:///"+endpoint,
		grpc.WithTransportCredentials(credentials.NewTransportCredentials()), grpc.WithNoProxy())
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(in.ctx, endpointProbeTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, client.DirectHeader, "1")
	if clusterID := in.clientFlags.clusterID; clusterID != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, bulkmoverpb.ClusterIDHeader, clusterID)
	}
	return call(ctx, bulkmoverpb.NewAdminClient(connection))
}

// probeEndpoint returns the node's own answer to a status request, or "" if there is none. A node of another cluster gives none.
func (in *invocation) probeEndpoint(endpoint string) string {
	err := in.callEndpoint(endpoint, func(ctx context.Context, admin bulkmoverpb.AdminClient) error {
		_, err := admin.GetStatus(ctx, &bulkmoverpb.GetStatusRequest{})
		return err
	})
	switch refusal := bulkmoverpb.GetRefusal(err); {
	case err == nil:
		return "it has just become the leader"
	case refusal == nil || refusal.Reason == bulkmoverpb.Refusal_REASON_WRONG_NODE:
		return ""
	}
	return status.Convert(err).Message()
}
