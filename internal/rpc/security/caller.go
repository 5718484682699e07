package security

import (
	"context"
	"errors"
	"net"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

// These headers have the name and the role of the caller of a request that a node forwards.
const (
	forwardedCallerHeader = "bulkmover-caller-bin"
	forwardedRoleHeader   = "bulkmover-caller-role"
)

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

// GetOriginRole returns the role of a gRPC call's origin, also if a node has forwarded the call. It grants no permission.
func GetOriginRole(ctx context.Context) Role {
	role := GetCaller(ctx).Role
	if origins := metadata.ValueFromIncomingContext(ctx, forwardedRoleHeader); len(origins) > 0 && role == RoleNode {
		return Role(origins[0])
	}
	return role
}

// IsForwarded reports whether a gRPC call declares that it was sent with ForwardCaller.
func IsForwarded(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, forwardedCallerHeader)) > 0
}

// ForwardCaller returns a context whose outgoing calls name the caller of ctx, for DescribeCaller and GetOriginRole.
func ForwardCaller(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, forwardedCallerHeader, DescribeCaller(ctx),
		forwardedRoleHeader, string(GetOriginRole(ctx)))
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
