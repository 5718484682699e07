package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/porchester-graph/bulkmover/internal/rpc/security"
)

const day = 24 * time.Hour

func newCertsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "certs", Short: "Create a CA and certificates for mutual TLS"}
	cmd.AddCommand(newCreateAuthorityCommand(), newIssueCommand(), newShowCertificateCommand())
	return cmd
}

func newCreateAuthorityCommand() *cobra.Command {
	var clusterID string
	var dayCount uint16
	cmd := &cobra.Command{
		Use:     "create-ca DIR --cluster-id NAME",
		Short:   "Create a cluster's CA in DIR; an existing one is never overwritten",
		Example: "  bulkmover certs create-ca graph/ca --cluster-id graph",
		Args:    requireArguments("DIR"),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if _, err := security.CreateAuthority(arguments[0], clusterID, time.Duration(dayCount)*day); err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(),
				"Created the CA of cluster %q in %s. No node needs its ca.key; keep that private.\n",
				clusterID, arguments[0])
			return nil
		},
	}
	cmd.Flags().StringVar(&clusterID, "cluster-id", "", "the name that every node of the cluster shares")
	cmd.Flags().Uint16Var(&dayCount, "days", uint16(security.DefaultAuthorityLifetime/day), "the CA's lifetime")
	requireFlags(cmd, "cluster-id")
	return cmd
}

func newIssueCommand() *cobra.Command {
	var authorityDirectory, role string
	var request security.Request
	var dayCount uint16
	issue := &cobra.Command{
		Use:   "issue DIR --ca DIR [--role ROLE --name NAME] [--hosts HOST,...]",
		Short: "Create or renew the certificate directory DIR",
		Long: `Write ca.crt, tls.crt and a new tls.key to DIR, which --certs then accepts.

If DIR has a certificate, its role, name and hosts are the defaults. A running node loads the new
files within seconds.`,
		Example: `  bulkmover certs issue graph/alice --ca graph/ca --role admin --name alice
  bulkmover certs issue node-13 --ca graph/ca --role node --name node-13 --hosts db4.example.com,10.0.0.4
  bulkmover certs issue graph/alice --ca graph/ca`,
		Args: requireArguments("DIR"),
		RunE: func(cmd *cobra.Command, arguments []string) (err error) {
			if role != "" {
				if request.Role, err = security.ParseRole(role); err != nil {
					return newUsageError("--role: %w", err)
				}
			}
			if previous, err := security.Inspect(arguments[0]); err == nil {
				request.Role, request.Name = cmp.Or(request.Role, previous.Role), cmp.Or(request.Name, previous.Name)
				if len(request.Hosts) == 0 && request.Role == security.RoleNode {
					request.Hosts = previous.Hosts
				}
			} else if role == "" || request.Name == "" {
				return newUsageError("--role and --name are required, since there is no certificate to renew: %w", err)
			}
			authority, err := security.LoadAuthority(authorityDirectory)
			if err != nil {
				return err
			}
			request.Lifetime = time.Duration(dayCount) * day
			if err := authority.Issue(arguments[0], request); err != nil {
				return err
			}
			return printCertificate(newInvocation(cmd, arguments), arguments[0])
		},
	}
	flags := issue.Flags()
	flags.StringVar(&authorityDirectory, "ca", "", "the CA's `DIR`")
	flags.StringVar(&role, "role", "", "node, admin, client or monitor")
	flags.StringVar(&request.Name, "name", "", "the holder's name, which the log of admin actions shows")
	flags.StringSliceVar(&request.Hosts, "hosts", nil,
		"for a node: the DNS names and IP addresses that others dial, as `HOST,...`")
	flags.Uint16Var(&dayCount, "days", uint16(security.DefaultCertificateLifetime/day), "the certificate's lifetime")
	requireFlags(issue, "ca")
	return issue
}

func newShowCertificateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "show DIR",
		Short:   "Show the certificate in DIR, and fail unless it is usable",
		Example: "  bulkmover certs show graph/admin",
		Args:    requireArguments("DIR"),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return printCertificate(newInvocation(cmd, arguments), arguments[0])
		},
	}
	addJSONFlag(cmd)
	return cmd
}

func printCertificate(in *invocation, directory string) error {
	description, err := security.Inspect(directory)
	if err != nil {
		return err
	}
	if err := in.printResult(description, func(table *textTable) {
		table.addRow("CLUSTER", "ROLE", "NAME", "EXPIRY", "HOSTS")
		table.addRow(description.ClusterID, description.Role, description.Name,
			description.Expiry.Format(time.RFC3339), strings.Join(description.Hosts, ","))
	}); err != nil {
		return err
	}
	_, err = security.Load(directory)
	return err
}
