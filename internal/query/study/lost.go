package study

import (
	"fmt"
	"math"
	"strings"
)

// A number is lost if its values differ too little, within its range, for a fit to see. Its slope could then be anything.
// And the fit is not adjusted for it, so no other interval can be trusted either.

// varianceOf returns that of a term among the patients, in steps, and the deviation of its noise.
func (f *fit) varianceOf(term int) (variance, noise float64) {
	c := &f.curvature
	unit := c.total * square(float64(f.slopes[term])/radius)
	return c.entries[term-1][term-1] / unit, math.Sqrt(c.noise) * offDiagonal / onDiagonal / unit
}

// lostNumbers returns their terms. It also reports whether that leaves the others' intervals too narrow.
func (d design) lostNumbers(f *fit) (lost []int, isUnadjusted bool) {
	const clear, none = 4, 1e-4
	for j, t := range d.terms {
		if t.isTest() {
			continue
		}
		variance, noise := f.varianceOf(j)
		expected := square(radius / (f.length * float64(f.slopes[j])))
		// The steps are short along a term that was scaled for a far wider spread, so it must stand clearer.
		isSeen := variance > 2*clear*noise || variance > max(clear*noise, expected/4)
		if isSeen && (!t.isRounded || variance >= 1) || !t.isRounded && variance+float64(clear*noise) < none { // a constant confounds nothing
			continue
		}
		// If even a number of the expected spread would be lost, then all are flat, and their intervals allow for that.
		lost, isUnadjusted = append(lost, j), isUnadjusted || expected > clear*noise
	}
	return lost, isUnadjusted
}

func (d design) notesOfLost(lost []int) []string {
	const mostNamed = 3
	var names []string
	for _, j := range lost[:min(len(lost), mostNamed)] {
		names = append(names, fmt.Sprintf("%.40s", d.terms[j].name))
	}
	if names == nil {
		return nil
	}
	return []string{fmt.Sprintf("The fit could not adjust for a number that varies too little within its possible range. Bound %s more tightly with LEAST and GREATEST, or pay more.", strings.Join(names, ", "))}
}
