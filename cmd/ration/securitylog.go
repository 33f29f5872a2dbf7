package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/client"
)

func newAuditLog() *cobra.Command {
	var options client.SecurityLogOptions
	command := &cobra.Command{
		Use: "log [--out FILE]", Short: "Export the security log: every sign-in, read, change and refusal", Args: cobra.NoArgs,
		Long: `Writes the events of all nodes as JSON lines, in order of time. The last line says what they cover.
It needs the role auditor. The SQL is as users typed it, and may name a patient, so keep the file safe.`,
		Example: "  ration audit log --since 2026-12-01 --kind refusal --out refusals.jsonl",
	}
	flags := command.Flags()
	out := flags.String("out", "", "the `file` to write, in place of standard output")
	flags.StringVar(&options.Since, "since", "", "the first `moment`: a date in UTC, or a time like 2026-12-01T08:00:00Z")
	flags.StringVar(&options.Until, "until", "", "the first `moment` to leave out")
	flags.StringVar(&options.User, "user", "", "only the events of the user with this `name`")
	flags.StringSliceVar(&options.Kinds, "kind", nil, "only these `kinds`: sign_in, read, change, refusal, failure")
	flags.BoolVar(&options.Partial, "partial", false, "leave out the nodes that do not answer, instead of failing")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		var end client.SecurityLogEnd
		export := func(w io.Writer) (err error) {
			end, err = cluster.ExportSecurityLog(command.Context(), options, w)
			for _, node := range end.Nodes {
				if node.State != "exported" {
					fmt.Fprintf(command.ErrOrStderr(), "Node %d is %s, so its events are left out.\n", node.Node, printable(node.State))
				}
			}
			return err
		}
		if *out == "" {
			return export(command.OutOrStdout())
		}
		if err := saveExport(*out, export); err != nil {
			return err
		}
		return printResult(command, end, func(w io.Writer) { fmt.Fprintf(w, "Saved %s.\n", counted(end.Events, "event")) })
	})
}
