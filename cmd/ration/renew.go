package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/cluster/transport"
	"ration/internal/deploy"
)

// renewedNode says what became of one node's certificate.
type renewedNode struct {
	ID      uint32    `json:"id"`
	Ends    time.Time `json:"ends,omitzero"`
	Outcome string    `json:"outcome"`
}

const (
	outcomeRenewed = "renewed"
	outcomePending = "down; renewed when it returns"
	outcomeForeign = "not renewed: its certificate is not the one from this folder"
)

func newRenewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew --dir DIR",
		Short: "Renew the certificates that clients see",
		Long: `Renews every node's certificate under load, with no restart and no change for clients.
It also works after they have ended. DIR is the folder of "ration init".`,
		Args: cobra.NoArgs,
	}
	dir := command.Flags().String("dir", "", "the cluster's `folder`")
	command.MarkFlagRequired("dir")
	addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		folder, err := deploy.Open(*dir)
		if err != nil {
			return err
		}
		renewer, err := folder.Renewer()
		if err != nil {
			return err
		}
		config, err := clientConfig(command)
		if err != nil {
			return err
		}
		config.TLS = acceptingEnded(config, renewer.Authority)
		cluster, err := client.New(config)
		if err != nil {
			return err
		}
		defer cluster.Close()
		nodes, err := renewAll(command.Context(), cluster, folder, renewer)
		if err != nil {
			return err
		}
		if !renewer.OldAuthorityEnd.IsZero() {
			fmt.Fprintf(command.ErrOrStderr(),
				"The authority that clients were first given ends on %s. By then they need %s.\n",
				renewer.OldAuthorityEnd.Format(time.DateOnly), filepath.Join(*dir, deploy.ClientAuthorityFile))
		}
		return reportRenewal(command, nodes)
	}
	return command
}

// renewAll renews each node's certificate, and then asks the nodes what they serve.
func renewAll(
	ctx context.Context, cluster *client.Client, folder *deploy.Folder, renewer *deploy.Renewer,
) ([]renewedNode, error) {
	before, err := cluster.Status(ctx)
	if err != nil {
		return nil, err
	}
	if before.Cluster != folder.ClusterID() {
		return nil, fmt.Errorf("%s is the folder of another cluster than the one at RATION_URL", folder.Dir)
	}
	results := make([]renewedNode, len(before.Nodes))
	fingerprints := map[uint32]string{}
	for i, node := range before.Nodes {
		certificate, err := renewer.Renew(transport.NodeID(node.ID))
		if err != nil {
			results[i] = renewedNode{node.ID, node.CertificateEnds, "not renewed: " + err.Error()}
			continue
		}
		renewal := client.Renewal{Certificate: certificate.Raw, Authority: renewer.Authority.Raw}
		if err := cluster.RenewCertificate(ctx, node.ID, renewal); err != nil {
			return nil, err
		}
		if err := renewer.Save(transport.NodeID(node.ID), certificate); err != nil {
			return nil, err
		}
		results[i] = renewedNode{node.ID, certificate.NotAfter, outcomePending}
		fingerprints[node.ID] = fmt.Sprintf("%x", sha256.Sum256(certificate.Raw))
		if host := deploy.MissingHost(certificate, node.URL); host != "" {
			results[i].Outcome = fmt.Sprintf("not valid for %s: if the node has moved, set its url in %s too, and renew again",
				printable(host), filepath.Join(folder.ConfigDir(transport.NodeID(node.ID)), "node.yaml"))
		}
	}

	after, err := cluster.Status(ctx)
	confirmRenewals(results, fingerprints, before.Nodes, after.Nodes)
	return results, err
}

// confirmRenewals settles the pending results by what the nodes serve.
func confirmRenewals(results []renewedNode, fingerprints map[uint32]string, before, after []client.NodeStatus) {
	var renewedBy uint64 // the least version of the catalog that can have every renewal
	for _, node := range before {
		renewedBy = max(renewedBy, node.CatalogVersion+uint64(len(fingerprints)))
	}
	for _, node := range after {
		i := slices.IndexFunc(results, func(result renewedNode) bool { return result.ID == node.ID })
		switch {
		case i < 0 || !node.Up:
		case results[i].Outcome != outcomePending:
			results[i].Ends = node.CertificateEnds
		case node.CertificateSHA256 == fingerprints[node.ID]:
			results[i].Outcome = outcomeRenewed
		case node.NotReady == "" && node.CatalogVersion >= renewedBy:
			results[i] = renewedNode{node.ID, node.CertificateEnds, outcomeForeign}
		}
	}
}

func reportRenewal(command *cobra.Command, nodes []renewedNode) error {
	var rows [][]string
	var failure error
	for _, node := range nodes {
		ends := "-"
		if !node.Ends.IsZero() {
			ends = node.Ends.Format(time.DateOnly)
		}
		rows = append(rows, []string{fmt.Sprint(node.ID), ends, node.Outcome})
		if node.Outcome != outcomeRenewed && node.Outcome != outcomePending {
			failure = errors.New("some certificates were not renewed: see why above, or replace their files on the nodes")
		}
	}
	return errors.Join(failure, printResult(command, nodes, func(w io.Writer) {
		printTable(w, []string{"NODE", "ENDS", "CERTIFICATE"}, rows)
	}))
}

// acceptingEnded makes the usual checks of a node's certificate, and also trusts the folder's
// authority. One that has ended is checked as of its last second, and one that has yet to begin
// as of its first, or they could not be renewed.
func acceptingEnded(config client.Config, authority *x509.Certificate) *tls.Config {
	roots := config.RootCAs
	if roots == nil {
		system, _ := x509.SystemCertPool() // without one, the folder's authority will do
		roots = cmp.Or(system, x509.NewCertPool())
	}
	roots.AddCert(authority)
	verify := func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
		for _, intermediate := range state.PeerCertificates[1:] {
			options.Intermediates.AddCert(intermediate)
		}
		if time.Now().After(leaf.NotAfter) {
			options.CurrentTime = leaf.NotAfter
		}
		if time.Now().Before(leaf.NotBefore) {
			options.CurrentTime = leaf.NotBefore
		}
		_, err := leaf.Verify(options)
		// The state has no name for an IP address, so any of the hosts that were asked for will do.
		named := slices.ContainsFunc(config.URLs, func(text string) bool {
			parsed, err := url.Parse(strings.TrimSpace(text))
			return err == nil && leaf.VerifyHostname(parsed.Hostname()) == nil
		})
		if err == nil && !named {
			err = errors.New("the certificate is for none of the hosts in RATION_URL")
		}
		if err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		return nil
	}
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: verify}
}
