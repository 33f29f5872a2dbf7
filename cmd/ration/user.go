package main

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() {
	register(groupOperator, func() *cobra.Command {
		return parent("user", "Manage users, their roles and tokens, and single sign-on",
			newUserAdd(), newUserList(), newUserSet(), newUserToken(), newUserRevoke(), newUserSignOn(), newUserAdmit(), newRecoverCommand())
	})
	register(groupAnalyst, newWhoami)
}

func newUserAdd() *cobra.Command {
	var roles []string
	var dataset, source string
	var expires expiryFlag
	command := &cobra.Command{
		Use:     "add NAME",
		Short:   "Create a user and print their token",
		Example: "  ration user add epi-team --role analyst --expires 90d",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringSliceVar(&roles, "role", []string{"analyst"}, "analyst, steward, auditor, operator, monitor or source; may be repeated")
	command.Flags().StringVar(&dataset, "dataset", "", "with --role source, the `name` of the one dataset that the user may load")
	command.Flags().StringVar(&source, "source", "", "with --role source, the `name` of the one source that the user may load as")
	command.Flags().Var(&expires, "expires", expiryUsage)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		credential, err := cluster.AddUser(command.Context(), client.NewUser{Name: args[0], Roles: roles, Dataset: dataset, Source: source, Expires: expires.at})
		if err != nil {
			return err
		}
		return printCredential(command, credential)
	})
}

func newUserToken() *cobra.Command {
	var replace bool
	var expires expiryFlag
	command := &cobra.Command{Use: "token NAME", Short: "Issue another token to a user", Args: cobra.ExactArgs(1)}
	command.Flags().BoolVar(&replace, "replace", false, "revoke the user's other tokens in the same step")
	command.Flags().Var(&expires, "expires", expiryUsage)
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		credential, err := cluster.AddToken(command.Context(), args[0], client.NewToken{Expires: expires.at, Replace: replace})
		if err != nil && credential.Token != "" {
			fmt.Fprintln(command.ErrOrStderr(), `The command failed, but this token may be in force, now or later. Keep it, and try it with "ration whoami".`)
			return errors.Join(printCredential(command, credential), err)
		}
		if err != nil {
			return err
		}
		return printCredential(command, credential)
	})
}

func newUserRevoke() *cobra.Command {
	command := &cobra.Command{Use: "revoke NAME", Short: "Revoke all of a user's tokens", Args: cobra.ExactArgs(1)}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		user, err := cluster.RevokeTokens(command.Context(), args[0])
		if err != nil {
			return err
		}
		return printResult(command, user, func(w io.Writer) {
			fmt.Fprintf(w, "Revoked every token of %s. Their jobs and their spend stay on record.\n", user.Name)
		})
	})
}

func newUserList() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the users", Args: cobra.NoArgs}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		users, err := cluster.Users(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"users": users}, func(w io.Writer) { printUsers(w, users...) })
	})
}

func newWhoami() *cobra.Command {
	command := &cobra.Command{Use: "whoami", Short: "Show whose token is in use, and its roles", Args: cobra.NoArgs}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		user, err := cluster.Me(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, user, func(w io.Writer) { printUsers(w, user) })
	})
}

func printUsers(w io.Writer, users ...client.User) {
	var rows [][]string
	for _, user := range users {
		var tokens []string
		for _, token := range user.Tokens {
			tokens = append(tokens, describeExpiry(token.Expires))
		}
		if len(tokens) == 0 {
			tokens = []string{"revoked"}
		} else if user.Issuer != "" {
			tokens = []string{"from " + user.Issuer}
		}
		roles := strings.Join(user.Roles, ", ")
		if user.Source != "" {
			roles += " " + user.Source + " of " + user.Dataset
		}
		if user.Groups != nil {
			roles += " (in " + strings.Join(user.Groups, ", ") + ")"
		}
		rows = append(rows, []string{user.Name, roles, strings.Join(tokens, "; ")})
	}
	printTable(w, []string{"NAME", "ROLES", "TOKENS"}, rows)
}

func printCredential(command *cobra.Command, credential client.Credential) error {
	return printResult(command, credential, func(w io.Writer) {
		fmt.Fprintf(w, "The token of %s (%s). It is shown only this once:\n\n  export RATION_TOKEN=%s\n",
			credential.Name, describeExpiry(credential.Expires), credential.Token)
	})
}

func describeExpiry(expires time.Time) string {
	switch {
	case expires.IsZero():
		return "never expires"
	case expires.Before(time.Now()):
		return "expired " + expires.UTC().Format(time.RFC3339)
	default:
		return "expires " + expires.UTC().Format(time.RFC3339)
	}
}

const expiryUsage = "when the token stops working: after 90d or 12h, or at the start of a date in UTC (default never)"

// expiryFlag takes a moment in the future.
type expiryFlag struct{ at time.Time }

func (f *expiryFlag) Set(text string) error {
	if date, err := client.ParseDay(text); err == nil {
		f.at = date.Time()
		return nil
	}
	duration, err := parseDuration(text)
	if err != nil {
		return errors.New("give a time from now, such as 90d or 12h, or a date like 2027-06-30")
	}
	f.at = time.Now().Add(duration)
	return nil
}

func (f *expiryFlag) String() string { return "" }
func (f *expiryFlag) Type() string   { return "when" }

// parseDuration reads what time.ParseDuration does, and also days, as in 90d,
// and a bare number of seconds.
func parseDuration(text string) (time.Duration, error) {
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); err == nil && strings.HasSuffix(text, "d") {
		return time.Duration(days) * 24 * time.Hour, nil
	}
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	return time.ParseDuration(text)
}
