package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/privacy"
)

func init() {
	register(groupSteward, func() *cobra.Command {
		return parent("project", "Reserve budget for a study's team, and see what it has left",
			newProjectCreate(), newProjectList(), newProjectShow(), newProjectMembers(), newProjectEnd())
	})
}

func newProjectCreate() *cobra.Command {
	var asked client.NewProject
	var from, to dayFlag
	var rho, wideRho numberFlag
	var ends expiryFlag
	command := &cobra.Command{
		Use:   "create NAME --dataset DATASET --from DATE --to DATE (--part F | --rho X) --members NAMES --approval TEXT --ends WHEN",
		Short: "Reserve part of some days' cap for a project's members",
		Long: `Reserve part of some days' cap, which only the project's members can then spend. The days need not be loaded.
The part that wide charges may take is also reserved on the year on each side. What is left returns at the end.`,
		Example: `  ration project create statins --dataset visits --from 2024-01-01 --to 2026-12-31 --part 0.1 \
      --members ada,bob --approval "IRB 2026-114" --ends 180d`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&asked.Dataset, "dataset", "", "the `dataset` that the project studies")
	flags.Var(&from, "from", "first day that its jobs may read")
	flags.Var(&to, "to", "last day")
	flags.Float64Var(&asked.Part, "part", 0, "the reserve as a `fraction` of each day's cap, with the same part of the patient share")
	flags.Var(&rho, "rho", "the reserve as ρ on each day, such as the sum of some quotes' costs")
	flags.Var(&wideRho, "wide-rho", "how much of it wide charges may take (default with --rho: all, up to the patient share)")
	flags.StringSliceVar(&asked.Members, "members", nil, "the `analysts` who may spend it")
	flags.StringVar(&asked.Approval, "approval", "", "the `reference` of its approval")
	flags.Var(&ends, "ends", "when what is left returns: after 180d or 12h, or at the start of a date in UTC")
	flags.SortFlags = false
	for _, name := range []string{"dataset", "from", "to", "members", "approval", "ends"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return withProject(command, func(ctx context.Context, cluster *client.Client, name string) (_ client.Project, err error) {
		asked.Name, asked.From, asked.To, asked.Ends = name, &from.day, &to.day, ends.at
		if rho != "" {
			if asked.Rho, err = privacy.ParseRho(string(rho)); err != nil {
				return client.Project{}, fmt.Errorf("--rho: %w", err)
			}
		}
		if wideRho != "" {
			wide, err := privacy.ParseRho(string(wideRho))
			if err != nil {
				return client.Project{}, fmt.Errorf("--wide-rho: %w", err)
			}
			asked.WideRho = &wide
		}
		return cluster.CreateProject(ctx, asked)
	})
}

func newProjectList() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the projects; an analyst sees their own", Args: cobra.NoArgs}
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		projects, err := cluster.Projects(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, projects, func(w io.Writer) {
			if len(projects) == 0 {
				fmt.Fprintln(w, "You have no projects.")
				return
			}
			var rows [][]string
			for _, p := range projects {
				days := client.Range{First: p.From, Last: p.To}
				rows = append(rows, []string{p.Name, string(p.State), p.Dataset, days.String(), p.Rho.String(), p.Ends.Format(time.DateOnly), p.Approval})
			}
			printTable(w, []string{"PROJECT", "STATE", "DATASET", "DAYS", "ρ A DAY", "ENDS", "APPROVAL"}, rows)
		})
	})
}

func newProjectShow() *cobra.Command {
	command := &cobra.Command{Use: "show NAME", Short: "Show a project, and what it has left", Args: cobra.ExactArgs(1)}
	return withProject(command, func(ctx context.Context, cluster *client.Client, name string) (client.Project, error) {
		return cluster.Project(ctx, name)
	})
}

func newProjectMembers() *cobra.Command {
	var change client.MembersChange
	command := &cobra.Command{Use: "members NAME [--add NAMES] [--remove NAMES]", Short: "Add analysts to a project, or remove some", Args: cobra.ExactArgs(1)}
	command.Flags().StringSliceVar(&change.Add, "add", nil, "`analysts` to add")
	command.Flags().StringSliceVar(&change.Remove, "remove", nil, "`analysts` to remove")
	command.MarkFlagsOneRequired("add", "remove")
	return withProject(command, func(ctx context.Context, cluster *client.Client, name string) (client.Project, error) {
		return cluster.ChangeMembers(ctx, name, change)
	})
}

func newProjectEnd() *cobra.Command {
	command := &cobra.Command{Use: "end NAME", Short: "End a project for good, and return what it has left to everybody", Args: cobra.ExactArgs(1)}
	return withProject(command, func(ctx context.Context, cluster *client.Client, name string) (client.Project, error) {
		return cluster.EndProject(ctx, name)
	})
}

// withProject is withClient for a command that names a project, and prints it.
func withProject(command *cobra.Command, call func(ctx context.Context, cluster *client.Client, name string) (client.Project, error)) *cobra.Command {
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		project, err := call(command.Context(), cluster, args[0])
		if err != nil {
			return err
		}
		return printResult(command, project, func(w io.Writer) { printProject(w, project) })
	})
}

func printProject(w io.Writer, p client.Project) {
	ends := "Ends"
	if p.State == apitypes.ProjectEnded {
		ends = "Ended"
	}
	facts := [][]string{{"Members", strings.Join(p.Members, ", ")}, {"Reserve", apitypes.DescribeCharge(p.Rho, p.From, p.To)}}
	if p.Wide != nil {
		facts = append(facts, []string{"Wide part", apitypes.DescribeCharge(p.Wide.Cost, p.Wide.From, p.Wide.To)})
	}
	facts = append(facts, []string{"Approval", p.Approval}, []string{"Created", p.Created.Format(time.RFC3339) + " by " + p.Steward}, []string{ends, p.Ends.Format(time.RFC3339)})
	printTable(w, []string{"Project", fmt.Sprintf("%s, on %s: %s", p.Name, p.Dataset, p.State)}, facts)
	var rows [][]string
	for _, left := range p.Left {
		rows = append(rows, []string{client.Range{First: left.From, Last: left.To}.String(), left.Rho.String(), left.WideRho.String()})
	}
	if rows != nil {
		fmt.Fprintln(w)
		printTable(w, []string{"DAYS", "ρ LEFT", "OF THAT, FOR WIDE CHARGES"}, rows)
	}
}
