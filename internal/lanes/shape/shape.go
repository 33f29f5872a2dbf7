package shape

import (
	"slices"

	"ration/internal/day"
	"ration/internal/lanes/circuit"
)

// A Tier is some slabs that have the same height in each table.
type Tier struct {
	Heights []int
	Slabs   int
}

// A Shape is all of a bucket's slabs, the tallest first. No tier is lower than the next in any table.
type Shape []Tier

// Slots returns the number of slots in all lanes and tables.
func (s Shape) Slots() (slots int) {
	for _, tier := range s {
		for _, height := range tier.Heights {
			slots += tier.Slabs * circuit.Lanes * height
		}
	}
	return slots
}

// With returns the shape with room for so many more patients, in slabs whose heights are no lower than any of its own.
func (s Shape) With(patients int, heights []int) Shape {
	more := Tier{heights, (patients + circuit.Lanes - 1) / circuit.Lanes}
	if more.Slabs == 0 {
		return s
	}
	if len(s) > 0 && slices.Equal(s[0].Heights, heights) {
		more.Slabs, s = more.Slabs+s[0].Slabs, s[1:]
	}
	return append(Shape{more}, s...)
}

// Shape returns slabs that have room for all of the bucket's patients, if all of the dataset's rows are on these days.
// The days must be public, as the range of all loads is.
func (c Counter) Shape(l *Ladder, days day.Range) Shape {
	bounds, variances := c.noisyCounts(l)
	for class, exact := range c.census.orAbove() {
		// The spare lane makes room for the patient of a neighbouring dataset. A bound that still fails counts in δ.
		bounds[class] = max(bounds[class]+c.margin(variances[class])+1, exact)
	}
	return l.shapeOf(bounds, days)
}

// shapeOf returns the fewest slabs that have so many lanes in each class or above.
func (l *Ladder) shapeOf(bounds Census, days day.Range) (shape Shape) {
	tallest, slabs := l.Heights(Top, days), 0
	for class := Top; class > None; class-- {
		if class > 1 && slices.Equal(l.Heights(class-1, days), tallest) {
			continue // the bound of the class below covers this one
		}
		if more := (bounds[class]+circuit.Lanes-1)/circuit.Lanes - slabs; more > 0 {
			shape, slabs = append(shape, Tier{l.Heights(class, days), more}), slabs+more
		}
	}
	return shape
}
