package main

import (
	"fmt"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ration/client"
	"ration/internal/budget"
	"ration/internal/privacy"
)

func newDatasetPolicy() *cobra.Command {
	command := &cobra.Command{
		Use:   "policy DATASET",
		Short: "Show or change how a dataset's budget is shared",
		Long:  "Show a dataset's policy, or change the parts that the flags name. No policy can raise a cap or refund a charge.",
		Example: `  ration dataset policy visits --weight outbreak-team=4 --limit intern=0.01
  ration dataset policy visits --limit intern=none --reuse own`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.String("policy", "", "the scheduler: "+strings.Join(budget.Policies, ", "))
	flags.Uint32("parameter", 0, "N for dpf-n, or the days of unlocking for dpf-t and dpack")
	flags.String("unlock", "", "paced, or immediate, which opens every day's whole cap for good")
	flags.Uint32("horizon-days", 0, "the age by which all of a day's cap is unlocked")
	flags.Uint32("day-seconds", 0, "how long the scheduler takes a day to be; for replaying traces")
	flags.String("reuse", "", "whose earlier answers may be given again, free: anyone, own or off")
	flags.StringToString("weight", nil, "`NAME=W`: an analyst's weight, where 1 is ordinary; none removes it")
	flags.StringToString("limit", nil, "`NAME=RHO`: the most that an analyst may spend on one day; none removes it")
	flags.String("default-limit", "", "the limit, as `RHO`, of every analyst without their own; none removes it")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		change, err := policyChange(flags)
		if err != nil {
			return err
		}
		var policy client.Policy
		if reflect.ValueOf(change).IsZero() {
			policy, err = cluster.Policy(command.Context(), args[0])
		} else {
			policy, err = cluster.ChangePolicy(command.Context(), args[0], change)
		}
		if err != nil {
			return err
		}
		return printResult(command, policy, func(w io.Writer) { printPolicy(w, policy) })
	})
}

func policyChange(flags *pflag.FlagSet) (change client.PolicyChange, err error) {
	change.Policy = ifGiven(flags, "policy", flags.GetString)
	change.Parameter = ifGiven(flags, "parameter", flags.GetUint32)
	change.Unlock = (*client.Unlock)(ifGiven(flags, "unlock", flags.GetString))
	change.HorizonDays = ifGiven(flags, "horizon-days", flags.GetUint32)
	change.DaySeconds = ifGiven(flags, "day-seconds", flags.GetUint32)
	change.Reuse = ifGiven(flags, "reuse", flags.GetString)
	if change.Weights, err = byAnalyst(flags, "weight", parseWeight); err != nil {
		return change, err
	}
	if change.Limits, err = byAnalyst(flags, "limit", privacy.ParseLimit); err != nil {
		return change, err
	}
	if text := ifGiven(flags, "default-limit", flags.GetString); text != nil {
		change.RemoveDefaultLimit = *text == "none"
		if !change.RemoveDefaultLimit {
			change.DefaultLimit = new(privacy.Rho)
			*change.DefaultLimit, err = privacy.ParseLimit(*text)
		}
	}
	return change, err
}

// ifGiven returns a flag's value, or nil if it is not on the command line.
func ifGiven[T any](flags *pflag.FlagSet, name string, get func(string) (T, error)) *T {
	value, err := get(name)
	if err != nil || !flags.Changed(name) {
		return nil
	}
	return &value
}

// byAnalyst reads a flag of NAME=VALUE pairs, where the value none becomes nil.
func byAnalyst[T any](flags *pflag.FlagSet, name string, parse func(string) (T, error)) (map[string]*T, error) {
	pairs := ifGiven(flags, name, flags.GetStringToString)
	if pairs == nil {
		return nil, nil
	}
	values := map[string]*T{}
	for analyst, text := range *pairs {
		values[analyst] = nil
		if text != "none" {
			value, err := parse(text)
			if err != nil {
				return nil, fmt.Errorf("--%s %s: %w", name, analyst, err)
			}
			values[analyst] = &value
		}
	}
	return values, nil
}

func parseWeight(text string) (float64, error) {
	weight, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(weight) || math.IsInf(weight, 0) {
		return 0, fmt.Errorf("%q is not a weight, such as 0.5 or 4", text)
	}
	return weight, nil
}

func printPolicy(w io.Writer, policy client.Policy) {
	name := policy.Policy
	if policy.Parameter != 0 {
		name += fmt.Sprintf(" (%d)", policy.Parameter)
	}
	defaultLimit := "none"
	if policy.DefaultLimit != nil {
		defaultLimit = policy.DefaultLimit.String()
	}
	printTable(w, []string{"Policy", name}, [][]string{
		{"Unlock", string(policy.Unlock)},
		{"Horizon", fmt.Sprintf("%d days of %d seconds", policy.HorizonDays, policy.DaySeconds)},
		{"Reuse", policy.Reuse},
		{"Weights", joinPairs(policy.Weights)},
		{"Limits", joinPairs(policy.Limits)},
		{"Default limit", defaultLimit},
	})
}

func joinPairs[T any](values map[string]T) string {
	if len(values) == 0 {
		return "none"
	}
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, fmt.Sprintf("%s=%v", name, values[name]))
	}
	return strings.Join(pairs, ", ")
}

func newDatasetUnlock() *cobra.Command {
	var from, to dayFlag
	var fraction float64
	command := &cobra.Command{
		Use:     "unlock DATASET --from DATE --to DATE --fraction F",
		Short:   "Unlock part of some days' cap now",
		Long:    "Unlock each of these days to at least a fraction of its cap. It cannot be undone, and leaves less for later.",
		Example: "  ration dataset unlock visits --from 2026-12-01 --to 2026-12-31 --fraction 0.5",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().Var(&from, "from", "first day")
	command.Flags().Var(&to, "to", "last day")
	command.Flags().Float64Var(&fraction, "fraction", 0, "the part of the cap, above 0 and at most 1")
	for _, name := range []string{"from", "to", "fraction"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		days := client.Range{First: from.day, Last: to.day}
		if err := cluster.UnlockEarly(command.Context(), args[0], days, fraction); err != nil {
			return err
		}
		return printResult(command, map[string]any{"from": from.day, "to": to.day, "fraction": fraction}, func(w io.Writer) {
			fmt.Fprintf(w, "Unlocked %s to at least %.4g%% of the cap.\n", days, 100*fraction)
		})
	})
}
