package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"ration/internal/catalog"
	"ration/internal/server/node"
)

func init() { register(groupOperator, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Show this program's version, and the number of its commands and formats",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printResult(command, map[string]any{"version": node.Version(), "release": catalog.ThisRelease}, func(w io.Writer) {
				fmt.Fprintf(w, "ration %s, release %d\n", node.Version(), catalog.ThisRelease)
			})
		},
	}
}
