package bounding

import (
	"cmp"
	"slices"
	"sort"

	"ration/internal/cohort"
)

// Domain holds every value that a column or an expression can have, and perhaps more.
type Domain struct {
	Spans []cohort.Span // ascending, with gaps between them
	Null  Nullness
	// KeptDay says that each value is a day on which the patient has a row that the program reads.
	KeptDay bool
	// Endless has the sides whose bound only the end of an open span sets.
	Endless Sides
}

// Nullness says whether a value can be NULL.
type Nullness uint8

// Any stored column can hold NULL, but an answer always lists a group for it only if the column is declared nullable.
const (
	NeverNull Nullness = iota
	UndeclaredNull
	DeclaredNull
)

// beyond stands for any number past cohort.MaxValue. The executor refuses a program that could reach one.
const beyond = 2 * cohort.MaxValue

// Between returns the integers from low to high, without NULL.
func Between(low, high int64) Domain {
	if low > high {
		return Domain{}
	}
	return Domain{Spans: []cohort.Span{{First: limited(low), Last: limited(high)}}}
}

// Listing returns the integers of any spans, without NULL. It reuses their memory.
func Listing(spans []cohort.Span) Domain {
	slices.SortFunc(spans, func(a, b cohort.Span) int { return cmp.Compare(a.First, b.First) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.First <= joined[last].Last+1 {
			joined[last].Last = max(joined[last].Last, span.Last)
		} else {
			joined = append(joined, cohort.Span{First: span.First, Last: span.Last})
		}
	}
	return Domain{Spans: joined}
}

func limited(n int64) int64 { return min(max(n, -beyond), beyond) }

func limitedProduct(a, b int64) int64 {
	if product := float64(a) * float64(b); product >= beyond || product <= -beyond {
		return int64(min(max(product, -beyond), beyond))
	}
	return a * b
}

// HasValues reports whether d has anything but NULL.
func (d Domain) HasValues() bool { return len(d.Spans) > 0 }

// Ends returns the least and the greatest value, or two zeros if there is none.
func (d Domain) Ends() (low, high int64) {
	if !d.HasValues() {
		return 0, 0
	}
	return d.Spans[0].First, d.Spans[len(d.Spans)-1].Last
}

// Size returns the number of values, with NULL as one.
func (d Domain) Size() float64 {
	size := float64(min(d.Null, 1))
	for _, span := range d.Spans {
		size += float64(span.Last-span.First) + 1
	}
	return size
}

// Has reports whether a number is in d.
func (d Domain) Has(n int64) bool {
	i := sort.Search(len(d.Spans), func(i int) bool { return d.Spans[i].Last >= n })
	return i < len(d.Spans) && d.Spans[i].First <= n
}

func (d Domain) isEmpty() bool { return !d.HasValues() && d.Null == NeverNull }

func (d Domain) orNull(null Nullness) Domain {
	d.Null = max(d.Null, null)
	return d
}

func (d Domain) withNull(null Nullness) Domain {
	d.Null = null
	return d
}

func (d Domain) union(other Domain) Domain {
	switch {
	case !other.HasValues():
		return d.orNull(other.Null)
	case !d.HasValues():
		return other.orNull(d.Null)
	}
	both := Listing(slices.Concat(d.Spans, other.Spans))
	both.Null, both.KeptDay, both.Endless = max(d.Null, other.Null), d.KeptDay && other.KeptDay, d.Endless|other.Endless
	return both
}

// Within returns the values of d that are also in other.
func (d Domain) Within(other Domain) Domain {
	part := Domain{Spans: overlaps(d.Spans, other.Spans), Null: min(d.Null, other.Null), KeptDay: d.KeptDay}
	if d.Endless != 0 {
		part.Endless = d.stillEndless(part)
	}
	return part
}

// overlaps returns the parts of a's spans that lie in b's, each with the Value that it had in a.
func overlaps(a, b []cohort.Span) (parts []cohort.Span) {
	for len(a) > 0 && len(b) > 0 {
		if first, last := max(a[0].First, b[0].First), min(a[0].Last, b[0].Last); first <= last {
			parts = append(parts, cohort.Span{First: first, Last: last, Value: a[0].Value})
		}
		if a[0].Last < b[0].Last {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return parts
}

// Outside returns the integers that are in none of some ascending spans.
func Outside(spans []cohort.Span) (others Domain) {
	next := int64(-beyond)
	for _, span := range spans {
		others.Spans, next = append(others.Spans, Between(next, span.First-1).Spans...), span.Last+1
	}
	others.Spans = append(others.Spans, Between(next, beyond).Spans...)
	return others
}

// plus returns the sums of a value of each domain. Adding a constant keeps the gaps.
func (d Domain) plus(other Domain) Domain {
	if other.Endless > d.Endless || other.Endless == d.Endless && len(other.Spans) > len(d.Spans) {
		d, other = other, d
	}
	var sums []cohort.Span
	if low, high := other.Ends(); other.HasValues() {
		for _, span := range d.Spans {
			sums = append(sums, cohort.Span{First: limited(span.First + low), Last: limited(span.Last + high)})
		}
	}
	return Listing(sums).orNull(max(d.Null, other.Null)).endless(d.Endless | other.Endless)
}

// times returns the products of a value of each domain. A constant leaves gaps between a few values, as in decade * 10.
func (d Domain) times(other Domain) Domain {
	const few = 400
	factor, high := other.Ends()
	if factor != high || !other.HasValues() || d.Size() > few {
		return corners(d, other, limitedProduct)
	}
	var products []cohort.Span
	for _, n := range d.Values() {
		products = append(products, cohort.Span{First: limitedProduct(n, factor), Last: limitedProduct(n, factor)})
	}
	return Listing(products).orNull(max(d.Null, other.Null))
}

// Values lists a small domain, without NULL.
func (d Domain) Values() (values []int64) {
	for _, span := range d.Spans {
		for n := span.First; n <= span.Last; n++ {
			values = append(values, n)
		}
	}
	return values
}

func (d Domain) negated() Domain {
	spans := make([]cohort.Span, len(d.Spans))
	for i, span := range d.Spans {
		spans[len(spans)-1-i] = cohort.Span{First: -span.Last, Last: -span.First}
	}
	return Domain{Spans: spans, Null: d.Null, Endless: d.Endless.swapped()}
}

// corners bounds a function that is monotone in each argument, whichever way.
func corners(a, b Domain, f func(a, b int64) int64) (result Domain) {
	if a.HasValues() && b.HasValues() {
		aLow, aHigh := a.Ends()
		bLow, bHigh := b.Ends()
		values := []int64{f(aLow, bLow), f(aLow, bHigh), f(aHigh, bLow), f(aHigh, bHigh)}
		result = Between(slices.Min(values), slices.Max(values))
	}
	return result.orNull(max(a.Null, b.Null))
}
