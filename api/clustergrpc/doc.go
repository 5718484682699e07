// Package clustergrpc holds the gRPC services between nodes. Their messages are in package clusterpb, which does
// not depend on gRPC.
package clustergrpc
