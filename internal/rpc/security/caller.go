package security

import (
	"context"
	"errors"
	"net"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

// forwardedCallerHeader names the caller of a request that a node forwards.
const forwardedCallerHeader = "bulkmover-caller-bin"

// GetCaller returns the identity of a gRPC call's peer. It is the zero Identity, which has no role, without TLS.
func GetCaller(ctx context.Context) Identity {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(authInfo); ok {
			return info.identity
		}
	}
	return Identity{}
}

// DescribeCaller returns the certificate name and the address of a gRPC call's origin, for the log.
func DescribeCaller(ctx context.Context) string {
	description := "unknown"
	if caller, ok := peer.FromContext(ctx); ok && caller.Addr != nil {
		description = caller.Addr.String()
	}
	identity := GetCaller(ctx)
	if identity.Name != "" {
		description = identity.Name + " at " + description
	}
	if origins := metadata.ValueFromIncomingContext(ctx, forwardedCallerHeader); len(origins) > 0 &&
		identity.Role == RoleNode {
		return origins[0] + " through " + description
	}
	return description
}

// ForwardCaller returns a context whose outgoing calls name the caller of ctx. Only DescribeCaller uses the name.
func ForwardCaller(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, forwardedCallerHeader, DescribeCaller(ctx))
}

// AcceptCaller performs the server's handshake for a protocol other than gRPC. It fails unless the caller has role.
func (c *Credentials) AcceptCaller(socket net.Conn, role Role) (net.Conn, error) {
	secured, info, err := transportCredentials{c}.ServerHandshake(socket)
	if err != nil {
		return nil, err
	}
	if err := info.(authInfo).identity.CheckRole(role); err != nil {
		return nil, errors.Join(err, secured.Close())
	}
	return secured, nil
}
