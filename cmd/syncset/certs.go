package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"syncset/internal/auth"
	"syncset/internal/certificates"
)

func newCertsCommand() *cobra.Command {
	var authorityDirectory, outputDirectory string
	var hosts, grantTexts []string
	var validityDays uint16
	var isGateway bool
	command := &cobra.Command{
		Use:   "certs",
		Short: "Create a cluster CA and a certificate for nodes and controllers, or for gateways",
		Long: "Create the CA in --ca-dir unless it exists, and write a certificate for --hosts to --output-dir.\n" +
			"Copy that directory to each of the hosts and pass it as --tls-dir. Clients need only its ca.crt.\n" +
			"Keep --ca-dir private: it is needed only to issue more certificates. No file is overwritten.",
		Example: "  syncset certs --hosts '*.db.example.net'\n  syncset certs --hosts db7,10.0.0.7 --output-dir db7-tls\n" +
			"  syncset certs --gateway --grant write:scans --hosts localhost,127.0.0.1 --output-dir gateway-tls",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if validityDays == 0 {
				return errors.New("--validity-days is 0, expected at least 1")
			}
			validity := time.Duration(validityDays) * 24 * time.Hour
			grants, err := auth.ParseGrants(grantTexts)
			if err != nil {
				return fmt.Errorf("--grant: %w", err)
			}
			if command.Flags().Changed("grant") && !isGateway {
				return errors.New("--grant needs --gateway: the certificate of a node or controller gives full control of the cluster")
			}
			_, authorityError := os.Stat(filepath.Join(authorityDirectory, certificates.AuthorityKeyFile))
			if isGateway {
				err = certificates.CreateGatewayDirectory(authorityDirectory, outputDirectory, hosts, validity, grants...)
			} else {
				err = certificates.CreateMemberDirectory(authorityDirectory, outputDirectory, hosts, validity)
			}
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%w; no file is overwritten, so choose another --output-dir", err)
			} else if err != nil {
				return err
			}
			if authorityError != nil {
				fmt.Fprintf(command.OutOrStdout(), "Created a new CA in %s. An existing cluster does not trust it; for one, pass its --ca-dir.\n", authorityDirectory)
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote a certificate to %s, signed by the CA in %s. Use it with --tls-dir.\n",
				outputDirectory, authorityDirectory)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&authorityDirectory, "ca-dir", "syncset-ca", "directory of the CA's certificate and key")
	flags.StringVar(&outputDirectory, "output-dir", "syncset-tls", "directory for ca.crt, tls.crt and tls.key")
	flags.StringSliceVar(&hosts, "hosts", nil, "advertised DNS names, wildcards and IP addresses, comma-separated (required)")
	flags.Uint16Var(&validityDays, "validity-days", 730, "lifetime of the certificate")
	flags.BoolVar(&isGateway, "gateway", false, "issue a certificate that can run only 'syncset gateway'; --hosts are the names under which applications reach it")
	flags.StringSliceVar(&grantTexts, "grant", []string{certificates.DefaultGatewayGrant}, "with --gateway, ROLE:INDEX_PATTERN as for a user; nodes and controllers refuse the gateway everything else (repeatable)")
	requireFlags(command, "hosts")
	return command
}
