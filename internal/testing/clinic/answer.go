package clinic

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"strconv"

	"ration/internal/privacy"
)

// Answer is a decoded answer.
type Answer struct {
	Columns   []string
	Rows      [][]any
	Intervals [][]*[2]*float64
	Unit      string
	Partial   []int
	Noisy     []int
	Notes     []string
}

// DecodeAnswer panics at a field that it does not know.
func DecodeAnswer(text []byte) (a Answer) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	whole := struct {
		*Answer
		Intervals [][]json.RawMessage
	}{Answer: &a}
	if err := decoder.Decode(&whole); err != nil {
		panic(fmt.Sprintf("%v in %s", err, text))
	}
	for _, row := range whole.Intervals {
		intervals := make([]*[2]*float64, len(row))
		for i, ends := range row {
			if json.Unmarshal(ends, &intervals[i]) != nil { // those of a date or a text are left out
				intervals[i] = nil
			}
		}
		a.Intervals = append(a.Intervals, intervals)
	}
	return a
}

// Covers reports whether a cell's interval holds a value, up to float rounding.
func Covers(interval *[2]*float64, value float64) bool {
	slack := 1e-9 * (1 + math.Abs(value))
	return (interval[0] == nil || *interval[0] <= value+slack) && (interval[1] == nil || value-slack <= *interval[1])
}

// Near allows for float rounding.
func Near(a, b float64) bool { return math.Abs(a-b) <= 1e-7*(1+math.Abs(b)) }

// SeedOf returns a fixed seed for each trial.
func SeedOf(trial int) privacy.Seed { return sha256.Sum256([]byte(strconv.Itoa(trial))) }
