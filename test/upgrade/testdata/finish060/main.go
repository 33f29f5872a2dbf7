// This program is built within the source of release 0.6.0. It reads charged jobs in JSON, and prints those that the release could not finish.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"ration/internal/query"
	"ration/internal/schema"
	"ration/internal/slicing"
)

type job struct {
	Dataset *schema.Dataset
	SQL     string
	Charge  query.Charge
	Slice   []byte // a slice is no text
	Hash    string
}

func (j job) plan() error {
	statement, err := query.Parse(j.SQL)
	if err != nil {
		return err
	}
	j.Charge.Slice = slicing.Slice(j.Slice)
	plan, err := query.PrepareCharged(statement, j.Dataset, j.Charge)
	if err == nil && fmt.Sprintf("%x", plan.Hash()) != j.Hash {
		return errors.New("it has another plan")
	}
	return err
}

func main() {
	for jobs := json.NewDecoder(os.Stdin); ; {
		var j job
		if err := jobs.Decode(&j); err == io.EOF {
			return
		} else if err != nil {
			log.Fatal(err)
		}
		if err := j.plan(); err != nil {
			fmt.Printf("%q on %s: %v\n", j.SQL, j.Dataset.Name, err)
		}
	}
}
