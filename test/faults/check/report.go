package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const examplesPerRule = 3

// Report says what was checked, and which rules were broken.
type Report struct {
	Violations map[string]int // by rule
	Examples   []string
	Counts     map[string]int // of jobs, of their outcomes, and of what each rule had to look at
	Faults     map[string]int // by name
	Reasons    map[string]int // by code
	// LongestHold bounds the life of any hold that was seen to be abandoned, and
	// LongestHoldWithMajority the part of it since every shard last had a majority.
	LongestHold, LongestHoldWithMajority time.Duration
}

func newReport() Report {
	return Report{Violations: map[string]int{}, Counts: map[string]int{}, Faults: map[string]int{}, Reasons: map[string]int{}}
}

func (r *Report) violate(rule, message string) {
	if r.Violations[rule]++; r.Violations[rule] <= examplesPerRule {
		r.Examples = append(r.Examples, rule+": "+message)
	}
}

// Sum adds up the reports of several runs.
func Sum(reports ...Report) Report {
	sum := newReport()
	add := func(to, from map[string]int) {
		for name, count := range from {
			to[name] += count
		}
	}
	for _, r := range reports {
		add(sum.Violations, r.Violations)
		add(sum.Counts, r.Counts)
		add(sum.Faults, r.Faults)
		add(sum.Reasons, r.Reasons)
		sum.Examples = append(sum.Examples, r.Examples...)
		sum.LongestHold, sum.LongestHoldWithMajority = max(sum.LongestHold, r.LongestHold), max(sum.LongestHoldWithMajority, r.LongestHoldWithMajority)
	}
	return sum
}

// Total adds up counts.
func Total(counts map[string]int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// Headline gives the main figures in one line.
func (r Report) Headline() string {
	return fmt.Sprintf("%d violations in %d jobs under %d faults; longest abandoned hold %v (%v with a majority)", Total(r.Violations),
		r.Counts["jobs"], Total(r.Faults), r.LongestHold.Round(time.Millisecond), r.LongestHoldWithMajority.Round(time.Millisecond))
}

func (r Report) String() string {
	line := func(title string, counts map[string]int) string {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			parts = append(parts, fmt.Sprint(name, " ", counts[name]))
		}
		return title + ": " + strings.Join(parts, ", ")
	}
	lines := []string{line("checked", r.Counts), line("faults", r.Faults), line("reasons", r.Reasons)}
	if len(r.Violations) > 0 {
		lines = append(append(lines, line("VIOLATIONS", r.Violations)), r.Examples...)
	}
	return strings.Join(append(lines, r.Headline()), "\n")
}
