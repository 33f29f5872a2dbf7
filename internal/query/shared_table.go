package query

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ration/internal/canonical"
	"ration/internal/column"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// Limits on a shared table. One day of the largest is about 100 kB of JSON for each measure.
const (
	maxSharedCells = 20_000
	maxSharedAxes  = 6
	maxSharedName  = 1000
)

// SharedTable describes a shared table: for one day, noisy totals for every combination of classes
// of some columns. Each row falls in exactly one cell, since every column has a class for NULL.
//
// Its measures are the count, then the sum of y = 2·code − width over one column's codes from
// 0 to width, then the sum of 2y² − width². Those are the statistics of a paid variance.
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
	case bands == "" && c.Size() >= maxSharedCells:
		return axis{}, fmt.Errorf("%s has too many values: give the values at which its bands begin, as in %[1]s(100,1000)", c.Name)
	case bands == "":
		return wholeAxis(table, index), nil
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

func wholeAxis(table *schema.Schema, index int) axis {
	c := &table.Columns[index]
	a := axis{column: index, name: c.Name, starts: make([]uint32, c.Size()+1)}
	for code := range a.starts {
		a.starts[code] = uint32(code)
	}
	return a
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
		return wholeAxis(table, index)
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

// reach returns the most that a row adds to a measure, in size.
func (t *SharedTable) reach(measure int) float64 {
	reach := 1.0
	for range measure {
		reach *= float64(t.width())
	}
	return reach
}

func (t *SharedTable) width() int64 { return int64(t.schema.Columns[t.summed].Size()) - 1 }

// Prepare plans and prices the job that buys the shared table for one day.
func (t *SharedTable) Prepare(of day.Day, cost privacy.Rho) (plan *Plan, err error) {
	defer syntax.Catch("", &err)
	p := t.plan(of)
	p.price(privacy.Ask{Rho: json.Number(cost.String())}, p.timePrice())
	return p.Plan, nil
}

// PrepareCharged is the package's PrepareCharged, for a shared table.
func (t *SharedTable) PrepareCharged(charge Charge) (plan *Plan, err error) {
	defer syntax.Catch("", &err)
	p := t.plan(charge.Days.First)
	covers := func(noise privacy.Noise, s statistic) bool {
		return noise.Sensitivity == s.sensitivity.Bound(noise.Mechanism) && noise.Days >= s.sensitivity.Days
	}
	if charge.Sampler != Sampler || charge.Days != p.Days || !slices.EqualFunc(charge.Noises, p.statistics, covers) {
		return nil, errOtherNoise
	}
	p.Noises, p.Scan.Jitter = charge.Noises, p.timePrice().Jitter(charge.Cost)
	return p.Plan, nil
}

func (t *SharedTable) plan(of day.Day) *planner {
	p := &planner{tree: &syntax.Select{}}
	p.steps, p.Plan = stepsFor(t.schema), &Plan{
		table: t.schema, digest: sha256.Sum256([]byte("shared table: " + t.Name)), rules: expr.Rules{Sampler: Sampler}, Days: day.Range{First: of, Last: of},
	}
	p.source = storedRows{p}
	p.shared, p.where, p.Scan = t, everyRow, &column.Scan{Days: p.Days}
	for _, a := range t.axes {
		key := column.Key{Column: a.column, Groups: len(a.starts)}
		if null := a.starts[len(a.starts)-1]; int(null) >= len(a.starts) {
			for class, start := range a.starts[:len(a.starts)-1] {
				key.Bands = appendBand(key.Bands, column.Span{First: start, Last: a.starts[class+1] - 1}, uint32(class))
			}
			key.Bands = append(key.Bands, column.Band{First: null, Last: null, Group: uint32(len(a.starts) - 1)})
		}
		p.Scan.Keys = append(p.Scan.Keys, key)
	}
	p.merged = mergedDays(t.schema.Unit, p.Days, nil)
	p.countOf(everyRow)
	if t.measures > 1 {
		// The count of rows that are not NULL is a measure of its own, so a cell for NULL sums to 0.
		width := t.width()
		rows := p.measure(column.Measure{Kind: column.Count, Where: column.In(t.summed, column.Span{Last: uint32(width)})})
		sum := p.measure(column.Measure{Kind: column.Sum, Where: everyRow, Column: t.summed})
		p.statistic([]term{{rows, 0, product(-1, width)}, {sum, 0, product(1, 2)}}, p.perRow(t.reach(1)))
		if t.measures > 2 {
			squares := p.measure(column.Measure{Kind: column.SumOfSquares, Where: everyRow, Column: t.summed})
			p.statistic([]term{{rows, 0, product(width, width)}, {sum, 0, product(-8, width)}, {squares, 0, product(1, 8)}}, p.perRow(t.reach(2)))
		}
	}
	p.Cells = t.Cells * len(p.Scan.Measures)
	p.weigh()
	p.Work.AnswerBytes += int64(maxSharedName + t.Cells*t.measures*totalBytes)
	p.Work.ReleaseBytes += answerCopies * p.Work.AnswerBytes
	return p
}

// encodeSharedTable writes a shared table's noisy cells as an answer with one row for each measure.
func (r *result) encodeSharedTable() []byte {
	text := canonical.AppendString([]byte(`{"columns":[`), r.shared.Name)
	text = append(text, `],"rows":[`...)
	for _, cells := range r.noisy {
		text = append(text, '[')
		for _, cell := range cells {
			// A JSON reader keeps only a double, and the noise is far above its last digit.
			text = append(canonical.AppendFloat(text, cell.Float64()), ',')
		}
		text = append(closeList(text), ',')
	}
	text = append(closeList(text), `,"intervals":[],"unit":`...)
	return append(canonical.AppendString(text, r.unit()), '}')
}

// Totals holds one day's noisy cells of a shared table, by measure.
type Totals [][]float64

// Read returns the cells in the answer of a job that bought the shared table. The job may have been
// planned under an earlier schema, as bought was. Values that are new since then count 0.
func (t *SharedTable) Read(answer []byte, bought *SharedTable) (Totals, error) {
	var read struct{ Rows Totals }
	if err := json.Unmarshal(answer, &read); err != nil {
		return nil, err
	}
	classes, ok := t.classesOf(bought)
	if !ok || len(read.Rows) != t.measures || slices.ContainsFunc(read.Rows, func(row []float64) bool { return len(row) != bought.Cells }) {
		return nil, fmt.Errorf("the answer is not of the shared table %s", t.Name)
	}
	totals := make(Totals, t.measures)
	for measure := range totals {
		totals[measure] = make([]float64, t.Cells)
	}
	for old := range bought.Cells {
		cell, stride := 0, 1
		for i, rest := len(classes)-1, old; i >= 0; i-- {
			cell += stride * classes[i][rest%len(classes[i])]
			rest, stride = rest/len(classes[i]), stride*len(t.axes[i].starts)
		}
		for measure := range totals {
			totals[measure][cell] = read.Rows[measure][old]
		}
	}
	return totals, nil
}

// CanRead reports whether Read takes the shared table as it was under another revision of the schema.
func (t *SharedTable) CanRead(bought *SharedTable) bool {
	_, ok := t.classesOf(bought)
	return ok
}

// classesOf returns, for each class of each of an older shared table's axes, the class of t with the same
// rows. It reports false unless each has one to itself.
func (t *SharedTable) classesOf(old *SharedTable) (classes [][]int, ok bool) {
	if old.Name != t.Name {
		return nil, false
	}
	for i, a := range old.axes {
		was, now := &old.schema.Columns[a.column], &t.schema.Columns[t.axes[i].column]
		if was.Type != now.Type || was.Min != now.Min || was.Max != now.Max || was.Places != now.Places {
			return nil, false
		}
		moved := make([]int, len(a.starts))
		for class := range moved {
			moved[class] = class
		}
		if !slices.Equal(was.Values, now.Values) {
			codeOf := now.Coder()
			for code, value := range was.Values {
				newCode, declared := codeOf(value)
				class, newClass := a.classOf(uint32(code)), t.axes[i].classOf(newCode)
				if !declared || a.starts[class] != uint32(code) && moved[class] != newClass {
					return nil, false
				}
				moved[class] = newClass
			}
			moved[len(moved)-1] = len(t.axes[i].starts) - 1
		}
		if len(slices.Compact(slices.Sorted(slices.Values(moved)))) < len(moved) {
			return nil, false
		}
		classes = append(classes, moved)
	}
	return classes, true
}
