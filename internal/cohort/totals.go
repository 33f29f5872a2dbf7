package cohort

import (
	"math"
	"unsafe"
)

// A fold keeps each patient's totals side by side, as 32-bit words. A total takes one word, or two if its range needs them.
// Every total starts as 0:
//
//	Exists, Count   the rows whose value is not Null
//	Min, Max        1 more than the distance from the other end of the value's range
//	Sum             twice the sum, plus 1

const lineWords = 16

type totalWidth interface{ int32 | int64 }

// places is one total of every patient.
type places[Total totalWidth] struct {
	words  []uint32 // from the first patient's total on
	stride uint
}

func (p places[Total]) of(patient uint32) *Total {
	return (*Total)(unsafe.Pointer(&p.words[uint(patient)*p.stride]))
}

func (part *foldPart) isWide() bool {
	return max(part.most-part.least, part.most, -part.least) >= math.MaxInt32/2
}

// layOut gives each part its place, the wide ones first. It returns the words of a patient, who then has no more lines than they need.
func layOut(parts []foldPart) (stride int) {
	for _, words := range []int{2, 1} {
		for i := range parts {
			if part := &parts[i]; part.hasTotal() && part.isWide() == (words == 2) {
				part.word, stride = stride, stride+words
			}
		}
	}
	if stride < lineWords {
		return min(stride, 1) << halvings(int64(max(0, stride-1)))
	}
	return (stride + lineWords - 1) / lineWords * lineWords
}

// accumulate adds rows to their patients' totals. The values are nil for a count of all the rows.
func accumulate[Total totalWidth](part *foldPart, totals places[Total], patients []uint32, v vector) {
	switch {
	case part.arg.of == nil:
		for _, patient := range patients {
			*totals.of(patient)++
		}
	case part.function == Min || part.function == Max:
		sign, origin := part.scale()
		for i, x := range v[:len(patients)] {
			at := totals.of(patients[i])
			*at = max(*at, Total(choose(x == Null, 0, (x-origin)*sign)))
		}
	case part.function == Sum:
		for i, x := range v[:len(patients)] {
			at := totals.of(patients[i])
			*at = (*at + Total(x<<1)) | Total(truth(x != Null)) // twice Null is 0
		}
	default:
		for i, x := range v[:len(patients)] {
			*totals.of(patients[i]) += Total(truth(x != Null))
		}
	}
}

// scale says that a Min or a Max keeps the largest (x-origin)*sign, which is positive.
func (part *foldPart) scale() (sign, origin int64) {
	if part.function == Min {
		return -1, part.most + 1
	}
	return 1, part.least - 1
}

// fetch gives out some patients' totals.
func fetch[Total totalWidth](out vector, part *foldPart, totals places[Total], patients []uint32) {
	switch out, most := out[:len(patients)], part.most; part.function {
	case Min, Max:
		sign, origin := part.scale()
		for i, patient := range patients {
			x := int64(*totals.of(patient))
			out[i] = choose(x == 0, Null, origin+x*sign)
		}
	case Sum:
		for i, patient := range patients {
			x := int64(*totals.of(patient))
			out[i] = choose(x == 0, Null, min(x>>1, most))
		}
	default:
		for i, patient := range patients {
			out[i] = min(int64(*totals.of(patient)), most)
		}
	}
}
