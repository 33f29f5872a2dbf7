// Package bounding works out, without a row, what one patient can put into each operator of a cohort.Program:
// which values each column can have (a Domain), and how many rows there can be (a Count).
//
// A job's price rests on these bounds, and docs/privacy.md has the proof that leads from one to the other. The package reads
// only the program that will run, so no mistake in translating SQL can make a price too low.
package bounding

import (
	"ration/internal/cohort"
	"ration/internal/schema"
)

// Analysis remembers what it has found of each node. Nodes must not change once it has seen them.
type Analysis struct {
	// SplitsNulls narrows the values of a column that may also be NULL, as by day <= COALESCE(last, day). No price rests on that.
	SplitsNulls bool
	// FindsEmpty follows a test that no row passes through the aggregates above it. No price rests on that either. See empty.go.
	FindsEmpty bool
	// HasOpenEnds narrows further, so as to see whether a condition leaves open spans out. No price rests on that either. See infinity.go.
	HasOpenEnds bool
	// KeepsTop lets an end with the top code be max, or any later day up to LastRealEnd, as well as infinity. It is only for DependsOnTopCode.
	KeepsTop    bool
	LastRealEnd int64

	dataset *schema.Dataset
	spend   func(steps int)
	domains map[*cohort.Node][]Domain
	counts  map[asked]Count
	empty   map[*cohort.Node]bool
	// These are nil until Remember is called.
	bounds     map[situation]Domain
	narrowings map[situation]narrowing
	longLists  map[*cohort.Span]int
}

// New returns an analysis of programs that read a dataset. It tells spend of its work, and spend may end it by a panic.
func New(dataset *schema.Dataset, spend func(steps int)) *Analysis {
	return &Analysis{dataset: dataset, spend: spend, domains: map[*cohort.Node][]Domain{}, counts: map[asked]Count{}, empty: map[*cohort.Node]bool{}}
}

// Reads returns each Read under a node, once.
func Reads(root *cohort.Node) (reads []*cohort.Node) {
	for _, node := range Nodes(root) {
		if node.Op == cohort.Read {
			reads = append(reads, node)
		}
	}
	return reads
}

// Nodes returns a node and all those under it, each once.
func Nodes(root *cohort.Node) []*cohort.Node {
	nodes, seen := []*cohort.Node{root}, map[*cohort.Node]bool{}
	for i := 0; i < len(nodes); i++ {
		for _, input := range nodes[i].Inputs {
			if !seen[input] {
				seen[input], nodes = true, append(nodes, input)
			}
		}
	}
	return nodes
}
