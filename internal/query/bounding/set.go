package bounding

import "strings"

// set is a set of a row's columns. It has one byte for each, so it can be a map's key, and slicing it gives one side of a join.
type set string

const absent, present = "-", "x"

func noColumns(width int) set { return set(strings.Repeat(absent, width)) }

func allColumns(width int) set { return set(strings.Repeat(present, width)) }

func (s set) has(position int) bool { return s[position] == present[0] }

func (s set) with(position int) set { return s[:position] + present + s[position+1:] }

func (s set) isEmpty() bool { return !strings.Contains(string(s), present) }

func (s set) positions() (positions []int) {
	for position := range len(s) {
		if s.has(position) {
			positions = append(positions, position)
		}
	}
	return positions
}

func (s set) union(other set) set { return s.marked(other, present[0]) }

func (s set) without(other set) set { return s.marked(other, absent[0]) }

func (s set) marked(other set, mark byte) set {
	marks := []byte(s)
	for position := range len(other) {
		if other.has(position) {
			marks[position] = mark
		}
	}
	return set(marks)
}
