package privacy

import (
	"math"
	"math/bits"
)

// Both distributions give x the weight exp(−y), where y is |x|/b or x²/(2σ²),
// and both are drawn by rejection from one staircase. With a whole width w, a
// trial draws
//
//	a step k ≥ 0 with probability 2^−(k+1), and j uniform in [0, w);
//	a fair sign, making x either k·w + j or −(k·w + j) − 1;
//	U uniform in [0, 1), and accepts x if U < 2^k·exp(−y).
//
// Proof. Each integer x comes from exactly one (k, j, sign), with probability
// 2^−k/(4w). The width is at least b·ln 2 or σ·√(2 ln 2), and |x| ≥ k·w, so y is
// at least k·ln 2 and the threshold is at most 1. A trial therefore yields x with
// probability exp(−y)/(4w), which is proportional to the wanted weight.
//
// Floats only shortcut the comparison. They give the threshold to within
// 2^−41, and decide when U is further from it than tooClose. Otherwise, once in
// 2^37 trials, acceptExactly decides in integers. The distribution is exact.
//
// Time. The number of trials before an acceptance is independent of the value
// accepted, and a trial runs the same instructions whatever it draws: it has no
// table look-up, division or subnormal number, and its only branches on the
// draw are for a tie and for a step above 22 (one trial in 8 million).
type staircase struct {
	noise Noise
	// The width is steps·2^shift, so that a draw below it takes two words.
	steps uint64
	shift uint
	// The threshold is 2^(k − |x|·(linear + quadratic·|x|)).
	linear, quadratic float64
}

const (
	// One random word gives a trial its sign, its step and the top of its U.
	stepBits    = 23
	uniformBits = 40
	// widthBits bounds staircase.steps, so that k·steps cannot overflow.
	widthBits = 40
	// maxFloatStep bounds the steps for which threshold's error bound holds.
	maxFloatStep = 64
	// tooClose covers threshold's error and the bits of U not yet drawn.
	tooClose = 0x1p-38
)

// Add adds an independent draw to every cell. Cells must be below 2^126 in size.
func (n Noise) Add(cells []Int128, stream *Stream) { newStaircase(n).add(cells, stream, tooClose) }

func newStaircase(noise Noise) staircase {
	if !noise.valid() {
		panic("privacy: noise was not made by Calibrate")
	}
	s := staircase{noise: noise}
	var width float64
	if noise.Mechanism == Gaussian {
		width, s.quadratic = noise.Scale*math.Sqrt(2*math.Ln2), math.Log2E/(2*noise.Scale*noise.Scale)
	} else {
		width, s.linear = noise.Scale*math.Ln2, math.Log2E/noise.Scale
	}
	_, widthExponent := math.Frexp(width)
	s.shift = uint(max(0, widthExponent-widthBits))
	s.steps = uint64(math.Ceil(math.Ldexp(width*(1+roundingMargin), -int(s.shift))))
	return s
}

func (s staircase) add(cells []Int128, stream *Stream, margin float64) {
	// Lemire's method: the top word of random·steps is uniform once products
	// whose low word is below 2^64 mod steps are rejected.
	biased := -s.steps % s.steps
	shift, stride := s.shift&63, math.Ldexp(1, int(s.shift))
	for i := 0; i < len(cells); {
		word := stream.word()
		negative, uniform := word>>stepBits&1, word>>(64-uniformBits)
		step := uint64(bits.TrailingZeros64(word | 1<<stepBits))
		if step == stepBits {
			step += stream.geometric()
		}
		offset, fairness := bits.Mul64(stream.word(), s.steps)
		if fairness < biased {
			continue
		}
		coarse, fine := step*s.steps+offset, uint64(0)
		if shift > 0 {
			fine = stream.word() >> (64 - shift)
		}
		// Inverting the bits of m gives −m − 1.
		x := Int128{int64(coarse>>1>>(63-shift) ^ -negative), (coarse<<shift | fine) ^ -negative}

		size := float64(int64(coarse))*stride + float64(int64(fine+negative))
		gap := (float64(int64(uniform))+0.5)/(1<<uniformBits) - s.threshold(size, step)
		accept := math.Float64bits(gap) >> 63
		if math.Abs(gap) <= margin || step > maxFloatStep {
			accept = 0
			if acceptExactly(s.noise, x, step, uniform, stream) {
				accept = 1
			}
		}
		cells[i] = cells[i].Add(Int128{x.High & -int64(accept), x.Low & -accept})
		i += int(accept)
	}
}

// threshold returns 2^step·exp(−y) to within 2^−41, for step ≤ maxFloatStep.
//
// Thirteen roundings at most enter y·log₂e, which is below 128 unless the
// result is below 2^−63. That moves the power t by less than 2^−42. The series
// for 2^f, with |f| ≤ ½, is cut where it has 2^−47 left, and rounds by less.
func (s staircase) threshold(size float64, step uint64) float64 {
	t := max(-64, float64(int64(step))-size*(s.linear+s.quadratic*size))
	// Adding 1.5·2^52 rounds t to a whole number, left in the low bits.
	const rounder = 0x1.8p52
	rounded := t + rounder
	z := (t - (rounded - rounder)) * math.Ln2
	z2 := z * z
	z4 := z2 * z2
	series := 1 + z + z2*(1.0/2+z*(1.0/6)) +
		z4*(1.0/24+z*(1.0/120)+z2*(1.0/720+z*(1.0/5040))) +
		z4*z4*(1.0/40320+z*(1.0/362880)+z2*(1.0/3628800+z*(1.0/39916800)))
	return series * math.Float64frombits((math.Float64bits(rounded)+1023)<<52)
}
