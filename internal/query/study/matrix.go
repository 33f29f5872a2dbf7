package study

import (
	"math"
	"slices"
)

func dot(a, b []float64) (total float64) {
	for i := range a {
		total += float64(a[i] * b[i])
	}
	return total
}

// An axis is an eigenvector of a symmetric matrix, with its eigenvalue.
type axis struct {
	direction []float64
	value     float64
	// doubt is the deviation of a curvature's noise along it, over the usual one.
	doubt float64
}

// axesOf decomposes a symmetric matrix by Jacobi's rotations. No library promises the same bits on every processor.
func axesOf(matrix [][]float64) []axis {
	a, axes := make([][]float64, len(matrix)), make([]axis, len(matrix))
	for i := range a {
		a[i], axes[i].direction = slices.Clone(matrix[i]), make([]float64, len(matrix))
		axes[i].direction[i] = 1
	}
	const mostSweeps, negligible = 30, 1e-12
	for sweep, hasTurned := 0, true; hasTurned && sweep < mostSweeps; sweep++ {
		hasTurned = false
		for p := range a {
			for q := p + 1; q < len(a); q++ {
				if !(math.Abs(a[p][q]) > negligible*(math.Abs(a[p][p])+math.Abs(a[q][q]))) {
					continue
				}
				half := (a[q][q] - a[p][p]) / (2 * a[p][q])
				tangent := math.Copysign(1, half) / (math.Abs(half) + math.Sqrt(square(half)+1))
				cosine := 1 / math.Sqrt(square(tangent)+1)
				shift := float64(tangent * a[p][q])
				pp, qq := a[p][p]-shift, a[q][q]+shift
				turn(a[p], a[q], cosine, tangent)
				turn(axes[p].direction, axes[q].direction, cosine, tangent)
				a[p][p], a[q][q], a[p][q], a[q][p] = pp, qq, 0, 0
				for k, row := range a {
					row[p], row[q] = a[p][k], a[q][k]
				}
				hasTurned = true
			}
		}
	}
	for i := range axes {
		axes[i].value = a[i][i]
	}
	return axes
}

func turn(xs, ys []float64, cosine, tangent float64) {
	ys = ys[:len(xs)]
	for k, x := range xs {
		xs[k], ys[k] = cosine*(x-float64(tangent*ys[k])), cosine*(ys[k]+float64(tangent*x))
	}
}

// withDiagonal returns the matrix that has some axes, but for its diagonal, which is another's.
func withDiagonal(axes []axis, other [][]float64) [][]float64 {
	matrix := make([][]float64, len(other))
	for j := range matrix {
		matrix[j] = make([]float64, len(other))
		for _, a := range axes {
			for k, part := range a.direction {
				matrix[j][k] += float64(a.value * (a.direction[j] * part))
			}
		}
		matrix[j][j] = other[j][j]
	}
	return matrix
}
