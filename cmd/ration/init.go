package main

import (
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ration/internal/apitypes"
	"ration/internal/cluster/transport"
	"ration/internal/deploy"
)

func init() { register(groupOperator, newInitCommand) }

const vaultChoice = `A vault is an encrypted copy of the cluster's records, kept outside the cluster. Choose:

  --vault URL  Keep one in s3://BUCKET/PREFIX, or in file:///FOLDER on other storage that every
               node mounts. The cluster can then be restored after the loss of every disk.
               Give it three times, and jobs also go on while one of those stores is down.
  --no-vault   Run without one. Machines that are restored from backups can then spend
               a cap twice, and the loss of most disks is final: see docs/no-vault.md.
               A vault can still be attached later.`

// plannedNode is a node whose configuration has been written.
type plannedNode struct {
	ID     transport.NodeID `json:"id"`
	URL    string           `json:"url"`
	Config string           `json:"config"`
}

func newInitCommand() *cobra.Command {
	var dir string
	var shape deploy.Shape
	var vault vaultFlags
	var spares []string
	command := &cobra.Command{
		Use:   "init --dir DIR (--vault URL | --no-vault) HOST[:PORT][@ZONE]...",
		Short: "Write the configuration of a new cluster on separate machines",
		Long: `Writes keys, certificates and a configuration folder for each node. A node serves
clients on PORT (default 7400) with TLS, and other nodes on the next port.
Each shard's replicas are spread over the zones.

` + vaultChoice,
		Example: "  ration init --dir cluster --vault s3://bucket/ration a.example.org@east b.example.org@west c.example.org@north",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			sites := make([]deploy.Site, len(args)+len(spares))
			for i, text := range slices.Concat(args, spares) {
				if sites[i], err = deploy.ParseSite(text); err != nil {
					return err
				}
				sites[i].Spare = i >= len(args)
			}
			if err := vault.read(&shape); err != nil {
				return err
			}
			if shape.NoVault == (vault.urls != nil) {
				return fmt.Errorf("give either --vault or --no-vault\n\n%s", vaultChoice)
			}
			folder, err := deploy.Init(dir, sites, shape)
			if err != nil {
				return err
			}
			founded, err := folder.Founded()
			if err != nil {
				return err
			}
			var nodes []plannedNode
			var rows [][]string
			var urls []string
			for i, site := range sites {
				id := transport.NodeID(i + 1)
				nodes = append(nodes, plannedNode{id, folder.URL(site), folder.ConfigDir(id)})
				rows, urls = append(rows, []string{site.Host, folder.ConfigDir(id)}), append(urls, folder.URL(site))
			}
			authority := filepath.Join(dir, deploy.ClientAuthorityFile)
			result := map[string]any{
				"admin_token": folder.AdminToken(), "ca": authority, "nodes": nodes,
				"survives": founded.Survives(nil), "warnings": founded.Warnings(),
			}
			return printResult(command, result, func(w io.Writer) {
				fmt.Fprint(w, "Copy each folder to its machine:\n\n")
				printTable(w, []string{"MACHINE", "FOLDER"}, rows)
				fmt.Fprint(w, "\nMount that machine's disk, and run:\n\n")
				if slices.ContainsFunc(sites, func(site deploy.Site) bool { return !site.IsThisMachine() }) {
					fmt.Fprint(w, "  ration disk new --found --config FOLDER    # only this once\n")
				}
				fmt.Fprint(w, "  ration node --config FOLDER\n")
				printLayout(w, founded.Replicas, founded.Survives(nil))
				printHealing(w, len(sites)-founded.Replicas)
				printWarnings(w, founded.Warnings())
				if founded.Vault != nil {
					fmt.Fprint(w, describeVault(apitypes.DescribeVault(founded.Vault.URLs, founded.Vault.Allowance.String())))
				} else {
					fmt.Fprintln(w, noVaultNote)
				}
				fmt.Fprintf(w, "\nThe cluster serves once all of them have started. Then:\n\n  export RATION_URL=%s\n  export RATION_CA=%s\n  export RATION_TOKEN=%s\n  ration status\n",
					strings.Join(urls[:min(3, len(urls))], ","), shellWord(authority), folder.AdminToken())
				fmt.Fprintf(w, "\nKeep %s safe and away from the nodes: it is needed to add one, and it can sign receipts.\n", dir)
				fmt.Fprintf(w, "Renew the certificates once a year: ration cluster renew --dir %s\n", shellWord(dir))
			})
		},
	}
	command.Flags().StringVar(&dir, "dir", "", "the `folder` to write")
	command.Flags().StringArrayVar(&spares, "spare", nil, "a further `HOST[:PORT][@ZONE]`, which stays empty until it takes a lost node's place; may be repeated")
	addShapeFlags(command, &shape)
	vault.add(command)
	command.Flags().BoolVar(&shape.NoVault, "no-vault", false, "run without a vault, and accept the limits in docs/no-vault.md")
	command.MarkFlagRequired("dir")
	return command
}
