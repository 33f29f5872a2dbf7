package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/server/node"
)

const recoveryWait = 30 * time.Second

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --config DIR",
		Short: "On a node's machine, get a new token for admin when no operator has one",
		Args:  cobra.NoArgs,
	}
	dir := command.Flags().String("config", "", "the running node's configuration `folder`")
	command.MarkFlagRequired("config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx, cancel := context.WithTimeout(command.Context(), recoveryWait)
		defer cancel()
		token, err := node.RecoverAdmin(ctx, *dir)
		if err != nil {
			return err
		}
		return printCredential(command, client.Credential{Name: "admin", Token: token})
	}
	return command
}
