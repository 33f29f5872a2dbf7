package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() { datasetCommands = append(datasetCommands, newDatasetAccess) }

func newDatasetAccess() *cobra.Command {
	var rule client.Rule
	command := &cobra.Command{
		Use: "access DATASET", Short: "Show or say who may query a dataset, a table or a column", Args: cobra.ExactArgs(1),
		Long: `Show a dataset's rules, or replace one. A rule lists all who may query the dataset, or the table
or column that the flags name. Every analyst may query what has no rule.

Analysts who lose something also lose their waiting jobs on this dataset, uncharged.`,
		Example: `  ration dataset access health --group epidemiology --user ada
  ration dataset access health --table visits --column diagnosis --group clinicians
  ration dataset access health --table labs --everyone`,
	}
	flags := command.Flags()
	flags.StringVar(&rule.Table, "table", "", "the `name` of the table or lookup that the rule is for")
	flags.StringVar(&rule.Column, "column", "", "the `name` of the column that the rule is for")
	flags.StringSliceVar(&rule.Users, "user", nil, "the `name` of a user who may; may be repeated")
	flags.StringArrayVar(&rule.Groups, "group", nil, "the `name` of a group whose members may; may be repeated")
	flags.BoolVar(&rule.Everyone, "everyone", false, "remove the rule, or open a copy of a restricted column")
	nobody := flags.Bool("nobody", false, "let nobody query it")
	command.MarkFlagsMutuallyExclusive("everyone", "nobody", "user")
	command.MarkFlagsMutuallyExclusive("everyone", "nobody", "group")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) (err error) {
		var access client.Access
		switch {
		case rule.Everyone || *nobody || len(rule.Users)+len(rule.Groups) > 0:
			access, err = cluster.SetAccess(command.Context(), args[0], rule)
		case rule.Table+rule.Column != "" || flags.Changed("user"):
			err = errors.New("say who may query it: give --user, --group, --everyone or --nobody")
		default:
			access, err = cluster.Access(command.Context(), args[0])
		}
		if err != nil {
			return err
		}
		return printResult(command, access, func(w io.Writer) { printRules(w, args[0], access) })
	})
}

func printRules(w io.Writer, dataset string, access client.Access) {
	var rows [][]string
	list := func(rule client.Rule, remark string) {
		users := cmp.Or(strings.Join(rule.Users, ", "), "-")
		if rule.Everyone {
			users = "(everyone)"
		}
		rows = append(rows, []string{rule.NameIn(dataset) + remark, users, cmp.Or(strings.Join(rule.Groups, ", "), "-")})
	}
	for _, rule := range access.Rules {
		list(rule, "")
	}
	for _, extension := range access.Extensions {
		list(extension.Rule, ", since it shows "+extension.From)
	}
	if rows == nil {
		fmt.Fprintf(w, "Every analyst may query all of %s.\n", dataset)
		return
	}
	printTable(w, []string{"RESTRICTED", "TO USERS", "AND GROUPS"}, rows)
}
