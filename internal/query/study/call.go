package study

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// MaxLevels bounds the values of a category, and the groups of a result.
const MaxLevels = 100

// An Input is an expression of a patient's row, as an integer from Low to High.
type Input struct {
	Argument, Name string
	Offset         int
	Type           expr.Type
	Low, High      int64
	Scale          int64 // the units in 1
	// IsConcept says that the integer is an ID, and no amount.
	IsConcept bool
	// IsChoice says that a number is one of a few weights, each of which gets a coefficient of its own.
	IsChoice bool
	// Levels are its values in order of number, or nil if there are over MaxLevels.
	Levels []Level
	// ShowsNull says that the schema or the query expects NULLs, so that they get a row. Any stored column MayBeNull.
	MayBeNull, ShowsNull bool

	value *cohort.Expr
	is060 bool
}

func (in *Input) isCategory() bool { return in.Type == expr.Text || in.IsConcept || in.IsChoice }

// A Level is one value of an Input.
type Level struct {
	Number int64
	Value  expr.Value
}

var methods = map[string]func(*call) Method{
	"table_one": newTableOne, "incidence_rate": newRates, "kaplan_meier": newCurves, "adjusted_effect": newEffect,
	"logistic_regression": newRegression(newLogistic), "poisson_regression": newRegression(newPoisson), "linear_regression": newRegression(newLinear),
}

// methods060 are in the files that end in 060. They serve only jobs that were charged under that release, which must keep their bytes.
var methods060 = map[string]func(*call) Method{
	"table_one": newTableOne060, "incidence_rate": newRates060, "kaplan_meier": newCurves060, "adjusted_effect": newEffect060,
	"logistic_regression": newRegression060(newLogistic), "poisson_regression": newRegression060(newPoisson), "linear_regression": newRegression060(newLinear),
}

// New returns the Method of a statistic with some inputs. It reports faults through syntax.Refuse.
func New(statistic *syntax.Statistic, inputs []Input, rules *expr.Rules) Method {
	return (&call{Statistic: statistic, inputs: slices.Clone(inputs), is060: !rules.Has(expr.Sampler070)}).method()
}

// ColumnsOf returns the Columns of New's Method. It needs only the inputs' names and types, since their ranges can follow from a job's days.
func ColumnsOf(statistic *syntax.Statistic, inputs []Input) []Column {
	c := &call{Statistic: statistic, isOutline: true}
	for _, in := range inputs {
		in.Low, in.High, in.Levels = 0, 1, []Level{{Value: expr.Null}}
		c.inputs = append(c.inputs, in)
	}
	return c.method().Columns()
}

func (c *call) method() Method {
	c.known = map[string]bool{}
	for i := range c.inputs {
		c.inputs[i].value, c.inputs[i].is060 = cohort.At(i), c.is060
	}
	newMethod := methods[c.Name]
	if c.is060 {
		newMethod = methods060[c.Name]
	}
	method := newMethod(c)
	for _, argument := range c.Arguments {
		if !c.known[argument.Name] {
			syntax.Refuse(syntax.BadSyntax, argument.Offset, "%s has no such argument: use %s", c.Name, strings.Join(slices.Sorted(maps.Keys(c.known)), ", "))
		}
	}
	names := map[string]bool{}
	for _, column := range method.Columns() {
		if names[column.Name] {
			syntax.Refuse(syntax.AmbiguousName, c.Offset, "the result would have two columns named %.80q: rename the group's with AS", column.Name)
		}
		names[column.Name] = true
	}
	return method
}

// call hands a statistic's arguments to its Method.
type call struct {
	*syntax.Statistic
	inputs []Input
	known  map[string]bool // the arguments that the Method has asked for
	// isOutline says that each input has been given one level and a range of 0 to 1.
	isOutline bool
	is060     bool
}

func (c *call) argument(name string) *syntax.Argument {
	c.known[name] = true
	if i := slices.IndexFunc(c.Arguments, func(a syntax.Argument) bool { return a.Name == name }); i >= 0 {
		return &c.Arguments[i]
	}
	return nil
}

// list returns an argument's inputs, which may be none.
func (c *call) list(name string) []Input {
	if a := c.argument(name); a != nil && a.IsSetting() {
		syntax.Refuse(syntax.WrongType, a.Offset, "%s is a column of the rows, or an expression of them, and not a number", name)
	}
	return slices.DeleteFunc(slices.Clone(c.inputs), func(in Input) bool { return in.Argument != name })
}

// optional returns an argument's only input, or nil.
func (c *call) optional(name string) *Input {
	list := c.list(name)
	if len(list) > 1 {
		syntax.Refuse(syntax.WrongType, list[1].Offset, "%s takes one value, and no list", name)
	} else if len(list) == 0 {
		return nil
	}
	return &list[0]
}

func (c *call) required(name, meaning string) *Input {
	input := c.optional(name)
	if input == nil {
		syntax.Refuse(syntax.BadSyntax, c.Offset, "%s needs the argument %s, which is %s", c.Name, name, meaning)
	}
	return input
}

// numbers returns a setting, which may be empty.
func (c *call) numbers(name string) (numbers []float64) {
	a := c.argument(name)
	if a == nil {
		return nil
	}
	const most = 1e12
	for _, item := range a.Items {
		number, err := strconv.ParseFloat(item.Expr.Text, 64)
		if !a.IsSetting() || err != nil || number > most {
			syntax.Refuse(syntax.WrongType, item.Expr.Offset, "%s takes only numbers that are written out, of up to 12 digits", name)
		}
		numbers = append(numbers, number)
	}
	return numbers
}

