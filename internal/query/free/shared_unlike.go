package free

import "slices"

// Shared tables may divide a column unlike each other, as "count by age" and "count by age(18,65)" do. The noises of
// a purchase's components are then correlated, and the best weights differ from group to group. This file finds them.
//
// Let C be the covariance of one purchase's components, which varianceFrom describes. The weights w that
// add up to 1 in each component, with the least sum of wᵀCw, are w = C⁻¹x, where x solves (ΣC⁻¹)x = 1.

// isUnlike reports whether the shared tables in use have different parts of their classes in a group.
func (s *squares) isUnlike(group []int) bool {
	for i, level := range group {
		if slices.ContainsFunc(s.used, func(p *projection) bool { return p.sides&(1<<i) != 0 && p.parts[i][level] != s.parts[i][level] }) {
			return true
		}
	}
	return false
}

// advantage bounds how many times more a shared table knows of any group than its size suggests, beside one that has all of its sides.
func (p *projection) advantage(over *projection) float64 {
	times, isKnown := p.advantages[over]
	if isKnown {
		return times
	}
	times = 1
	for i, parts := range p.parts {
		most := 1.0
		for group, own := range parts {
			if other := over.parts[i][group]; own > 0 && own < 1 {
				most = max(most, other/own, (1-other)/(1-own))
			}
		}
		times *= most
	}
	p.advantages[over] = times
	return times
}

// weighFor returns a day's purchases with the best weights for a group. The count is
// unbiased, and its stated variance exact, however well the equations are solved.
func (s *squares) weighFor(group []int, purchases []weighted) []weighted {
	if len(purchases) < 2 || !s.isUnlike(group) {
		return purchases
	}
	subsets := 1 << len(group)
	information := make([]bySubset, subsets)
	for i := range purchases {
		for row := range subsets {
			if row&^purchases[i].sides == 0 {
				var unit bySubset
				unit[row] = 1
				for column, value := range s.timesInverse(&purchases[i], group, unit) {
					information[row][column] += value
				}
			}
		}
	}
	x, better, heaviest := solveForOnes(information), slices.Clone(purchases), -1
	var sums bySubset
	for i := range better {
		better[i].weights = s.timesInverse(&better[i], group, x)
		for subset, weight := range better[i].weights {
			sums[subset] += weight
		}
		if better[i].sides == subsets-1 && (heaviest < 0 || better[i].variance < better[heaviest].variance) {
			heaviest = i
		}
	}
	for subset := range subsets {
		better[heaviest].weights[subset] += 1 - sums[subset]
	}
	if s.varianceOfDay(better, group) < s.varianceOfDay(purchases, group) { // not so for the NaN of a group that no row can be in
		return better
	}
	return purchases
}

// timesInverse returns C⁻¹x, with 0 for each component that the purchase does not estimate.
func (s *squares) timesInverse(w *weighted, group []int, x bySubset) bySubset {
	for i, level := range group {
		f, m := s.parts[i][level], w.parts[i][level]
		switch neither, one, both := meanProducts(f, m); {
		case w.sides&(1<<i) == 0:
			x.multiply(i, len(group), 1/neither, 0, 0)
		case m < 1: // otherwise g − f is 0, and any weights will do
			determinant := neither * m * (1 - m)
			x.multiply(i, len(group), both/determinant, -one/determinant, neither/determinant)
		}
	}
	for subset := range x {
		x[subset] /= w.variance
	}
	return x
}

// solveForOnes returns the x for which each row of a positive definite matrix gives 1. It overwrites the matrix.
func solveForOnes(matrix []bySubset) (x bySubset) {
	for row := range matrix {
		x[row] = 1
	}
	for pivot := range matrix {
		for row := range matrix {
			if row == pivot {
				continue
			}
			factor := matrix[row][pivot] / matrix[pivot][pivot]
			for column := pivot; column < len(matrix); column++ {
				matrix[row][column] -= float64(factor * matrix[pivot][column])
			}
			x[row] -= float64(factor * x[pivot])
		}
	}
	for row := range matrix {
		x[row] /= matrix[row][row]
	}
	return x
}
