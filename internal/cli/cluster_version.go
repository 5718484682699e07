package cli

import (
	"cmp"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/api/clusterpb"
)

// checkClusterVersion returns a refusal that names feature unless the control group has requiredVersion.
func (in *invocation) checkClusterVersion(requiredVersion uint32, feature string) error {
	cluster, err := in.client.Admin().GetStatus(in.ctx, &bulkmoverpb.GetStatusRequest{})
	if err != nil {
		return err
	}
	return clusterpb.CheckClusterVersion(cluster.Groups[0].GetActiveVersion(), requiredVersion, feature)
}

// explainUnsupported replaces the error of a method that the releases before requiredVersion lack.
func (in *invocation) explainUnsupported(requiredVersion uint32, feature string, err error) error {
	if status.Code(err) == codes.Unimplemented {
		return cmp.Or(in.checkClusterVersion(requiredVersion, feature), err)
	}
	return err
}
