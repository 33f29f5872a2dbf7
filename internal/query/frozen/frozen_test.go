// Package frozen pins the samplers that stored folders and vaults can name. Its records were written by the code of
// release 0.5.0, and must never be written again. journal/samplers.md says how they were chosen.
package frozen

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"ration/internal/cohort"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/slicing"
)

// job is what a charge pins.
type job struct {
	SQL     string       // or the name of a shared table, if Buys is set
	Buys    bool         `json:",omitempty"`
	Limits  query.Limits `json:",omitzero"`
	Sampler uint32
	Waited  bool `json:",omitempty"`
	Days    day.Range
	Cost    privacy.Rho
	Slice   []byte `json:",omitempty"`
	Noises  []privacy.Noise
}

// outcome is what must follow from a job.
type outcome struct {
	Plan, Answer string // the first bytes of their hashes
	// Oldest is the oldest sampler whose answers the job could reuse.
	Oldest uint32
}

type record struct {
	Schema string // names a file
	job
	Whole *job `json:",omitempty"` // is set if the job is an excerpt of it
	Want  outcome
}

func (j *job) plan(dataset *schema.Dataset) (*query.Plan, error) {
	charge := query.Charge{Sampler: j.Sampler, Days: j.Days, Noises: j.Noises, Waited: j.Waited, Cost: j.Cost, Slice: slicing.Slice(j.Slice)}
	if j.Buys {
		table, err := free.ParseSharedTable(j.SQL, dataset)
		if err != nil {
			return nil, err
		}
		return table.PrepareCharged(charge)
	}
	statement, err := query.Parse(j.SQL)
	if err != nil {
		return nil, err
	}
	return query.PrepareCharged(statement.Within(j.Limits), dataset, charge)
}

func (j *job) answer(dataset *schema.Dataset) (*query.Plan, []byte, error) {
	plan, err := j.plan(dataset)
	if err != nil {
		return nil, nil, err
	}
	rows, exact := rowsOf(dataset, j.Days), make([]*scan.Partial, len(plan.Parts()))
	for i, part := range plan.Parts() {
		if exact[i], err = cohort.Run(dataset.Tables, programOf(part, dataset), rows); err != nil {
			return nil, nil, err
		}
	}
	return plan, plan.ReleaseParts(exact, sha256.Sum256([]byte(j.SQL)), []byte("loads")), nil
}

// programOf returns a plan's program. That of a plain scan only reads its table.
func programOf(plan *query.Plan, dataset *schema.Dataset) *cohort.Program {
	if plan.Program != nil {
		return plan.Program
	}
	read := &cohort.Node{Op: cohort.Read, Table: plan.Reads()[0].Table, Days: plan.Scan.Days, Columns: []int{scan.DayColumn}}
	program := &cohort.Program{Root: read, Day: cohort.At(0), Scan: plan.Scan}
	for i, c := range dataset.Tables[read.Table].Columns {
		read.Columns, program.Columns = append(read.Columns, i), append(program.Columns, cohort.Column{Value: cohort.At(i + 1), Size: c.Size()})
	}
	return program
}

func (r *record) excerpt(dataset *schema.Dataset) (*query.Plan, []byte, error) {
	whole, answer, err := r.Whole.answer(dataset)
	if err != nil {
		return nil, nil, err
	}
	plan, err := r.plan(dataset)
	if err == nil {
		answer, err = free.Excerpt(plan, whole, answer)
	}
	return plan, answer, err
}

func (r *record) outcome(dataset *schema.Dataset) (got outcome, err error) {
	run := r.answer
	if r.Whole != nil {
		run = r.excerpt
	}
	plan, answer, err := run(dataset)
	if err != nil {
		return got, err
	}
	got = outcome{Plan: fmt.Sprintf("%.6x", plan.Hash()), Answer: fmt.Sprintf("%.6x", sha256.Sum256(answer)), Oldest: 1}
	for got.Oldest < r.Want.Oldest && plan.Mends(got.Oldest) { // a later release may trust fewer
		got.Oldest++
	}
	return got, nil
}

func decode[T any](t *testing.T, text []byte) *T {
	value := new(T)
	if err := json.Unmarshal(text, value); err != nil {
		t.Fatal(err)
	}
	return value
}

func read(t *testing.T, name string) []byte {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

// A failure here means that a job which an earlier release charged would get other bytes from this one, or none.
func TestReleasedSamplersNeverChange(t *testing.T) {
	datasets := map[string]*schema.Dataset{}
	for line := range bytes.Lines(read(t, "answers.jsonl")) {
		r := decode[record](t, line)
		if datasets[r.Schema] == nil {
			datasets[r.Schema] = decode[schema.Dataset](t, read(t, r.Schema+".json"))
		}
		if got, err := r.outcome(datasets[r.Schema]); err != nil || got != r.Want {
			t.Errorf("sampler %d, on %s: %s\ngot %+v and the error %v, want %+v", r.Sampler, r.Schema, r.SQL, got, err, r.Want)
		}
	}
}
