// Package studytest runs a statistic on made-up patients without a cluster, for tests and benchmarks.
package studytest

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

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
	// Is060 asks for the method of that release.
	Is060 bool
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
	rules := &expr.Rules{Sampler: expr.NewestSampler}
	if c.Is060 {
		rules.Sampler = expr.Sampler060
	}
	return study.New(statistic, inputs, rules)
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
	patients := newPatients(c.Columns)
	return c.RunOn(rho, random, func(pass study.Pass, row study.Row) []float64 {
		if seen != nil {
			seen(pass, row)
		}
		return patients.vector(pass, row)
	})
}

// RunOn is Run for other patients than the call's own. It asks exact what each pass releases of them, before noise.
func (c Call) RunOn(rho float64, random *rand.Rand, exact func(study.Pass, study.Row) []float64) Result {
	method := c.Method()
	var passes []study.Noisy
	for _, pass := range method.Passes() {
		noisy := study.Noisy{Vector: exact(pass, method.Row(passes)), Deviation: pass.Bound / math.Sqrt(2*rho*pass.Share)}
		for i := range noisy.Vector {
			noisy.Vector[i] += noisy.Deviation * random.NormFloat64()
		}
		passes = append(passes, noisy)
	}
	return Result{method.Result(passes), method.Columns()}
}

// Vector returns what a pass releases of some patients, before noise.
func Vector(pass study.Pass, row study.Row, columns []Column) []float64 {
	return newPatients(columns).vector(pass, row)
}
