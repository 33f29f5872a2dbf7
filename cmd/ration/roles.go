package main

import (
	"io"

	"github.com/spf13/cobra"

	"ration/client"
)

func newUserSet() *cobra.Command {
	var change client.UserChange
	command := &cobra.Command{
		Use: "set NAME", Short: "Replace a user's roles or groups", Args: cobra.ExactArgs(1),
		Example: "  ration user set ada --role analyst --role auditor\n  ration user set ada --group clinicians",
	}
	flags := command.Flags()
	flags.StringSliceVar(&change.Roles, "role", nil, "analyst, steward, auditor, operator or monitor; repeat it for all of the user's roles")
	flags.StringArrayVar(&change.Groups, "group", nil, "a group's `name`; repeat it for all of the user's groups")
	noGroups := flags.Bool("no-groups", false, "take the user out of every group")
	command.MarkFlagsOneRequired("role", "group", "no-groups")
	command.MarkFlagsMutuallyExclusive("group", "no-groups")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		if *noGroups {
			change.Groups = []string{}
		}
		return changeUser(command, cluster, args[0], change)
	})
}

func newUserAdmit() *cobra.Command {
	command := &cobra.Command{Use: "admit NAME", Short: "Let a revoked user of the sign-on provider back in", Args: cobra.ExactArgs(1)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		return changeUser(command, cluster, args[0], client.UserChange{Admit: true})
	})
}

func changeUser(command *cobra.Command, cluster *client.Client, name string, change client.UserChange) error {
	user, err := cluster.ChangeUser(command.Context(), name, change)
	if err != nil {
		return err
	}
	return printResult(command, user, func(w io.Writer) { printUsers(w, user) })
}
