package engine

import (
	"ration/internal/cohort"
	"ration/internal/scan"
	"ration/internal/schema"
)

// ProgramOf returns a program that has the totals of a plain scan, on rows whose values the table declares.
func ProgramOf(table *schema.Schema, s *scan.Scan) (*cohort.Program, error) {
	derived := *s
	derived.Where = nil
	checked, err := scan.Check(table, &derived)
	if err != nil {
		return nil, err
	}
	read := &cohort.Node{Table: table.Position, Days: s.Days, Stored: s.Where}
	field := func(column int) *cohort.Expr {
		read.Columns = append(read.Columns, column)
		return cohort.At(len(read.Columns) - 1)
	}
	program := &cohort.Program{Root: read, Scan: &derived}
	for position, isRead := range checked.Reads {
		value := cohort.Number(0)
		if isRead {
			value = field(position)
		}
		program.Columns = append(program.Columns, cohort.Column{Value: value, Size: table.Columns[position].Size()})
	}
	if derived.ReadsDay(table) {
		program.Day = field(scan.DayColumn)
	}
	return program, nil
}
