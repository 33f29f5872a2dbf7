package study

import (
	"math"
	"slices"

	"ration/internal/cohort"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

// tableOne describes each group of patients: their number, the share that passes each test or has each text, and the mean of each number.
//
// A patient's vector has their group's coordinates: one for the count, and then those of each characteristic. The bound on its
// squared length is the sum of the characteristics' own.
type tableOne struct {
	by              groups
	characteristics []characteristic
	coordinates     []coordinate
	steps           steps
	values          []*cohort.Expr
	pass            Pass
	fineNumbers     int
}

// A coordinate is weight·value + offset, for each patient of a group.
type coordinate struct {
	value          int
	weight, offset int64
	// ifNull is added, for a patient whose input is NULL, by the value at nullValue.
	nullValue int
	ifNull    int64
}

// A characteristic is an input with its first coordinate.
type characteristic struct {
	*Input
	first  int
	levels []expr.Value // of a text
	ruler               // of a number
	// hasTails says that a number has the coordinates of spread.go, which a table of very many has no columns for.
	hasTails bool
	// parts has the most that a patient adds to each coordinate of addPowers, in counts.
	parts []float64
}

// mostSteps keeps a square within a column.
const mostSteps = 1 << 15

// mostFineNumbers are read in more steps, if their ranges need those. The products of many such numbers would make a circuit too large.
const mostFineNumbers = 8

func newTableOne(c *call) Method {
	if t := c.tableOne(true); len(t.values) < schema.MaxColumns {
		return t
	}
	return c.tableOne(false)
}

func (c *call) tableOne(withTails bool) *tableOne {
	t := &tableOne{by: c.groups("by"), coordinates: []coordinate{{value: Patients, weight: one}}, steps: steps{width: len(c.inputs)}}
	squaredBound := 1.0
	for _, in := range c.covariates() {
		own := characteristic{Input: &in, first: len(t.coordinates), hasTails: withTails && in.Type != expr.Boolean}
		if in.isCategory() {
			squaredBound += t.addText(&own)
		} else {
			squaredBound += t.addNumber(&own)
		}
		t.characteristics = append(t.characteristics, own)
	}
	if t.characteristics == nil {
		syntax.Refuse(syntax.BadSyntax, c.Offset, "these rows have no other column to describe: select some, or name them as in covariates => (age, sex)")
	}
	t.pass.Cells, t.pass.Released = t.by.count(), t.by.count()*len(t.coordinates)
	t.pass.Bound, t.pass.Share = one*math.Sqrt(squaredBound), 1
	return t
}

// addValue adds one to the pass, and returns its index.
func (t *tableOne) addValue(e *cohort.Expr, most int64) int {
	t.values, t.pass.Sizes = append(t.values, e), append(t.pass.Sizes, uint32(most+1))
	return len(t.values) - 1
}

// addText gives each level a coordinate, and a last one to a NULL that is not among them. A patient has 1 in at most one.
func (t *tableOne) addText(c *characteristic) (squaredBound float64) {
	l := levelsOf(c.Input)
	c.levels = l.texts()
	for i := range l.values {
		t.coordinates = append(t.coordinates, coordinate{value: t.addValue(apply(cohort.Equal, l.index, number(int64(i))), 1), weight: one})
	}
	if c.MayBeNull && !c.ShowsNull {
		t.coordinates = append(t.coordinates, coordinate{value: t.addValue(apply(cohort.IsNull, l.index), 1), weight: one})
	}
	return 1
}

// addNumber gives a number or a test its place in its range, from −½ to ½. A number also gets four times that place's square, less ½,
// which has the same range, and its tails. A NULL has 0 in all those, and ½ in a last coordinate.
func (t *tableOne) addNumber(c *characteristic) (squaredBound float64) {
	if c.ruler = rulerOf(c.Input, mostSteps); c.step > 1 && !c.is060 && t.fineNumbers < mostFineNumbers {
		c.ruler, t.fineNumbers = rulerOf(c.Input, powerUnit), t.fineNumbers+1
	}
	steps := c.count(c.Input)

	own := []coordinate{{value: t.addValue(steps, c.steps), weight: 2 * c.placeWeight(), offset: -c.steps * c.placeWeight()}}
	if c.Type != expr.Boolean && c.is060 {
		own = append(own, t.addSquare060(c, steps))
	} else if c.Type != expr.Boolean {
		own = append(own, t.addPowers(c, steps)...)
	}
	if squaredBound = float64(float64(min(len(own), 2)) / 4); c.hasTails {
		squaredBound += tailBound
	}
	if c.MayBeNull {
		isNull := t.addValue(apply(cohort.IsNull, c.value), 1)
		for i := range own {
			own[i].nullValue, own[i].ifNull = isNull, -own[i].offset
		}
		own = append(own, coordinate{value: isNull, weight: one / 2})
	}
	t.coordinates = append(t.coordinates, own...)
	return squaredBound
}

func (c *characteristic) placeWeight() int64 { return one / 2 / c.steps }
func (t *tableOne) weigh(add func(released, total int, weight int64)) {
	for group := range t.pass.Cells {
		for i, c := range t.coordinates {
			released := group*len(t.coordinates) + i
			add(released, t.pass.Total(group, c.value), c.weight)
			add(released, t.pass.Total(group, Patients), c.offset)
			add(released, t.pass.Total(group, c.nullValue), c.ifNull)
		}
	}
}

func (t *tableOne) Passes() []Pass { return []Pass{t.pass} }
func (t *tableOne) Row([]Noisy) Row {
	row := Row{Cell: t.by.index(), Values: t.values, Weigh: t.weigh}
	if t.steps.list != nil { // none reads another, and each step copies all earlier columns
		row.Steps = [][]*cohort.Expr{slices.Concat(t.steps.list...)}
	}
	return row
}
func (t *tableOne) MostRows() int { return t.pass.Released }

// Accuracy is that of a share. Its sum has the noise, and its divisor adds at most half of that, or more if it leaves out NULLs.
func (t *tableOne) Accuracy() Accuracy {
	variance := 1.25
	if slices.ContainsFunc(t.characteristics, func(c characteristic) bool { return c.MayBeNull }) {
		variance++
	}
	return Accuracy{"value", math.Sqrt(variance) / one, 0.5, "it is a share near a half"}
}

func (t *tableOne) Columns() []Column {
	name, level := Column{Name: "characteristic", Type: expr.Text}, Column{Name: "level", Type: expr.Text}
	for _, c := range t.characteristics {
		name.Width = max(name.Width, expr.TextWidth(c.Name))
		level.Width = max(level.Width, levels{c.Input, c.levels, nil}.column().Width)
	}
	columns := slices.Concat([]Column{name, level}, t.by.columns(), []Column{estimated("value"), estimated("sd")})
	if t.by != nil {
		columns = append(columns, estimated("smd"))
	}
	return columns
}

// A summary is one characteristic's mean in one group.
type summary struct {
	mean estimate
	// variance is among the patients, for a number. It is computed from the mean, so their noises have a covariance.
	variance   estimate
	covariance float64
	// wound and least are those of woundSpread.
	wound, least float64
	// uncut is a share's cell, with an interval that may pass 0 or 1.
	value, uncut, sd Cell
}

// isMean is false for the number of patients.
func (s summary) isMean() bool { return s.mean != estimate{} }

// missingLevel returns the level of a characteristic's NULLs, which is none of its own.
func (c *characteristic) missingLevel() Cell {
	name := "missing"
	for !c.is060 && slices.Contains(c.levels, text(name).Value) {
		name += " (NULL)"
	}
	return text(name)
}

func (t *tableOne) Result(passes []Noisy) (table Table) {
	vector, noise := passes[0].counts()
	byGroup := slices.Collect(slices.Chunk(vector, len(t.coordinates)))
	var tally noiseTally
	addRows := func(name string, level Cell, of func(sums []float64) summary) {
		first := of(byGroup[0])
		for group, sums := range byGroup {
			s := of(sums)
			row := slices.Concat([]Cell{text(name), level}, t.by.cells(group), []Cell{s.value, s.sd})
			if t.by != nil && group > 0 && s.isMean() {
				row = append(row, standardised(s, first, t.characteristics[0].is060))
			} else if t.by != nil {
				row = append(row, unknown)
			}
			if table.Rows = append(table.Rows, row); s.isMean() {
				tally.add(s.mean)
			}
		}
	}

	noLevel := Cell{Value: expr.Null}
	addRows("patients", noLevel, func(sums []float64) summary {
		return summary{value: estimate{value: sums[0], noise: noise}.notNegative(), sd: unknown}
	})
	for _, c := range t.characteristics {
		for i, value := range c.levels {
			level := Cell{Value: value}
			if value.IsNull() {
				level = c.missingLevel()
			}
			addRows(c.Name, level, func(sums []float64) summary { return c.ofLevel(i, sums, noise) })
		}
		if c.levels == nil {
			addRows(c.Name, noLevel, func(sums []float64) summary { return c.ofNumber(sums, noise) })
		}
		if c.levels == nil && c.ShowsNull {
			addRows(c.Name, c.missingLevel(), func(sums []float64) summary {
				return ofShare(2*sums[c.nullCoordinate()], 4*noise, estimate{value: sums[0], noise: noise})
			})
		}
	}
	table.Notes = tally.notes("value")
	return table
}

func (c *characteristic) nullCoordinate() int {
	switch {
	case c.levels != nil && c.ShowsNull:
		return c.first + len(c.levels) - 1
	case c.levels != nil:
		return c.first + len(c.levels)
	case c.Type == expr.Boolean:
		return c.first + 1
	case c.hasTails:
		return c.first + 2 + tailCoordinates
	}
	return c.first + 2
}

// given returns the number of a group's patients whose input is not NULL.
func (c *characteristic) given(sums []float64, noise float64) estimate {
	switch {
	case !c.MayBeNull:
		return estimate{value: sums[0], noise: noise}
	case c.levels != nil:
		return estimate{value: sums[0] - sums[c.nullCoordinate()], noise: 2 * noise}
	}
	return estimate{value: sums[0] - float64(2*sums[c.nullCoordinate()]), noise: 5 * noise}
}

// ofLevel returns a level's share of the patients who have one, or the share of all who don't.
func (c *characteristic) ofLevel(level int, sums []float64, noise float64) summary {
	if c.levels[level].IsNull() {
		return ofShare(sums[c.first+level], noise, estimate{value: sums[0], noise: noise})
	}
	return ofShare(sums[c.first+level], noise, c.given(sums, noise))
}

// isMeasurable reports whether a number of patients stands clear of its noise, so that it can divide.
func isMeasurable(patients estimate) bool {
	const leastDeviations = 3
	return patients.value > 0.5 && square(patients.value) > leastDeviations*leastDeviations*patients.noise
}

// meanOf divides a noisy sum by a number of patients.
func meanOf(sum, noise float64, patients estimate) estimate {
	mean := sum / patients.value
	return estimate{value: mean, noise: (float64(noise) + float64(square(mean)*patients.noise)) / square(patients.value)}
}

var unmeasurable = summary{mean: estimate{value: math.NaN(), noise: math.Inf(1)}, value: unknown, sd: unknown}

func ofShare(count, noise float64, patients estimate) summary {
	if !isMeasurable(patients) {
		return unmeasurable
	}
	return summariseShare(meanOf(count, noise, patients), patients.value)
}

func summariseShare(p estimate, patients float64) summary {
	// A share that noise has pushed to an end is taken to be as far from it as that noise reaches.
	least := min(0.5, max(math.Sqrt(p.noise), math.SmallestNonzeroFloat32))
	likely := min(max(p.value, least), 1-least)
	p.sampling = likely * (1 - likely) / patients
	uncut := share(p.value, patients, p.noise)
	return summary{mean: p, value: uncut.cut(0, 1), uncut: uncut, sd: unknown}
}

func (c *characteristic) ofNumber(sums []float64, noise float64) summary {
	patients := c.given(sums, noise)
	if !isMeasurable(patients) {
		return unmeasurable
	}
	// These are in units of the range's width, from its middle.
	toPlace := one / float64(2*c.steps*c.placeWeight())
	place := meanOf(toPlace*sums[c.first], square(toPlace)*noise, patients)
	if c.Type == expr.Boolean {
		place.value += 0.5
		return summariseShare(place, patients.value)
	}
	var toSquare float64
	if c.is060 {
		toSquare = one / float64(8*c.steps*c.steps*c.squareWeight())
	} else {
		toSquare = 1 / (8 * c.parts[0])
	}
	squares := meanOf(toSquare*sums[c.first+1], square(toSquare)*noise, patients)
	// The count's noise moves both means, and so their difference by this much.
	byCount := squares.value - float64(2*square(place.value))
	spread := estimate{
		value: (squares.value + 0.125 - square(place.value)) * patients.value / max(1, patients.value-1),
		noise: (float64((square(toSquare)+float64(4*square(toPlace*place.value)))*noise) + float64(square(byCount)*patients.noise)) / square(patients.value),
	}
	if c.is060 {
		spread.sampling = (kurtosisOf(place.value, spread.value) - 1) * square(spread.value) / patients.value
	} else {
		spread.noise += square(1.0 / powerUnit) // of rounding
		spread.sampling = c.samplingOfSpread(sums[c.first:], noise, patients, place.value, spread)
	}

	width, low := float64(c.steps*c.step)/float64(c.Scale), float64(c.Low)/float64(c.Scale)
	variance := float64(max(spread.value, math.Sqrt(spread.noise), math.SmallestNonzeroFloat32) * square(width))
	mean := estimate{low + float64((place.value+0.5)*width), variance / patients.value, place.noise * square(width)}
	if step := 1 / float64(c.steps); c.step > 1 && spread.value < square(step)+float64(3*math.Sqrt(spread.noise)) { // rounding may then move all values one way
		mean.noise = float64(mean.noise) + square(width*step/2/Deviations)
		spread.noise = float64(spread.noise) + square(square(step)/Deviations)
	}
	among := estimate{spread.value * square(width), spread.sampling * square(square(width)), spread.noise * square(square(width))}
	covariance := place.value * (float64(byCount*patients.noise) - float64(2*square(toPlace)*noise)) / square(patients.value) * square(width) * width
	ends := among.notNegative()
	if !c.is060 { // a sample that missed a long tail understates both the variance and its error
		ends = score(among.value, among.noise, among.sampling/variance, 0).cut(0, math.Inf(1))
	}
	var wound, least float64
	if c.hasTails {
		wound, least = woundSpread(sums[c.first+tailCoordinates], sums[c.first+tailCoordinates+1], noise, patients)
		wound, least = float64(wound*square(width)), float64(least*square(width))
	}
	if least > ends.Low { // the circle says more than the square does
		ends = between(min(wound, max(ends.High, least)), least, ends.High)
	}
	return summary{mean: mean, variance: among, covariance: covariance, wound: wound, least: least, value: mean.within(low, float64(c.High)/float64(c.Scale)),
		sd: between(math.Sqrt(ends.Value.Float()), math.Sqrt(ends.Low), math.Sqrt(ends.High))}
}

// standardised returns the difference between two means, in units of their pooled deviation.
func standardised(s, first summary, is060 bool) Cell {
	if s.value.Value.IsNull() || first.value.Value.IsNull() {
		return unknown
	}
	inDeviations := func(difference, variances float64) float64 {
		if difference == 0 {
			return 0
		}
		return difference / math.Sqrt(max(0, variances)/2)
	}
	if s.sd.Value.IsNull() {
		return jointly(func(p, q float64) float64 {
			p, q = min(max(p, 0), 1), min(max(q, 0), 1)
			return inDeviations(p-q, float64(p*(1-p))+float64(q*(1-q)))
		}, s.uncut, first.uncut)
	}
	first.mean.value = -first.mean.value
	difference, variances := s.mean.plus(first.mean), s.variance.plus(first.variance)
	if !is060 && !(variances.value > clearOfNoise*math.Sqrt(variances.noise)) {
		return overHidden(difference, variances, s.wound+first.wound, s.least+first.least)
	}
	// Under release 0.6.0, variances that are lost in the noise are taken to be as large as it is.
	variances.value = max(variances.value, math.Sqrt(variances.noise))
	// A part of their error follows the difference's, and the rest is independent of it.
	slope := (s.covariance - first.covariance) / (difference.sampling + difference.noise)
	variances.noise = max(0, variances.noise-float64(slope*(s.covariance-first.covariance)))
	return jointly(func(d, rest float64) float64 {
		return inDeviations(d, rest+float64(slope*(d-difference.value)))
	}, difference.normal(), variances.normal())
}
