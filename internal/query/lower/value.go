package lower

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/bounding"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// value is an SQL value as a program computes it: an integer or NULL, and what that integer means.
type value struct {
	number *cohort.Expr
	encoding
}

// encoding says what an integer means. A boolean is 0 or 1, and a date is its day.Day.
//
// A patient's ID is 1, since a program sees one patient at a time. It can still be NULL, after an outer join.
type encoding struct {
	role tree.Role
	// scale is the number of units in 1. A cost in cents has 100, and days / 365.0 has 365.
	scale int64
	// texts is set for a text, whose integer is a position in it.
	texts *dictionary
	// cut is set if digits were dropped, as from a quotient of two columns.
	cut bool
	// denominator bounds that of the true value, if it was cut. It is 0 if no bound is known, and can be too low beside a slop.
	denominator float64
	// slop bounds the error of a cut value that is not simply the true one with its last digits dropped. See slop.go.
	slop float64
	// stretch is by how much constants have multiplied that error, or 0 if they have not.
	stretch float64
	// ofFunction is set if the result of a function such as LOG was among what was cut.
	ofFunction bool
	// cancels is set if cut terms have been added up. Nothing else can move a value off 0.
	cancels bool
	// loss is 0 unless a cut has left fewer than three digits of some result of a function. It is then the error that this can cause. See faint.go.
	loss float64
	// shifted is set if such a result has been added to something, so that what it lost no longer lies next to 0.
	shifted bool
	// vanished and round follow such results to the ties that they could break. See vanished.go.
	vanished vanished
	round    int64
	// grows is set for a count or a sum of a patient's rows, whose domain is far wider than its usual values.
	grows bool
	// end is set for a compact end of a span, whose integer end.Max stands for infinity. See infinity.go.
	end *schema.Column
}

var whole = encoding{scale: 1}

var thePatient = value{always, encoding{role: tree.Patient, scale: 1}}

// finestScale has the nine decimal places that are kept of a number which is not exact.
const finestScale = 1_000_000_000

// coarsestScale has the five that are kept if it can be huge.
const coarsestScale = 100_000

// dictionary is a list of different texts.
type dictionary struct {
	list      []string
	isSorted  bool
	positions map[string]int // made on first use, and only if the list is not sorted
}

func sortedDictionary(texts []string) *dictionary {
	slices.Sort(texts)
	return &dictionary{list: slices.Compact(texts), isSorted: true}
}

func (d *dictionary) find(text string) (position int, found bool) {
	if d.isSorted {
		return slices.BinarySearch(d.list, text)
	}
	if d.positions == nil {
		d.positions = make(map[string]int, len(d.list))
		for i, listed := range d.list {
			d.positions[listed] = i
		}
	}
	position, found = d.positions[text]
	return position, found
}

// named returns the part of a domain that has a meaning. A code that a later revision of the schema declares has none.
func (e encoding) named(domain bounding.Domain) bounding.Domain {
	if e.texts == nil {
		return domain
	}
	listed := bounding.Between(0, int64(len(e.texts.list))-1)
	listed.Null = domain.Null
	return domain.Within(listed)
}

func (e encoding) decode(number int64) expr.Value {
	if e.texts != nil {
		return expr.String(e.texts.list[number])
	}
	return expr.Fraction(number, e.scale)
}

// encode returns the nearest integer to a value, and whether that is exact.
func (e encoding) encode(v expr.Value) (number int64, exact bool) {
	switch {
	case v.IsNull():
		return cohort.Null, true
	case e.texts != nil:
		position, found := e.texts.find(v.Text())
		return int64(position), found
	}
	number = expr.Round(expr.Multiply(v, expr.Whole(e.scale))).Int()
	return number, expr.Compare(e.decode(number), v) == 0
}

// encodingFor returns an encoding that holds some values of one type, exactly if it can.
func encodingFor(t expr.Type, values []expr.Value) encoding {
	values = slices.DeleteFunc(slices.Clone(values), expr.Value.IsNull)
	if t == expr.Text || t == expr.Untyped {
		texts := make([]string, len(values))
		for i, v := range values {
			texts[i] = v.Text()
		}
		return encoding{scale: 1, texts: sortedDictionary(texts)}
	}
	e, largest := whole, 0.0
	for _, v := range values {
		largest = max(largest, math.Abs(v.Float()))
		if _, denominator, exact := v.Exact(); exact && denominator <= finestScale && leastMultiple(e.scale, denominator) <= finestScale {
			e.scale = leastMultiple(e.scale, denominator)
			continue
		}
		// A float is taken for the shortest decimal that it is nearest to.
		for _, exact := e.encode(v); !exact && !e.cut; _, exact = e.encode(v) {
			if e.scale *= 10; e.scale > finestScale {
				e.scale, e.cut, e.ofFunction = finestScale, true, true
			}
		}
	}
	if largest*float64(e.scale) >= cohort.MaxValue {
		refuseDigits(syntax.Nowhere)
	}
	return e
}

