// Package workload reads, writes and generates traces: timed lists of jobs that
// the simulator and the benchmark replay.
//
// A trace is JSON Lines: a Header, then one Job on each line, in time order.
package workload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"

	"ration/internal/privacy"
)

const (
	// Format is the only value of Header.Trace.
	Format = 1
	// DefaultPatience applies to a job that states none, in seconds.
	DefaultPatience = 24 * 60 * 60

	maxBlocks    = 100_000
	maxLineBytes = 1 << 20
)

// Header describes a run. Blocks 0 to Blocks-1 exist, unspent, at time 0, and
// one more appears every DaySeconds. Jobs before Warmup are not scored.
type Header struct {
	Trace      int     `json:"trace"`
	Name       string  `json:"name"`
	Blocks     int     `json:"blocks"`
	DaySeconds float64 `json:"day_seconds"`
	Cap        Cap     `json:"cap"`
	Warmup     float64 `json:"warmup"`
	// Dataset, if it is set, is the one that the queries are for. Otherwise they are for the synthetic visits.
	Dataset string `json:"dataset,omitempty"`
	// Accounts, if it is set, is how many analysts have an account at any one time. Otherwise all have one throughout.
	Accounts int `json:"accounts,omitempty"`
	// DaysPerYear, if it is set, makes Cap a patient's. Every job is then a query on the synthetic visits.
	DaysPerYear int `json:"days_per_year,omitempty"`
	// PatientShare is the schema's patient_share, which lets counts of patients pay wide charges.
	PatientShare float64 `json:"patient_share,omitempty"`
	// Reserve is the part of every block's cap that one project has. All of it may be wide, up to the patient share.
	Reserve float64 `json:"reserve,omitempty"`
}

// Newest returns the newest block at a time in seconds.
func (h Header) Newest(at float64) int { return h.Blocks - 1 + int(at/h.DaySeconds) }

// Cap is each block's cap, as Rho or as Epsilon and Delta.
type Cap struct {
	Rho     json.Number `json:"rho,omitempty"`
	Epsilon float64     `json:"epsilon,omitempty"`
	Delta   float64     `json:"delta,omitempty"`
}

// Resolve returns the cap as the ledger meters it.
func (c Cap) Resolve() (privacy.Cap, error) {
	if c.Rho != "" {
		return privacy.RhoCap(c.Rho.String())
	}
	return privacy.EpsilonCap(c.Epsilon, c.Delta)
}

// Job is one request. An ID that its analyst has used before is a retry.
type Job struct {
	At      float64 `json:"at"` // seconds
	ID      string  `json:"id"`
	Analyst string  `json:"analyst"`
	// First and Last are block numbers, both included.
	First int `json:"first"`
	Last  int `json:"last"`
	// One of Rho, Epsilon and Error is set. Error needs Header.DaysPerYear.
	Rho      json.Number `json:"rho,omitempty"`
	Epsilon  json.Number `json:"epsilon,omitempty"`
	Error    json.Number `json:"error,omitempty"`
	Patience float64     `json:"patience"` // seconds
	SQL      string      `json:"sql,omitempty"`
	// InProject has the job pay from Header.Reserve.
	InProject bool `json:"in_project,omitempty"`
}

// Read returns a trace's header, and its jobs to be ranged over once. The
// first error ends the jobs and names its line.
func Read(r io.Reader) (Header, iter.Seq2[Job, error], error) {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, maxLineBytes), maxLineBytes)
	if !lines.Scan() {
		return Header{}, nil, errors.Join(errors.New("the trace has no first line"), lines.Err())
	}
	header := Header{DaySeconds: DefaultPatience}
	if err := json.Unmarshal(lines.Bytes(), &header); err != nil {
		return Header{}, nil, fmt.Errorf("line 1 of the trace: %w", err)
	}
	if header.Trace != Format || header.Blocks < 0 || header.Blocks > maxBlocks || header.DaySeconds <= 0 {
		return Header{}, nil, fmt.Errorf(`line 1 of the trace needs "trace": %d, "blocks" up to %d and "day_seconds" above 0`, Format, maxBlocks)
	}
	return header, func(yield func(Job, error) bool) {
		latest := 0.0
		for number := 2; lines.Scan(); number++ {
			if len(bytes.TrimSpace(lines.Bytes())) == 0 {
				continue
			}
			job := Job{Patience: DefaultPatience}
			err := json.Unmarshal(lines.Bytes(), &job)
			if err == nil {
				err = job.check(header, latest)
			}
			if err != nil {
				yield(Job{}, fmt.Errorf("line %d of the trace: %w", number, err))
				return
			}
			latest = job.At
			if !yield(job, nil) {
				return
			}
		}
		if err := lines.Err(); err != nil {
			yield(Job{}, fmt.Errorf("reading the trace: %w", err))
		}
	}, nil
}

func (j Job) check(header Header, latest float64) error {
	switch {
	case j.ID == "" || j.Analyst == "":
		return errors.New(`a job needs an "id" and an "analyst"`)
	case j.At < latest:
		return fmt.Errorf(`"at" is %v, before %v: jobs must be in time order from 0`, j.At, latest)
	case j.First < 0 || j.Last < j.First || j.Last > 2*maxBlocks:
		return fmt.Errorf("blocks %d to %d are not a range", j.First, j.Last)
	case j.Error == "" && (j.Rho == "") == (j.Epsilon == ""):
		return errors.New(`a job needs one of "rho" and "epsilon"`)
	case j.Error != "" && (header.DaysPerYear == 0 || j.Rho != "" || j.Epsilon != ""):
		return errors.New(`"error" takes the place of "rho" or "epsilon", in a trace with "days_per_year"`)
	case j.InProject && !(header.Reserve > 0 && header.Reserve <= 1):
		return errors.New(`"in_project" needs a trace with a "reserve" above 0 and at most 1`)
	case j.Patience < 0:
		return errors.New(`"patience" cannot be negative`)
	case (j.At+j.Patience)/header.DaySeconds > maxBlocks:
		return fmt.Errorf("a trace may last at most %d days, patience included", maxBlocks)
	}
	return nil
}

// Write writes a whole trace.
func Write(w io.Writer, header Header, jobs iter.Seq[Job]) error {
	buffered := bufio.NewWriterSize(w, 1<<16)
	encoder := json.NewEncoder(buffered)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	for job := range jobs {
		if err := encoder.Encode(job); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
