package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// takeEachFileOnce has the flags that name one file refuse a second, which would silently take the first one's place.
func takeEachFileOnce(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(flag); strings.EqualFold(kind, "file") && flag.Value.Type() == "string" {
			flag.Value = &onlyValue{Value: flag.Value}
		}
	})
	for _, child := range command.Commands() {
		takeEachFileOnce(child)
	}
}

type onlyValue struct {
	pflag.Value
	isSet bool
}

func (v *onlyValue) Set(text string) error {
	if v.isSet && text != v.String() {
		return fmt.Errorf("it takes one file, and has %s already: run the command once for each", v.String())
	}
	v.isSet = true
	return v.Value.Set(text)
}
