// Package studytest runs a statistic on made-up patients without a cluster, for tests and benchmarks.
package studytest

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"ration/internal/cohort"
	"ration/internal/cohort/cohorttest"
	"ration/internal/query/expr"
	"ration/internal/query/study"
	"ration/internal/query/syntax"
)

// A Column is an input with each patient's integer.
type Column struct {
	study.Input
	Values []int64
}

// Test returns a column of 0 and 1.
func Test(name string, values []int64) Column {
	levels := []study.Level{{Number: 0, Value: expr.Bool(false)}, {Number: 1, Value: expr.Bool(true)}}
	return Column{study.Input{Name: name, Type: expr.Boolean, High: 1, Scale: 1, Levels: levels}, values}
}

// Number returns a column of whole numbers.
func Number(name string, low, high int64, values []int64) Column {
	return Column{study.Input{Name: name, Type: expr.Integer, Low: low, High: high, Scale: 1}, values}
}

// Text returns a column of positions among some texts.
func Text(name string, texts []string, values []int64) Column {
	c := Column{study.Input{Name: name, Type: expr.Text, High: int64(len(texts) - 1), Scale: 1}, values}
	for i, text := range texts {
		c.Levels = append(c.Levels, study.Level{Number: int64(i), Value: expr.String(text)})
	}
	return c
}

// As returns the column as an argument of a statistic.
func (c Column) As(argument string) Column {
	c.Argument = argument
	return c
}

// A Call is a statistic of some patients.
type Call struct {
	Name     string
	Columns  []Column
	Settings map[string][]float64
}

// Method panics if the call is refused.
func (c Call) Method() study.Method {
	statistic := &syntax.Statistic{Name: c.Name}
	for name, numbers := range c.Settings {
		argument := syntax.Argument{Name: name}
		for _, number := range numbers {
			argument.Items = append(argument.Items, syntax.Item{Expr: &syntax.Expr{Kind: syntax.Number, Text: strconv.FormatFloat(number, 'f', -1, 64)}})
		}
		statistic.Arguments = append(statistic.Arguments, argument)
	}
	var inputs []study.Input
	for _, column := range c.Columns {
		inputs = append(inputs, column.Input)
	}
	return study.New(statistic, inputs)
}

// A Result is a Table with its Columns.
type Result struct {
	study.Table
	Columns []study.Column
}

// At returns a row's cell of a named column.
func (r Result) At(row int, column string) study.Cell {
	return r.Rows[row][slices.IndexFunc(r.Columns, func(c study.Column) bool { return c.Name == column })]
}

// Run returns the statistic with the noise that a rho buys, which may be infinite. It tells seen of each pass, unless that is nil.
func (c Call) Run(rho float64, random *rand.Rand, seen func(pass study.Pass, row study.Row)) Result {
	method := c.Method()
	var passes []study.Noisy
	for _, pass := range method.Passes() {
		row := method.Row(passes)
		if seen != nil {
			seen(pass, row)
		}
		noisy := study.Noisy{Vector: Vector(pass, row, c.Columns), Deviation: pass.Bound / math.Sqrt(2*rho*pass.Share)}
		for i := range noisy.Vector {
			noisy.Vector[i] += noisy.Deviation * random.NormFloat64()
		}
		passes = append(passes, noisy)
	}
	return Result{method.Result(passes), method.Columns()}
}

// Vector returns what a pass releases of some patients, before noise.
func Vector(pass study.Pass, row study.Row, columns []Column) []float64 {
	e := evaluation{known: map[*cohort.Expr][]int64{}}
	for _, column := range columns {
		e.columns = append(e.columns, column.Values)
	}
	for _, added := range slices.Concat(row.Steps...) {
		e.columns = append(e.columns, e.of(added))
	}
	cells, totals := e.of(row.Cell), make([]int64, pass.Cells*pass.Measures())
	values := make([][]int64, len(pass.Sizes))
	for i, size := range pass.Sizes {
		for _, value := range e.of(row.Values[i]) {
			values[i] = append(values[i], min(max(value, 0), int64(size)-1))
		}
	}
	for patient, cell := range cells {
		if cell == cohort.Null {
			continue
		}
		own := totals[pass.Total(min(max(int(cell), 0), pass.Cells-1), study.Patients):]
		own[0]++
		for i := range values {
			own[1+i] += values[i][patient]
		}
	}
	for i, partial := range pass.Partial { // only a pass of one cell has any
		amounts, first, last := values[partial.Value], values[partial.Tests[0]], values[partial.Tests[len(partial.Tests)-1]]
		total := int64(0)
		for patient, cell := range cells {
			total += truth(cell != cohort.Null) * amounts[patient] * first[patient] * last[patient]
		}
		totals[pass.Total(0, len(values)+i)] = total
	}
	vector := make([]float64, pass.Released)
	row.Weigh(func(released, total int, weight int64) { vector[released] += float64(weight) * float64(totals[total]) })
	return vector
}

// evaluation computes expressions for all patients at once.
type evaluation struct {
	columns [][]int64
	known   map[*cohort.Expr][]int64
}

func (v evaluation) of(e *cohort.Expr) []int64 {
	if e.Kind == cohort.Field {
		return v.columns[e.Value]
	} else if v.known[e] != nil {
		return v.known[e]
	}
	values := slices.Repeat([]int64{e.Value}, len(v.columns[0]))
	args, x := make([][]int64, len(e.Args)), make([]int64, len(e.Args))
	shallow := &cohort.Expr{Kind: e.Kind, Spans: e.Spans}
	for i, arg := range e.Args {
		args[i], shallow.Args = v.of(arg), append(shallow.Args, cohort.At(i))
	}
	for patient := 0; e.Kind != cohort.Constant && patient < len(values); patient++ {
		for i := range x {
			x[i] = args[i][patient]
		}
		values[patient] = apply(shallow, x)
	}
	v.known[e] = values
	return values
}

// apply is cohorttest.Value for an expression of its row's columns in their order. It is quicker for the usual kinds.
func apply(e *cohort.Expr, x []int64) int64 {
	switch kind := e.Kind; {
	case slices.Contains(x, cohort.Null) && kind != cohort.Case:
	case kind == cohort.Add:
		return x[0] + x[1]
	case kind == cohort.Subtract:
		return x[0] - x[1]
	case kind == cohort.Multiply:
		return x[0] * x[1]
	case kind == cohort.FloorDivide && x[1] > 0:
		return (x[0] - (x[0]%x[1]+x[1])%x[1]) / x[1]
	case kind == cohort.Divide && x[1] > 0:
		return x[0] / x[1]
	case kind == cohort.Map && x[0] >= e.Spans[0].First && x[0]-e.Spans[0].First < int64(len(e.Spans)) && e.Spans[x[0]-e.Spans[0].First].First == x[0]:
		return e.Spans[x[0]-e.Spans[0].First].Value
	case kind == cohort.AtMost:
		return truth(x[0] <= x[1])
	case kind == cohort.Least:
		return slices.Min(x)
	case kind == cohort.Greatest:
		return slices.Max(x)
	case kind == cohort.Case && len(x) == 3 && x[0] != cohort.Null:
		return x[2-truth(x[0] != 0)]
	}
	return cohorttest.Value(e, x)
}
