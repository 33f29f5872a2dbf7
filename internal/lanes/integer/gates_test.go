package integer_test

import (
	"testing"

	"ration/internal/cohort"
	"ration/internal/lanes/circuit"
	"ration/internal/lanes/integer"
	"ration/internal/scan"
)

// A usual operation, with the most gates that it may take in a slot.
type usual struct {
	name  string
	gates int64
	of    func(c *integer.Calculator, row []integer.Int, stored integer.Code) integer.Int
}

func usualOperations() []usual {
	day, otherDay, patientsDay, value := cohort.At(0), cohort.At(1), cohort.At(2), cohort.At(3)
	by := func(kind cohort.Kind, x *cohort.Expr, number int64) *cohort.Expr {
		return cohort.Apply(kind, x, cohort.Number(number))
	}
	eval := func(name string, gates int64, e *cohort.Expr) usual {
		return usual{name, gates, func(c *integer.Calculator, row []integer.Int, _ integer.Code) integer.Int { return c.Eval(e, row) }}
	}
	test := func(name string, gates int64, e *cohort.Expr) usual {
		return usual{name, gates, func(c *integer.Calculator, row []integer.Int, _ integer.Code) integer.Int {
			return integer.FromBit(c.Test(e, row))
		}}
	}
	filter := func(name string, gates int64, f *scan.Filter) usual {
		return usual{name, gates, func(c *integer.Calculator, _ []integer.Int, stored integer.Code) integer.Int {
			return integer.FromBit(c.Filter(f, func(int) integer.Code { return stored }))
		}}
	}
	key := func(name string, gates int64, k *scan.Key) usual {
		return usual{name, gates, func(c *integer.Calculator, _ []integer.Int, stored integer.Code) integer.Int {
			return c.Key(k, func(int) integer.Code { return stored })
		}}
	}
	var scattered []scan.Span
	for code := uint32(0); len(scattered) < 2000; code += 2 + code*code%67 {
		scattered = append(scattered, scan.Span{First: code, Last: code})
	}
	median := &scan.Key{Groups: 4365, Bands: []scan.Band{{Last: 1023, Width: 1}}}
	for width := uint32(2); width <= 128; width *= 2 {
		median.Bands = append(median.Bands, scan.Band{First: 512 * width, Last: min(1024*width-1, 99_900), Group: 512 + 512*uint32(len(median.Bands)), Width: width})
	}
	gap := cohort.Apply(cohort.Subtract, day, otherDay)
	return []usual{
		test("before a patient's day", 20, cohort.Apply(cohort.AtMost, day, by(cohort.Add, patientsDay, 30))),
		test("before another day", 18, cohort.Apply(cohort.Less, day, otherDay)),
		test("1 to 30 days apart", 85, &cohort.Expr{Kind: cohort.In, Args: []*cohort.Expr{gap}, Spans: []cohort.Span{{First: 1, Last: 30}}}),
		eval("bands of days apart", 150, &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{gap}, Spans: []cohort.Span{{Last: 30}, {First: 31, Last: 90, Value: 1}, {First: 91, Last: 365, Value: 2}}}),
		test("a value over a constant", 25, cohort.Apply(cohort.Less, cohort.Number(1100), value)),
		eval("days apart", 150, gap),
		eval("times 365", 360, by(cohort.Multiply, day, 365)),
		eval("a product", 2800, cohort.Apply(cohort.Multiply, value, day)),
		eval("week", 220, by(cohort.FloorDivide, day, 7)),
		eval("years apart", 450, by(cohort.Divide, gap, 365)),
		eval("a quotient", 1900, cohort.Apply(cohort.Divide, value, gap)),
		eval("month", 560, cohort.Apply(cohort.MonthOf, day)),
		eval("first of the month", 830, cohort.Apply(cohort.FirstDayOf, cohort.Apply(cohort.MonthOf, day))),
		eval("year", 540, by(cohort.FloorDivide, cohort.Apply(cohort.MonthOf, day), 12)),
		eval("a stored value", 130, value),
		filter("37 codes in a row", 22, scan.In(0, scan.Span{First: 16724, Last: 16760})),
		filter("2,000 scattered codes", 2600, scan.In(0, scattered...)),
		key("each code", 130, &scan.Key{Groups: 99_901}),
		key("bands of 5,000", 350, &scan.Key{Groups: 20, Bands: []scan.Band{{Last: 99_900, Width: 5000}}}),
		key("a median's bins", 1500, median),
	}
}

const usualSlots = 1000

// record has days of ten years, and a stored column of 17 bits. Its result is counted bit by bit.
func (u usual) record(shared *integer.Shared) (b *circuit.Builder, result circuit.Value) {
	b = circuit.NewBuilder()
	c, stored := integer.New(b, shared), integer.Stored(b.Input(0, usualSlots, 17), 99_901, 99_901)
	day := func(plane, rows int) integer.Int { return integer.FromBits(b.Input(plane, rows, 12), 17167, 20818) }
	x := u.of(c, []integer.Int{day(1, usualSlots), day(2, usualSlots), day(3, 1), c.Read(stored)}, stored)
	return b, circuit.Join(x.Bits, x.Null).Trimmed()
}

// gatesInASlot leaves out what it takes to count the result.
func (u usual) gatesInASlot() int64 {
	b, result := u.record(&integer.Shared{})
	b.Count(0, result, circuit.Yes)
	counting := circuit.NewBuilder()
	counting.Count(0, counting.Input(0, usualSlots, result.Width()), circuit.Yes)
	return (b.Build().Gates - counting.Build().Gates + usualSlots/2) / usualSlots
}

func TestUsualOperationsTakeFewGates(t *testing.T) {
	for _, u := range usualOperations() {
		if gates := u.gatesInASlot(); gates > u.gates {
			t.Errorf("%s takes %d gates, and should take at most %d", u.name, gates, u.gates)
		}
	}
}

// BenchmarkRecording times one circuit's part, once the job has its tables.
func BenchmarkRecording(b *testing.B) {
	for _, u := range usualOperations() {
		b.Run(u.name, func(b *testing.B) {
			var shared integer.Shared
			for b.Loop() {
				u.record(&shared)
			}
			b.ReportMetric(float64(u.gatesInASlot()), "gates/slot")
		})
	}
}
