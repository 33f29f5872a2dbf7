package lanes

import (
	"cmp"
	"slices"

	"ration/internal/cohort"
)

// mostLayerColumns bounds the columns of all layers of a program. Their nodes are made before any circuit can be refused.
const mostLayerColumns = 1 << 16

// expansion joins rows to public ones by sets and maps of their keys. Layer k has the k-th public row of each key,
// so a code with five ancestors takes five slots, however large the hierarchy is. The layers' columns are taken from room.
func expansion(n *cohort.Node, width int, room *int) *cohort.Node {
	keys := len(n.Values)
	rows := slices.DeleteFunc(slices.Clone(n.Public), func(row []int64) bool { return slices.Contains(row[:keys], cohort.Null) })
	slices.SortStableFunc(rows, func(a, b []int64) int { return slices.Compare(a[:keys], b[:keys]) })
	var layers [][]int // of positions in rows
	for i, depth := 0, 0; i < len(rows); i, depth = i+1, depth+1 {
		if i > 0 && !slices.Equal(rows[i][:keys], rows[i-1][:keys]) {
			depth = 0
		}
		if depth == len(layers) {
			layers = append(layers, nil)
		}
		layers[depth] = append(layers[depth], i)
	}
	columns := len(layers) * (width + len(n.Public[0]))
	if len(rows) == 0 || columns > *room || len(layers) > 1 && len(rows) < 2*len(layers) || keys == 0 {
		return joinToPublic(n, width)
	}
	*room -= columns
	key, numbers := numbered(n.Values, rows)
	keyed, union := projection(n.Inputs[0], fields(width), n.Values, []*cohort.Expr{key}), &cohort.Node{Op: cohort.Union}
	for depth, layer := range layers {
		lookUp := func(kind cohort.Kind, value func(row []int64) int64) *cohort.Expr {
			spans := each(layer, func(i int) cohort.Span {
				return cohort.Span{First: numbers[i], Last: numbers[i], Value: value(rows[i])}
			})
			return &cohort.Expr{Kind: kind, Args: []*cohort.Expr{cohort.At(width + keys)}, Spans: joinedSpans(spans)}
		}
		found, values := lookUp(cohort.In, func([]int64) int64 { return 0 }), fields(width+keys)
		input := &cohort.Node{Op: cohort.Filter, Inputs: []*cohort.Node{keyed}, Where: found}
		if depth == 0 && n.Op == cohort.LeftExpand {
			input = keyed
			for i := width; i < len(values); i++ {
				values[i] = cohort.Apply(cohort.Case, found, values[i], cohort.Number(cohort.Null))
			}
		}
		for column := keys; column < len(rows[0]); column++ {
			values = append(values, lookUp(cohort.Map, func(row []int64) int64 { return row[column] }))
		}
		union.Inputs = append(union.Inputs, projection(input, values))
	}
	return union
}

// joinToPublic pairs each row with every public one, which suits public rows that have few different keys.
func joinToPublic(n *cohort.Node, width int) *cohort.Node {
	join := &cohort.Node{Op: cohort.Join, Inputs: []*cohort.Node{n.Inputs[0], {Op: cohort.Expand, Public: n.Public}}}
	if n.Op == cohort.LeftExpand {
		join.Op = cohort.LeftJoin
	}
	var tests []*cohort.Expr
	for i, value := range n.Values {
		tests = append(tests, cohort.Apply(cohort.Equal, value, cohort.At(width+i)))
	}
	join.Where = cohort.AllOf(tests)
	return join
}

// numbered returns one expression that stands for a list of keys, and its value in each of some rows that are sorted by them.
// Those values never fall. Any other list of keys gives another value, or Null.
func numbered(keys []*cohort.Expr, rows [][]int64) (*cohort.Expr, []int64) {
	column := func(at int) []int64 { return each(rows, func(row []int64) int64 { return row[at] }) }
	key, numbers := keys[0], column(0)
	for at := 1; at < len(keys); at++ {
		high, highs, _ := ranked(key, numbers)
		low, lows, count := ranked(keys[at], column(at))
		key = cohort.Apply(cohort.Add, cohort.Apply(cohort.Multiply, high, cohort.Number(count)), low)
		for i := range numbers {
			numbers[i] = highs[i]*count + lows[i]
		}
	}
	return key, numbers
}

// ranked maps an expression to its rank among some numbers. It also returns each number's rank, and how many ranks there are.
func ranked(e *cohort.Expr, numbers []int64) (rank *cohort.Expr, ranks []int64, count int64) {
	rank = &cohort.Expr{Kind: cohort.Map, Args: []*cohort.Expr{e}}
	for i, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		rank.Spans = append(rank.Spans, cohort.Span{First: number, Last: number, Value: int64(i)})
	}
	return rank, each(numbers, func(number int64) int64 {
		at, _ := slices.BinarySearchFunc(rank.Spans, number, func(s cohort.Span, number int64) int { return cmp.Compare(s.First, number) })
		return int64(at)
	}), int64(len(rank.Spans))
}

// joinedSpans makes one span of neighbours that have the same value.
func joinedSpans(spans []cohort.Span) (joined []cohort.Span) {
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].Last+1 == s.First && joined[last].Value == s.Value {
			joined[last].Last = s.Last
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}
