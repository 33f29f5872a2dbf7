package expr

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"ration/internal/query/syntax"
)

const (
	// MaxSize bounds an expression's Size.
	MaxSize = 20_000

	// bytesPerStep is the text that a function handles in the time of one node.
	bytesPerStep = 64
	// numberWidth fits any float in plain decimals, and dateWidth any date.
	numberWidth, dateWidth, booleanWidth = 350, 12, 5
	// floatSteps is the most that it takes to read a number which is no short decimal.
	floatSteps = 200
	// widthPerPatternByte fits the longest name of a month or a day in place of its pattern.
	widthPerPatternByte = 4
	// A list of more than shortSet values is compared by its digest.
	shortSet = 16
)

// TextWidth returns the bytes of a text in JSON, without its quotes.
func TextWidth(text string) int {
	const quoteExtra, controlExtra = len(`\"`) - 1, len(`\u0000`) - 1
	width := len(text)
	for _, c := range []byte(text) {
		if c < ' ' {
			width += controlExtra
		} else if c == '"' || c == '\\' {
			width += quoteExtra
		}
	}
	return width
}

// width works out the Width of a node that has arguments.
func (n *Node) width() (width int) {
	switch {
	case n.Type != Text:
		return 0
	case n.Function != nil && n.Function.results != nil:
		return n.Function.results.Width
	case n.Function == concatenate:
		return n.Args[0].Width + n.Args[1].Width
	case n.Function == numberToText || n.Function == exactToText:
		return numberWidth
	case n.Function == dateToText:
		return dateWidth
	case n.Function == booleanToText:
		return booleanWidth
	case n.Function == toChar:
		return widthPerPatternByte * n.Args[1].Width
	}
	// All else gives one of its arguments, or a part of one.
	for _, arg := range n.Args {
		width = max(width, arg.Width)
	}
	return width
}

// extraSteps returns the work of a node beyond the usual, apart from its arguments'.
func (n *Node) extraSteps() (steps int) {
	const slowArithmetic = 3
	if n.Op == Apply || n.Op == In {
		for _, arg := range n.Args {
			steps += arg.Width / bytesPerStep
		}
	}
	if n.Op == Apply {
		steps += n.Function.steps
	}
	switch n.Function {
	case Like:
		steps++
		// A match starts again at each byte of the text after a % that is not at the end.
		if strings.Contains(strings.TrimRight(n.Args[1].Value.text, "%"), "%") {
			steps += n.Args[0].Width * n.Args[1].Width / bytesPerStep
		}
	case textToNumber:
		steps += n.Args[0].Width / 2
	case toChar:
		steps += len(n.Args[1].Value.text)
	case power, numericPower, floatPower, numberToText, exactToText, ToNumeric, shortened:
		steps += slowArithmetic
	}
	return steps
}

func checkSize(steps, offset int) {
	if steps > MaxSize {
		syntax.Refuse(syntax.TooComplex, offset, "this expression comes to more than %d steps: "+
			"shorten its text, or simplify it, most of all nested COALESCE, GREATEST and LEAST", MaxSize)
	}
}

// digestOf returns what stands for a long set when expressions are compared, or "".
func digestOf(set []Value) string {
	if len(set) <= shortSet {
		return ""
	}
	return Digest(set)
}

// Digest hashes lists of values.
func Digest(lists ...[]Value) string {
	const chunkBytes = 4 << 10
	hash, encoded := sha256.New(), []byte(nil)
	for _, list := range lists {
		for _, v := range list {
			if encoded = v.Append(encoded); len(encoded) >= chunkBytes {
				hash.Write(encoded)
				encoded = encoded[:0]
			}
		}
	}
	hash.Write(encoded)
	return string(hash.Sum(encoded[:0]))
}

// Append appends bytes that stand for v alone.
func (v Value) Append(encoded []byte) []byte {
	encoded = binary.AppendVarint(binary.AppendVarint(encoded, v.numerator), v.denominator)
	return append(binary.AppendUvarint(encoded, uint64(len(v.text))), v.text...)
}
