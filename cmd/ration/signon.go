package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"ration/client"
)

func newUserSignOn() *cobra.Command {
	settings := client.SignOn{Roles: map[string][]string{}}
	command := &cobra.Command{
		Use: "sign-on", Short: "Show or name the OpenID Connect provider whose tokens are accepted", Args: cobra.NoArgs,
		Long:    "Show the settings of single sign-on, or replace all of them.",
		Example: "  ration user sign-on --issuer https://login.example.org --client-id ration --role analyst=epidemiology --role steward=data-office",
	}
	flags := command.Flags()
	flags.StringVar(&settings.Issuer, "issuer", "", "the provider's `URL`, exactly as its tokens have it")
	flags.StringVar(&settings.ClientID, "client-id", "", "Ration's `ID` at the provider")
	roles := flags.StringArray("role", nil, "`ROLE=GROUP` gives a role to the members of a group; may be repeated")
	flags.StringVar(&settings.NameClaim, "name-claim", "", "the `claim` that new users are named after (default email)")
	flags.StringVar(&settings.GroupsClaim, "groups-claim", "", "the `claim` that lists a person's groups (default groups)")
	flags.BoolVar(&settings.NewUsers, "new-users", false, "accept that a new client ID may make a new user of everybody, even of the revoked if their name changes too")
	off := flags.Bool("off", false, "accept no provider's tokens")
	command.MarkFlagsRequiredTogether("issuer", "client-id", "role")
	command.MarkFlagsMutuallyExclusive("issuer", "off")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) (err error) {
		for _, given := range *roles {
			role, group, isPair := strings.Cut(given, "=")
			if !isPair {
				return fmt.Errorf("--role %s names no group: write it as analyst=GROUP", given)
			}
			settings.Roles[role] = append(settings.Roles[role], group)
		}
		switch {
		case *off || flags.Changed("issuer"):
			settings, err = cluster.SetSignOn(command.Context(), settings)
		case settings.NameClaim+settings.GroupsClaim != "":
			err = errors.New("a change replaces all settings: give --issuer, --client-id and --role too")
		default:
			settings, err = cluster.SignOn(command.Context())
		}
		if err != nil {
			return err
		}
		return printResult(command, settings, func(w io.Writer) { printSignOn(w, settings) })
	})
}

func printSignOn(w io.Writer, settings client.SignOn) {
	if settings.Issuer == "" {
		fmt.Fprintln(w, "Single sign-on is off.")
		return
	}
	fmt.Fprintf(w, "Tokens that %s issues for %s are accepted. Names come from the claim %s, and groups from %s.\n",
		settings.Issuer, settings.ClientID, settings.NameClaim, settings.GroupsClaim)
	var rows [][]string
	for _, role := range slices.Sorted(maps.Keys(settings.Roles)) {
		rows = append(rows, []string{role, strings.Join(settings.Roles[role], ", ")})
	}
	printTable(w, []string{"ROLE", "GROUPS"}, rows)
}
