package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() {
	register(groupAnalyst, func() *cobra.Command {
		return parent("cohort", "Import a cohort definition of OHDSI's ATLAS", newCohortCreate())
	})
}

func newCohortCreate() *cobra.Command {
	command := &cobra.Command{
		Use:   "create DATASET NAME --atlas FILE",
		Short: "Save an ATLAS definition as the views NAME and NAME_attrition, free",
		Args:  cobra.ExactArgs(2),
	}
	path := command.Flags().String("atlas", "", "the `FILE` of JSON that ATLAS exported")
	replace := command.Flags().Bool("replace", false, "replace the views if they have another definition")
	project := command.Flags().String("project", "", "save the views for the project with this `NAME`")
	onlyPrints := command.Flags().Bool("sql", false, "print the cohort's SQL, and save nothing")
	_ = command.MarkFlagRequired("atlas") // it fails only for an unknown flag
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		dataset, name := args[0], client.FoldName(args[1])
		definition, err := os.ReadFile(*path)
		if err != nil {
			return err
		}
		cohort, err := cluster.CompileAtlas(command.Context(), dataset, definition)
		if err == nil && !*onlyPrints {
			err = cluster.ForViewsOf(*project).SaveCohort(command.Context(), dataset, name, cohort, *replace)
		}
		if err != nil {
			return err
		}
		return printResult(command, cohort, func(w io.Writer) {
			for _, note := range cohort.Notes {
				fmt.Fprintln(command.ErrOrStderr(), "Note:", printable(note))
			}
			if *onlyPrints {
				fmt.Fprint(w, cohort.SQL)
				return
			}
			fmt.Fprintf(w, "Saved the view %s, with person_id, cohort_start_date and cohort_end_date.\n", printable(name))
			fmt.Fprintf(w, "Saved the view %s, with person_id, rules_passed and first_failed_rule.\n", printable(name+client.AttritionSuffix))
		})
	})
}
