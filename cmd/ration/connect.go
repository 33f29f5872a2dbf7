package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/day"
)

// withClient gives a command the flags that say where the cluster is, and runs
// action with a client for it. The token has no flag, because other users of a
// machine can read a process's arguments.
func withClient(command *cobra.Command, action func(command *cobra.Command, cluster *client.Client, args []string) error) *cobra.Command {
	addClientFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		config, err := clientConfig(command)
		if err != nil {
			return err
		}
		cluster, err := client.New(config)
		if err != nil {
			return err
		}
		defer cluster.Close()
		return action(command, cluster, args)
	}
	return command
}

func addClientFlags(command *cobra.Command) {
	command.Flags().String("url", "", "nodes' URLs, separated by commas (default $RATION_URL)")
	command.Flags().String("ca", "", "PEM `file` of the authority that signed the nodes' certificates (default $RATION_CA)")
	command.Flags().Duration("retry-for", 15*time.Second, "how long to keep trying while the cluster is unavailable")
}

// clientConfig reads the flags of addClientFlags, and the environment.
func clientConfig(command *cobra.Command) (client.Config, error) {
	setting := func(flag, variable string) string {
		return cmp.Or(command.Flag(flag).Value.String(), os.Getenv(variable))
	}
	urls, token := setting("url", "RATION_URL"), strings.TrimSpace(os.Getenv("RATION_TOKEN"))
	if urls == "" {
		return client.Config{}, errors.New(`set RATION_URL to a node's URL, or start a local cluster with "ration demo"`)
	}
	if token == "" {
		return client.Config{}, errors.New(`set RATION_TOKEN to your token; "ration user add" makes one, and the admin's is in cluster.json`)
	}
	retryFor, err := command.Flags().GetDuration("retry-for")
	if err != nil {
		return client.Config{}, err
	}
	config := client.Config{URLs: strings.Split(urls, ","), Token: token, RetryFor: cmp.Or(retryFor, -1)}
	if path := setting("ca", "RATION_CA"); path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return client.Config{}, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(certificates) {
			return client.Config{}, fmt.Errorf("%s holds no PEM certificate", path)
		}
	}
	return config, nil
}

// dayFlag is a flag that takes a date: command.Flags().Var(&flag, name, usage).
type dayFlag struct {
	day day.Day
	set bool
}

func (f *dayFlag) Set(text string) (err error) {
	f.day, err = day.Parse(text)
	f.set = err == nil
	return err
}

func (f *dayFlag) String() string {
	if !f.set {
		return ""
	}
	return f.day.String()
}

func (f *dayFlag) Type() string { return "date" }