// whole returns a setting that is a whole number from 1.
func (c *call) whole(name string, usual int64) int64 {
	numbers := c.numbers(name)
	if numbers == nil {
		return usual
	}
	if len(numbers) > 1 || numbers[0] < 1 || numbers[0] != math.Floor(numbers[0]) {
		syntax.Refuse(syntax.WrongType, c.argument(name).Offset, "%s is one whole number, from 1", name)
	}
	return int64(numbers[0])
}

func (in *Input) mustBeTest() *Input {
	if in != nil && in.Type != expr.Boolean {
		syntax.Refuse(syntax.WrongType, in.Offset, "%s must be true or false: write a condition, such as arm = 1 or outcome_date IS NOT NULL", in.Argument)
	}
	return in
}

// followUp is how long each patient was followed, and whether that ended in the event.
type followUp struct {
	time, event *Input
	until       int64 // the longest that counts, in days
}

// What the arguments of a followUp are.
const timeMeaning, eventMeaning = "each patient's days of follow-up", "true if follow-up ended in the outcome"

func (c *call) followUp() followUp {
	return c.followUpOf(c.required("time", timeMeaning), c.required("event", eventMeaning).mustBeTest())
}

func (c *call) followUpOf(time, event *Input) followUp {
	const mostDays = 50_000
	f := followUp{time: time, event: event}
	if !f.time.Type.IsNumber() || f.time.Scale != 1 {
		syntax.Refuse(syntax.WrongType, f.time.Offset, "time is a whole number of days: subtract two dates, or use ROUND")
	}
	if f.until = c.whole("until", max(1, f.time.High)); f.until > mostDays {
		syntax.Refuse(syntax.NeedsBound, f.time.Offset, "follow-up could last over %d days: say when it ends, as in until => 1095", mostDays)
	}
	return f
}

// isKnown is a test that the patient has a time that is not negative, and an event that is not NULL.
func (f followUp) isKnown() *cohort.Expr {
	return apply(cohort.And, apply(cohort.AtMost, number(0), f.time.value), isGiven(f.event.value))
}

// endsInTime is a test that follow-up was not cut short at until.
func (f followUp) endsInTime() *cohort.Expr {
	return apply(cohort.AtMost, f.time.value, number(f.until))
}

// hasEvent is a test that the event came by until.
func (f followUp) hasEvent() *cohort.Expr { return apply(cohort.And, f.event.value, f.endsInTime()) }

// unnamed is the name of an expression that was given none.
const unnamed = "?column?"

// covariates returns the inputs that are to be described or adjusted for.
func (c *call) covariates() []Input {
	list := c.list(syntax.Covariates)
	for _, in := range list {
		if in.Name == unnamed {
			syntax.Refuse(syntax.BadSyntax, in.Offset, "this characteristic needs a name: add one with AS")
		} else if in.Type == expr.Date {
			syntax.Refuse(syntax.WrongType, in.Offset, "%.80q is a date: take its year, or the days from another", in.Name)
		}
	}
	return list
}

// A ruler reads a number as a count of steps above its least value, from 0 to steps.
type ruler struct{ step, steps int64 }

func rulerOf(in *Input, mostSteps int64) ruler {
	const mostWidth = 1 << 40
	width := max(1, in.High-in.Low)
	if width > mostWidth {
		syntax.Refuse(syntax.NeedsBound, in.Offset, "%.80q has so wide a range that its result would be only noise: bound it with LEAST and GREATEST", in.Name)
	}
	step := (width + mostSteps - 1) / mostSteps
	if !in.is060 {
		step |= 1 // so that no value lies halfway, and rounding has no direction
	}
	return ruler{step, (width + step - 1) / step}
}

func (r ruler) count(in *Input) *cohort.Expr {
	return apply(cohort.FloorDivide, apply(cohort.Add, in.value, number(r.step/2-in.Low)), number(r.step))
}

var (
	apply, number = cohort.Apply, cohort.Number
	null          = cohort.Number(cohort.Null)
)

func isGiven(e *cohort.Expr) *cohort.Expr { return apply(cohort.Not, apply(cohort.IsNull, e)) }

func choose(test, then, otherwise *cohort.Expr) *cohort.Expr {
	return apply(cohort.Case, test, then, otherwise)
}

func plus(a, b *cohort.Expr) *cohort.Expr  { return apply(cohort.Add, a, b) }
func times(a, b *cohort.Expr) *cohort.Expr { return apply(cohort.Multiply, a, b) }

// over divides, and rounds towards 0.
func over(e *cohort.Expr, divisor int64) *cohort.Expr {
	return apply(cohort.Divide, e, number(divisor))
}

// nearest divides a number that is not negative, and rounds.
func nearest(e *cohort.Expr, divisor int64) *cohort.Expr {
	return over(plus(e, number(divisor/2)), divisor)
}

// clamp also takes Null to low.
func clamp(e *cohort.Expr, low, high int64) *cohort.Expr {
	return apply(cohort.Least, apply(cohort.Greatest, e, number(low)), number(high))
}

// sum adds in pairs, so that its depth is small.
func sum(terms []*cohort.Expr) *cohort.Expr {
	if len(terms) == 1 {
		return terms[0]
	}
	return plus(sum(terms[:len(terms)/2]), sum(terms[len(terms)/2:]))
}

// digits returns high·size + low.
func digits(high *cohort.Expr, size int, low *cohort.Expr) *cohort.Expr {
	return apply(cohort.Add, apply(cohort.Multiply, high, number(int64(size))), low)
}
