package free

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ration/internal/query"
	"ration/internal/schema"
)

// Limits on a shared table. One day of the largest is about 100 kB of JSON for each measure.
const (
	maxSharedCells = 20_000
	maxSharedAxes  = 6
	maxSharedName  = query.MaxCrossTableName
)

// SharedTable describes a shared table: for one day, noisy totals for every combination of classes
// of some columns. Each row falls in exactly one cell, since every column has a class for NULL.
// Its measures are those of a query.CrossTable.
type SharedTable struct {
	// Name is the one spelling of it, such as "sum(cost) by age(18,65), facility". Unless its rows
	// are those of the dataset's first table, it starts with their table's name, as in "labs: count by test".
	Name  string
	Cells int

	schema   *schema.Schema
	axes     []axis // in the order of their columns' names
	summed   int    // a column that is among the axes, if there is more than one measure
	measures int
}

// axis divides a column's codes into classes of consecutive codes.
type axis struct {
	column int
	name   string
	starts []uint32 // of each class: from 0, and up to the code of NULL
}

func (a *axis) classOf(code uint32) int {
	if len(a.starts) > int(a.starts[len(a.starts)-1]) {
		return int(code) // each code is a class
	}
	class, found := slices.BinarySearch(a.starts, code)
	if !found {
		class--
	}
	return class
}

var (
	sharedKinds   = []string{"count", "sum", "variance"} // by their number of measures, less 1
	sharedPattern = regexp.MustCompile(`^(?:count|(sum|variance) ?\( ?(\w+) ?\))(?: by (.+))?$`)
	axisPattern   = regexp.MustCompile(`^(?:left ?\( ?(\w+) ?, ?(\d{1,3}) ?\)|(\w+) ?(\([^()]*\))?) ?(?:, ?|$)`)
)

var errSharedSyntax = errors.New(`write a shared table as count, sum(COLUMN) or variance(COLUMN), and then its columns, as in "count by facility, age(18,65), left(diagnosis,1)"`)

// ParseSharedTable reads a shared table's name. An axis is a column, the first letters of a category, or a
// number with the values at which its bands begin.
func ParseSharedTable(text string, dataset *schema.Dataset) (*SharedTable, error) {
	table := dataset.Tables[0]
	if name, rest, found := strings.Cut(text, ":"); found {
		if table, text = dataset.Table(strings.ToLower(strings.TrimSpace(name))), rest; table == nil {
			return nil, fmt.Errorf("%s has no table %.40q", dataset.Name, name)
		}
	}
	if !table.HasEvents() {
		return nil, fmt.Errorf(`%s has no column for the day, so it can have no shared tables: name a table of events, as in "visits: count"`, table.Name)
	}
	parts := sharedPattern.FindStringSubmatch(strings.ToLower(strings.Join(strings.Fields(text), " ")))
	if parts == nil || len(text) > maxSharedName {
		return nil, errSharedSyntax
	}
	var axes []axis
	for rest := parts[3]; rest != ""; {
		found := axisPattern.FindStringSubmatch(rest)
		if found == nil {
			return nil, errSharedSyntax
		}
		next, err := parseAxis(table, found[1]+found[3], found[2], found[4])
		if err != nil {
			return nil, err
		}
		axes, rest = append(axes, next), rest[len(found[0]):]
	}
	if parts[1] == "" {
		return newSharedTable(table, axes, 0, 1)
	}
	summed := table.Index(parts[2])
	if summed < 0 || !canBeAxis(&table.Columns[summed]) || table.Columns[summed].Type == schema.Category || table.Columns[summed].Size() < 2 {
		return nil, fmt.Errorf("%s has no column of numbers named %.40q", table.Name, parts[2])
	}
	return newSharedTable(table, axes, summed, 1+slices.Index(sharedKinds, parts[1]))
}

func parseAxis(table *schema.Schema, name, letters, bands string) (axis, error) {
	index := table.Index(name)
	if index < 0 || !canBeAxis(&table.Columns[index]) {
		return axis{}, fmt.Errorf("%s has no column %.40q that a shared table can have", table.Name, name)
	}
	c := &table.Columns[index]
	switch {
	case letters != "" && c.Type == schema.Category:
		length, _ := strconv.Atoi(letters) // the pattern allows only a few digits
		return prefixAxis(table, index, length), nil
	case letters != "" || bands != "" && !c.Numeric():
		return axis{}, fmt.Errorf("%s cannot be divided like that: left() is for categories, and bands are for numbers", c.Name)
	case bands == "":
		return wholeAxis(table, index)
	}
	var starts []uint32
	for _, text := range strings.FieldsFunc(bands, func(r rune) bool { return strings.ContainsRune("(), ", r) }) {
		value, err := strconv.ParseFloat(text, 64)
		code := math.Round(value*math.Pow10(c.Places)) - float64(c.Min)
		if err != nil || !(code >= 0 && code < float64(c.Size())) {
			return axis{}, fmt.Errorf("%.40q is not a value of %s", text, c.Name)
		}
		starts = append(starts, uint32(code))
	}
	return bandedAxis(table, index, starts), nil
}

