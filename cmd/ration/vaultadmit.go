package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/internal/deploy"
)

func newVaultAdmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "admit --dir DIR",
		Short: "Make an old copy of the cluster's folder fit for a restore",
		Long: `Reads the cluster's members from the vault, writes a configuration folder for each one that DIR
lacks, and lets all their folders open the vault. It needs no running node, and DIR may be of any age.
A removed node's folder never opens the vault again.`,
		Args: cobra.NoArgs,
	}
	dir := command.Flags().String("dir", "", "the cluster's `folder`, of \"ration init\" or \"ration up\"")
	command.MarkFlagRequired("dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		folder, err := deploy.Open(*dir)
		if err != nil {
			return err
		}
		admitted, err := folder.AdmitToVault(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, admitted, func(w io.Writer) {
			for _, each := range admitted {
				if each.IsNew {
					fmt.Fprintf(w, "Wrote the folder of node %d. ", each.ID)
				}
				fmt.Fprintf(w, "%s opens the vault.\n", each.Config)
			}
		})
	}
	return command
}
