package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestASecondFileIsNotTakenInPlaceOfTheFirst(t *testing.T) {
	for _, line := range []string{
		"erase visits --patients a.csv --patients b.csv", "patient merge visits --pairs a.csv --pairs b.csv",
		"patient merge visits --pairs c.csv --erase a.csv --erase b.csv",
	} {
		command, flags, _ := newRoot().Find(strings.Fields(line))
		if err := command.ParseFlags(flags); !strings.Contains(fmt.Sprint(err), "has a.csv already") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}