func canBeAxis(c *schema.Column) bool { return c.Type != schema.ID && c.Type != schema.Date }

// wholeAxis gives each code a class. A column may declare billions of them.
func wholeAxis(table *schema.Schema, index int) (axis, error) {
	c := &table.Columns[index]
	switch {
	case c.Size() >= maxSharedCells && c.Numeric():
		return axis{}, fmt.Errorf("%s has too many values: give the values at which its bands begin, as in %[1]s(100,1000)", c.Name)
	case c.Size() >= maxSharedCells:
		return axis{}, fmt.Errorf("%s has too many values for a shared table", c.Name)
	}
	a := axis{column: index, name: c.Name, starts: make([]uint32, c.Size()+1)}
	for code := range a.starts {
		a.starts[code] = uint32(code)
	}
	return a, nil
}

// prefixAxis starts a class wherever a value begins otherwise than the one declared before it.
func prefixAxis(table *schema.Schema, index, letters int) axis {
	c := &table.Columns[index]
	a := axis{column: index, name: fmt.Sprintf("left(%s,%d)", c.Name, letters)}
	for code, value := range c.Values {
		if code == 0 || value[:min(letters, len(value))] != c.Values[code-1][:min(letters, len(c.Values[code-1]))] {
			a.starts = append(a.starts, uint32(code))
		}
	}
	a.starts = append(a.starts, c.Null())
	return a
}

func bandedAxis(table *schema.Schema, index int, starts []uint32) axis {
	c := &table.Columns[index]
	starts = append([]uint32{0, c.Null()}, starts...)
	slices.Sort(starts)
	starts = slices.Compact(starts)
	if len(starts) > int(c.Size()) {
		return axis{index, c.Name, starts}
	}
	var values []string
	for _, code := range starts[1 : len(starts)-1] {
		values = append(values, string(c.AppendText(nil, code)))
	}
	return axis{index, c.Name + "(" + strings.Join(values, ",") + ")", starts}
}

// newSharedTable gives a summed column an axis, if it has none, so that its NULLs are counted apart.
func newSharedTable(table *schema.Schema, axes []axis, summed, measures int) (*SharedTable, error) {
	t := &SharedTable{Name: sharedKinds[measures-1], Cells: 1, schema: table, axes: axes, summed: summed, measures: measures}
	if measures > 1 {
		t.Name += "(" + table.Columns[summed].Name + ")"
		if t.axisOf(summed) < 0 {
			t.axes = append(t.axes, bandedAxis(table, summed, nil))
		}
	}
	slices.SortFunc(t.axes, func(a, b axis) int {
		return strings.Compare(table.Columns[a.column].Name, table.Columns[b.column].Name)
	})
	var names []string
	for i, a := range t.axes {
		t.Cells *= len(a.starts)
		if t.Cells > maxSharedCells || i == maxSharedAxes {
			return nil, fmt.Errorf("a shared table has at most %d columns and %d cells: use fewer columns, or bands", maxSharedAxes, maxSharedCells)
		}
		if t.axisOf(a.column) != i {
			return nil, fmt.Errorf("the shared table names %s twice", table.Columns[a.column].Name)
		}
		if measures == 1 || a.column != summed || len(a.starts) > 2 {
			names = append(names, a.name)
		}
	}
	if names != nil {
		t.Name += " by " + strings.Join(names, ", ")
	}
	if table.Position > 0 {
		t.Name = table.Name + ": " + t.Name
	}
	if len(t.Name) > maxSharedName {
		return nil, errors.New("the shared table has too many bands")
	}
	return t, nil
}

func (t *SharedTable) axisOf(column int) int {
	return slices.IndexFunc(t.axes, func(a axis) bool { return a.column == column })
}

// Position returns that of the table whose rows it counts.
func (t *SharedTable) Position() int { return t.schema.Position }

// HasColumnsOf reports whether two shared tables differ only in how they divide their columns.
func (t *SharedTable) HasColumnsOf(other *SharedTable) bool {
	return t.measures == other.measures && t.summed == other.summed && slices.EqualFunc(t.axes, other.axes, func(a, b axis) bool { return a.column == b.column })
}

// Has reports whether a column is among the shared table's.
func (t *SharedTable) Has(column string) bool { return t.axisOf(t.schema.Index(column)) >= 0 }

// HasHidden reports whether a shared table is of a hidden table, or has a hidden column.
func (t *SharedTable) HasHidden(hidden schema.Hidden) bool {
	isHidden := func(a axis) bool { return hidden.Covers(t.schema.Name, t.schema.Columns[a.column].Name) }
	return hidden.Covers(t.schema.Name, "") || slices.ContainsFunc(t.axes, isHidden)
}
