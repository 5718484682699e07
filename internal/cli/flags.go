package cli

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/api/bulkmoverpb"
	"github.com/porchester-graph/bulkmover/client"
)

const (
	endpointsVariable    = "BULKMOVER_ENDPOINTS"
	clusterIDVariable    = "BULKMOVER_CLUSTER_ID"
	certificatesVariable = "BULKMOVER_CERTS"
	// defaultEndpoints is the control group that "bulkmover dev" starts by default.
	defaultEndpoints = "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003"

	defaultRetryTimeout = 10 * time.Second
	// unreachableTimeout exceeds the 5 s that a resolver needs to pass over a name server that is down.
	unreachableTimeout = 7 * time.Second
)

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	endpoints            string
	clusterID            string
	certificateDirectory string
	retryTimeout         time.Duration
}

func addClientFlags(cmd *cobra.Command) *clientFlags {
	flags := &clientFlags{}
	cmd.Flags().StringVar(&flags.endpoints, "endpoints", "",
		fmt.Sprintf("addresses of any nodes, as `HOST:PORT,...` (default $%s, or %s)",
			endpointsVariable, defaultEndpoints))
	addClusterIDFlag(cmd, &flags.clusterID)
	addCertificatesFlag(cmd, &flags.certificateDirectory)
	cmd.Flags().DurationVar(&flags.retryTimeout, "retry-timeout", defaultRetryTimeout,
		"how long to retry a refused request; 0 is no limit")
	return flags
}

func addClusterIDFlag(cmd *cobra.Command, clusterID *string) {
	cmd.Flags().StringVar(clusterID, "cluster-id", os.Getenv(clusterIDVariable),
		"call only the cluster `NAME` (or set $"+clusterIDVariable+"); required without TLS beyond loopback")
}

func addCertificatesFlag(cmd *cobra.Command, directory *string) {
	cmd.Flags().StringVar(directory, "certs", os.Getenv(certificatesVariable),
		"use mutual TLS with ca.crt, tls.crt and tls.key in `DIR` (or set $"+certificatesVariable+")")
	cobra.CheckErr(cmd.MarkFlagDirname("certs"))
}

func (f *clientFlags) getEndpoints() []string {
	endpoints := strings.Split(cmp.Or(f.endpoints, os.Getenv(endpointsVariable), defaultEndpoints), ",")
	for index, endpoint := range endpoints {
		endpoints[index] = strings.TrimSpace(endpoint)
	}
	return endpoints
}

// newClient returns a client whose calls fail within seconds if no endpoint answers.
func (f *clientFlags) newClient() (*client.Client, error) {
	if f.retryTimeout < 0 {
		return nil, newUsageError("--retry-timeout is %v; it must not be negative", f.retryTimeout)
	}
	cluster, err := client.New(f.getEndpoints(), client.WithClusterID(f.clusterID),
		client.WithCertificates(f.certificateDirectory), client.WithRetryTimeout(f.retryTimeout),
		client.WithUnreachableTimeout(unreachableTimeout))
	if err != nil {
		return nil, newUsageError("%w", err)
	}
	return cluster, nil
}

// sizeValue is a flag that holds a size such as 20GB or 256MiB, or a rate such as 80MB/s.
type sizeValue struct{ bytes *uint64 }

func newSizeValue(bytes *uint64) *sizeValue { return &sizeValue{bytes: bytes} }

func (v *sizeValue) Set(text string) error {
	bytes, err := parseSize(text)
	if err == nil {
		*v.bytes = bytes
	}
	return err
}

func (v *sizeValue) String() string {
	switch {
	case v.bytes == nil || *v.bytes == 0:
		return "0"
	case *v.bytes%1000 == 0:
		return strings.ReplaceAll(humanize.Bytes(*v.bytes), " ", "")
	default:
		return strings.ReplaceAll(humanize.IBytes(*v.bytes), " ", "")
	}
}

func (v *sizeValue) Type() string { return "size" }

func parseSize(text string) (uint64, error) {
	bytes, err := humanize.ParseBytes(strings.TrimSuffix(text, "/s"))
	// ParseBytes drops commas, which would read the decimal comma of "1,5GB" as 15 GB.
	if err != nil || strings.Contains(text, ",") {
		return 0, fmt.Errorf("%q is not a size or rate such as 4096, 20GB, 256MiB or 80MB/s", text)
	}
	if regexp.MustCompile(`[KMGTPE]i?b`).MatchString(text) {
		return 0, fmt.Errorf("%q has a unit of bits; use bytes, as in 20GB or 80MB/s", text)
	}
	if bytes == 0 && strings.ContainsAny(text, "123456789") {
		return 0, fmt.Errorf("%q is less than one byte", text)
	}
	return bytes, nil
}

// quoteForShell returns text as one word of a POSIX shell.
func quoteForShell(text string) string {
	if regexp.MustCompile(`^[\w./:,-]+$`).MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// parseID reads the positional argument that holds the ID of a move, node or group.
func parseID(kind, text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newUsageError("%s ID %q is not a non-negative integer", kind, text)
	}
	return id, nil
}

func parseNodeAddress(flagName, text string) (*bulkmoverpb.NodeAddress, error) {
	idText, address, _ := strings.Cut(strings.TrimSpace(text), "=")
	if _, port, err := net.SplitHostPort(address); err != nil || port == "" {
		return nil, newUsageError("%s value %q is not of the form ID=HOST:PORT", flagName, text)
	}
	id, err := parseID("node", idText)
	return &bulkmoverpb.NodeAddress{Id: id, Address: address}, err
}

func parsePeers(texts []string) (peers []*bulkmoverpb.NodeAddress, err error) {
	for _, text := range texts {
		peer, err := parseNodeAddress("--peers", text)
		if err != nil {
			return nil, err
		}
		peers = append(peers, peer)
	}
	return peers, nil
}
