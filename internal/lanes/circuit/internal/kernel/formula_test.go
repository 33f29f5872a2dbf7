package kernel

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// A formula computes a table with the operations that AVX2 and Go have. A leaf is an operand, or all ones.
type formula struct {
	operator    string
	left, right Table
	cost        int
}

const ones = ^Table(0)

// formulas has the cheapest formula for each table.
var formulas = sync.OnceValue(func() map[Table]formula {
	best := map[Table]formula{A: {}, B: {}, C: {}, ones: {}}
	for cost := 1; len(best) < 256; cost++ {
		for pair := range 1 << 16 {
			x, y := Table(pair>>8), Table(pair)
			left, hasLeft := best[x]
			right, hasRight := best[y]
			if !hasLeft || !hasRight || left.cost+right.cost+1 != cost {
				continue
			}
			for i, result := range []Table{x & y, x | y, x ^ y, x &^ y} {
				if _, known := best[result]; !known {
					best[result] = formula{[]string{"&", "|", "^", "&^"}[i], x, y, cost}
				}
			}
		}
	}
	return best
})

func expression(t Table) string {
	if leaf, ok := map[Table]string{A: "a[w]", B: "b[w]", C: "c[w]", ones: "^uint64(0)"}[t]; ok {
		return leaf
	}
	f := formulas()[t]
	return "(" + expression(f.left) + f.operator + expression(f.right) + ")"
}

func hasGate(t Table) bool {
	return t.Canonical() || slices.Contains(RunningTables[:], t) || slices.Contains(FoldTables[:], t)
}

func gatesInGo() string {
	var text strings.Builder
	text.WriteString(generated + "package kernel\n\n// gate applies a table that an instruction can have.\n")
	text.WriteString("func gate(t Table, out, a, b, c *Vector) {\nswitch t {\n")
	for i := range 256 {
		if t := Table(i); hasGate(t) {
			fmt.Fprintf(&text, "case %#02x:\n", i)
			// The compiler unrolls no loop.
			text.WriteString("for w := 0; w < len(out); w += 4 {\n")
			for _, word := range []string{"w", "w+1", "w+2", "w+3"} {
				text.WriteString(strings.ReplaceAll("out[w] = "+expression(t)+"\n", "w", word))
			}
			text.WriteString("}\n")
		}
	}
	return text.String() + "}\n}\n"
}
