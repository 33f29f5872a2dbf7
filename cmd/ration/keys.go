package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
)

func newRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace the key that signs receipts and exports",
		Long: `Retires the key that signs receipts and exports, and puts a new one in force, under load.
Run it after removing a node, which still has the old key. Old receipts and exports still verify.`,
		Args: cobra.NoArgs,
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		key, err := cluster.RotateReceiptKey(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, key, func(w io.Writer) {
			fmt.Fprint(w, "A new key is in force. Give it to your auditors, ")
			fmt.Fprint(w, "so that they reject exports signed with the old one:\n\n")
			fmt.Fprintf(w, "  ration audit verify FILE --key %s\n", key.PublicKey)
		})
	})
}
