package main

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
)

func init() { register(groupSteward, newRetentionCommand) }

func newRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention [--answers PERIOD --yes]",
		Short: "Show or set how long stored answers are kept",
		Long: `Show or set how long the cluster keeps each answer after its charge, in all datasets.
By default it keeps them for good. A retry of a job whose answer was dropped is told so,
and is not charged. Spend, receipts and shared tables always stay.`,
		Example: "  ration retention --answers 400d --yes\n  ration retention --answers forever",
		Args:    cobra.NoArgs,
	}
	answers := command.Flags().String("answers", "", "`period` to keep them for, such as 400d, or forever")
	yes := command.Flags().Bool("yes", false, "confirm, since a dropped answer can't be brought back")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, _ []string) error {
		if command.Flags().Changed("answers") {
			seconds, err := parseRetention(*answers)
			if err != nil {
				return err
			}
			if seconds > 0 && !*yes {
				return fmt.Errorf("this deletes every answer that is older than %s, for good; give --yes to go on", describePeriod(seconds))
			}
			if err := cluster.SetRetention(command.Context(), seconds); err != nil {
				return err
			}
		}
		retention, err := cluster.Retention(command.Context())
		if err != nil {
			return err
		}
		return printResult(command, retention, func(w io.Writer) {
			if *retention.AnswerSeconds == 0 {
				fmt.Fprintln(w, "Answers are kept for good.")
			} else {
				fmt.Fprintf(w, "Answers are dropped %s after their charge.\n", describePeriod(*retention.AnswerSeconds))
			}
		})
	})
}

// parseRetention wants a unit, since a bare 90 is as likely to mean days as seconds.
func parseRetention(text string) (seconds uint32, err error) {
	if text == "forever" {
		return 0, nil
	}
	period, err := parseDuration(text)
	if err != nil || period < time.Second || period.Seconds() > math.MaxUint32 || text[len(text)-1] <= '9' {
		return 0, fmt.Errorf("--answers %q is not a period such as 400d or 12h, nor forever", text)
	}
	return uint32(period.Seconds()), nil
}

func describePeriod(seconds uint32) string {
	for _, unit := range []struct {
		name    string
		seconds uint32
	}{{"day", 24 * 60 * 60}, {"hour", 60 * 60}, {"minute", 60}} {
		if seconds%unit.seconds == 0 {
			return count(int(seconds/unit.seconds), unit.name)
		}
	}
	return count(int(seconds), "second")
}
