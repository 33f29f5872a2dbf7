package total

import (
	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/scan"
)

// Rows are what a program's Root yields in one circuit, and what is known of them. A real row is one that the Mask has.
// The slots between real rows may hold anything. Each hint may be left out.
type Rows struct {
	// Mask has one bit, and a row for each slot.
	Mask circuit.Value
	// Columns need only those that the program's Columns and Day name. One whose values have one row is the same in all.
	Columns []integer.Int
	// Most bounds a lane's real rows, unless it is 0.
	Most int
	// Ascending reports whether an expression is never NULL in a real row, and never less than in the real row before.
	Ascending func(*cohort.Expr) bool
	// Ties returns 0, unless an expression is never NULL and never falls from one slot to the next, real or not.
	// Of the slots that share a value, only so many of the last can then be real.
	Ties func(*cohort.Expr) int
	// Alike bounds a lane's real rows that agree on all of some expressions. NULL agrees with NULL.
	Alike func(...*cohort.Expr) int
}

// derived is the derived table in one circuit. Its Mask narrows as the filter, the keys and the limits apply.
type derived struct {
	Rows
	*Plan
	c      *integer.Calculator
	b      *circuit.Builder
	day    integer.Int   // less the scan's first
	values []integer.Int // of the program's Columns, clamped unless they are Listed
	digits []integer.Int // the group by each key
	group  integer.Int   // which those digits make. None of them is NULL in a real row.
}

// Add records the gates that add some rows to the plan's totals. The Calculator's Err tells whether a number was too large.
func (p *Plan) Add(c *integer.Calculator, rows Rows) {
	slots := rows.Mask.Rows()
	if slots == 0 {
		return
	} else if rows.Most <= 0 || rows.Most > slots {
		rows.Most = slots
	}
	d := &derived{Rows: rows, Plan: p, c: c, b: c.Builder(), day: integer.Constant(0)}
	d.derive()
	d.keep(c.Filter(p.program.Scan.Where, d.code))
	d.group = integer.Constant(0)
	for i := range p.program.Scan.Keys {
		key := &p.program.Scan.Keys[i]
		d.digits = append(d.digits, c.Key(key, d.code))
		d.group = d.withDigit(d.group, d.digits[i], key.Groups)
	}
	d.group = d.known(d.group)
	d.limit()
	d.measure()
}

func (d *derived) derive() {
	if days := d.program.Scan.Days; d.program.Day != nil {
		fromFirst := d.c.Eval(d.program.Day, d.Columns).Plus(-int64(days.First))
		d.day = d.known(d.c.Declared(integer.Coded(fromFirst, int64(days.Len()))))
	}
	for _, column := range d.program.Columns {
		x := d.c.Eval(column.Value, d.Columns)
		if !column.Listed {
			x = d.c.Clamp(x, 0, int64(column.Size)-1)
		}
		d.values = append(d.values, x)
	}
}

func (d *derived) code(position int) integer.Code {
	if position == scan.DayColumn {
		return integer.Coded(d.day, int64(d.program.Scan.Days.Len()))
	}
	return integer.Coded(d.values[position], int64(d.program.Columns[position].Size))
}

func (d *derived) keep(passes circuit.Value) { d.Mask = d.b.And(d.Mask, passes) }

// known leaves out the rows in which x is NULL.
func (d *derived) known(x integer.Int) integer.Int {
	d.keep(x.Null.Not())
	x.Null = circuit.No
	return x
}

// withDigit returns the number whose digits are those of an earlier number, and then one more.
func (d *derived) withDigit(earlier, digit integer.Int, radix int) integer.Int {
	shifted := cohort.Apply(cohort.Multiply, cohort.At(0), cohort.Number(int64(radix)))
	return d.c.Eval(cohort.Apply(cohort.Add, shifted, cohort.At(1)), []integer.Int{earlier, digit})
}

// mostAlike bounds a lane's real rows that agree on some expressions.
func (d *derived) mostAlike(list ...*cohort.Expr) int {
	if len(list) == 0 || d.Alike == nil {
		return d.Most
	}
	return min(d.Most, d.Alike(list...))
}

func (d *derived) mostInDay() int {
	if d.program.Day == nil {
		return d.Most
	}
	return d.mostAlike(d.program.Day)
}

// mostInGroup goes by the keys whose group tells their column's value.
func (d *derived) mostInGroup() int {
	var told []*cohort.Expr
	for _, k := range d.program.Scan.Keys {
		switch {
		case len(k.Cases) > 0 || len(k.Bands) > 0:
		case k.Column == scan.DayColumn:
			if d.program.Day != nil {
				told = append(told, d.program.Day)
			}
		case d.program.Columns[k.Column].Listed:
			told = append(told, d.program.Columns[k.Column].Value)
		}
	}
	return d.mostAlike(told...)
}

// mostDifferent bounds the numbers that one lane's real rows have in x.
func (d *derived) mostDifferent(x integer.Int) int {
	if isSteady(x.Bits) {
		return 1
	}
	return int(min(int64(d.Most), x.Most-x.Least+1))
}

// isSteady reports whether a value is known to be the same in all of a lane's rows.
func isSteady(x circuit.Value) bool {
	return x.Rows() == 1 || x.Same(x.Row(0).Broadcast(x.Rows()))
}