// product multiplies two constants of a program.
func product(a, b int64) int64 {
	if math.Abs(float64(a)*float64(b)) >= cohort.MaxValue {
		refuseDigits(syntax.Nowhere)
	}
	return a * b
}

func refuseDigits(offset int) {
	syntax.Refuse(syntax.TooComplex, offset, "arithmetic on a patient's rows keeps 18 digits and 9 decimal places, and this could need more: write shorter constants, ROUND a quotient, or cap a total with LEAST")
}

func leastMultiple(a, b int64) int64 { return product(a/expr.GCD(a, b), b) }

// unify gives some values of one type the same encoding, in place. domainOf returns the domain of the value at an index.
// If sorted is set, the integers of texts also come to be in the order of the texts.
func (l *lowering) unify(values []value, sorted bool, domainOf func(int) bounding.Domain, offset int) encoding {
	denominator, stretch := 0.0, math.Inf(1)
	for _, v := range values {
		if denominator = max(denominator, mostDenominator(v)); v.cut {
			stretch = min(stretch, stretchOf(v))
		}
	}
	cutAlike(values)
	common, isFirst, merges := values[0].encoding, true, false
	for _, v := range values {
		switch role, canMix := common.role.With(v.role); {
		case isConstant(v.number, cohort.Null):
			continue
		case isFirst:
			common, isFirst = v.encoding, false
		case canMix:
			common.role = role
		default:
			refuseIdentifier(offset)
		}
		common.round, common.vanished = roundScaleOfSum(common.roundScale(), v.roundScale()), common.vanished.or(v.vanished)
		common.scale, common.cut, common.grows = leastMultiple(common.scale, v.scale), common.cut || v.cut, common.grows || v.grows
		common.loss, common.shifted = max(common.loss, v.loss), common.shifted || v.shifted
		common.slop, common.cancels = max(common.slop, v.slop), common.cancels || v.cancels
		common.ofFunction = common.ofFunction || v.ofFunction
		common.vanished.isOnlyRound = common.vanished.isOnlyRound && v.vanished.isOnlyRound && values[0].vanished.isOnlyRound
		merges = merges || v.texts != common.texts || sorted && v.texts != nil && !v.texts.isSorted
	}
	if common.cut {
		common.denominator, common.stretch = denominator, stretch
	}
	if merges {
		common.texts = l.mergeTexts(values, domainOf)
	}
	for i, v := range values {
		values[i] = value{times(v.number, common.scale/v.scale), common}
	}
	return common
}

// cutAlike drops from each value, in place, the digits that the shortest cut one among them has lost.
// So numbers that were equal stay equal: a patient's 2 visits of 3 are not less than the constant 2.0 / 3.
func cutAlike(values []value) {
	var scale int64
	for _, v := range values {
		if v.cut && (scale == 0 || v.scale < scale) {
			scale = v.scale
		}
	}
	for i := range values {
		if v := &values[i]; scale%v.scale != 0 {
			common := expr.GCD(scale, v.scale)
			v.number = cohort.Apply(cohort.Divide, times(v.number, scale/common), cohort.Number(v.scale/common))
			v.round, v.vanished = v.roundScale(), v.vanished.cutAgain()
			if v.scale, v.cut = scale, true; v.slop > 0 {
				v.slop += 1 / float64(scale)
			}
		}
	}
}

// mergeTexts makes the numbers of some values into positions in one sorted dictionary, which it returns.
func (l *lowering) mergeTexts(values []value, domainOf func(int) bounding.Domain) *dictionary {
	positions := make([][]int64, len(values))
	var texts []string
	for i, v := range values {
		positions[i] = v.named(domainOf(i)).Values()
		l.spend(3 * len(positions[i]))
		for _, position := range positions[i] {
			texts = append(texts, v.texts.list[position])
		}
	}
	merged := sortedDictionary(texts)
	for i, v := range values {
		steps := make([]cohort.Span, len(positions[i]))
		for j, position := range positions[i] {
			moved, _ := merged.find(v.texts.list[position])
			steps[j] = cohort.Span{First: position, Last: position, Value: int64(moved)}
		}
		if isNumber(v.number) {
			values[i].number = cohort.Number(steps[0].Value)
		} else if v.number.Kind != cohort.Constant {
			values[i].number = mapped(v.number, steps)
		}
	}
	return merged
}

func refuseIdentifier(offset int) {
	syntax.Refuse(syntax.ProtectedColumn, offset, "an ID is stored only as a hash, so it cannot be shown, sorted or compared with a value: "+
		"join on it with =, group a subquery by it, or count it with COUNT(DISTINCT ...)")
}
