package privacy

import "math/big"

// acceptExactly reports whether U < 2^step·exp(−y) for the draw x, where U
// starts with the given uniformBits bits and continues with fresh ones.
//
// U lies in an interval that narrows as bits are drawn, and exp(−y) between
// bounds that narrow with it. The answer is given only once the two are apart,
// so it is right, and they come apart with probability 1.
func acceptExactly(noise Noise, x Int128, step, uniform uint64, stream *Stream) bool {
	y := exponent(noise, x.Big())
	u := new(big.Int).SetUint64(uniform)
	for known := uint(uniformBits); ; known += 64 {
		// U·2^known is in [u, u+1), and threshold·2^known in [low, high].
		low, high := expBounds(y, known+uint(step))
		if u.Cmp(low) < 0 {
			return true
		}
		if u.Cmp(high) >= 0 {
			return false
		}
		u.Add(u.Lsh(u, 64), new(big.Int).SetUint64(stream.word()))
	}
}

// exponent returns the y for which x has the weight exp(−y).
func exponent(noise Noise, x *big.Int) *big.Rat {
	y := new(big.Rat).SetInt(x)
	y.Quo(y.Abs(y), new(big.Rat).SetFloat64(noise.Scale))
	if noise.Mechanism == Gaussian {
		y.Mul(y.Mul(y, y), big.NewRat(1, 2))
	}
	return y
}

// expBounds returns whole numbers, a few apart, with
// low ≤ exp(−y)·2^precision ≤ high, for y ≥ 0.
//
// It halves y to some z ≤ 1, sums the series for exp(z), takes reciprocals and
// squares them back, always rounding low down and high up.
func expBounds(y *big.Rat, precision uint) (low, high *big.Int) {
	halvings := uint(max(0, y.Num().BitLen()-y.Denom().BitLen()+1))
	guard := halvings + 16
	one := new(big.Int).Lsh(big.NewInt(1), precision+guard)

	// Each term is the last one times z/n ≤ 1, rounded down, so it is short by
	// less than 2. The first term to reach 0 bounds the rest by 4 in all.
	sum, term, n := new(big.Int), new(big.Int).Set(one), int64(0)
	for term.Sign() > 0 {
		sum.Add(sum, term)
		n++
		divisor := new(big.Int).Mul(y.Denom(), big.NewInt(n))
		term.Quo(term.Mul(term, y.Num()), divisor.Lsh(divisor, halvings))
	}
	square := new(big.Int).Mul(one, one)
	high = divideUp(square, sum)
	low = square.Quo(square, sum.Add(sum, big.NewInt(2*n+4)))

	for range halvings {
		low.Rsh(low.Mul(low, low), precision+guard)
		high = divideUp(high.Mul(high, high), one)
	}
	return low.Rsh(low, guard), divideUp(high, one.Rsh(one, precision))
}

// divideUp returns ⌈a/b⌉ for a ≥ 0 and b > 0.
func divideUp(a, b *big.Int) *big.Int {
	quotient, remainder := new(big.Int).QuoRem(a, b, new(big.Int))
	return quotient.Add(quotient, big.NewInt(int64(remainder.Sign())))
}
