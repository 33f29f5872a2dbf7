package cohort

// Each function here fills out from two vectors, for a few kinds of expression.

func calculate(kind Kind, out, x, y vector) {
	x, y = x[:len(out)], y[:len(out)]
	switch kind {
	case Add:
		for i := range out {
			out[i] = unlessNull(x[i], y[i], x[i]+y[i])
		}
	case Subtract:
		for i := range out {
			out[i] = unlessNull(x[i], y[i], x[i]-y[i])
		}
	default:
		for i := range out {
			out[i] = unlessNull(x[i], y[i], x[i]*y[i])
		}
	}
}

func floorDivide(x, y int64) int64 { return x/y - truth(x%y != 0)&truth(x^y < 0) }

func divide(kind Kind, out, x, y vector) {
	for i := range out {
		divisor := y[i] + truth(y[i] == 0)
		var result int64
		switch kind {
		case Divide:
			result = x[i] / divisor
		case FloorDivide:
			result = floorDivide(x[i], divisor)
		default:
			result = x[i] % divisor
		}
		out[i] = unlessNull(x[i], y[i], choose(y[i] == 0, Null, result))
	}
}

func compare(kind Kind, out, x, y vector) {
	x, y = x[:len(out)], y[:len(out)]
	switch kind {
	case Equal, NotEqual:
		flip := truth(kind == NotEqual)
		for i := range out {
			out[i] = unlessNull(x[i], y[i], truth(x[i] == y[i])^flip)
		}
	case Less, AtMost:
		slack := truth(kind == AtMost)
		for i := range out {
			out[i] = unlessNull(x[i], y[i], truth(x[i] < y[i]+slack))
		}
	default:
		for i := range out {
			out[i] = truth(x[i] == y[i])
		}
	}
}

func combine(kind Kind, out, x, y vector) {
	x, y = x[:len(out)], y[:len(out)]
	if kind == And {
		for i := range out {
			out[i] = choose(min(uint64(x[i]), uint64(y[i])) == 0, 0, unlessNull(x[i], y[i], 1))
		}
		return
	}
	for i := range out {
		out[i] = choose(isTrue(x[i]|y[i]), 1, x[i]|y[i])
	}
}

// prefer uses that Null is the lowest int64, and is its own negation.
func prefer(kind Kind, out, x, y vector) {
	x, y = x[:len(out)], y[:len(out)]
	switch kind {
	case Coalesce:
		for i := range out {
			out[i] = choose(x[i] == Null, y[i], x[i])
		}
	case Least:
		for i := range out {
			out[i] = -max(-x[i], -y[i])
		}
	default:
		for i := range out {
			out[i] = max(x[i], y[i])
		}
	}
}
