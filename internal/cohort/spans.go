package cohort

import (
	"sort"
	"sync"
)

const (
	// Up to fewSpans are each tested in a loop of their own.
	fewSpans = 3
	// More are looked up in a table with an entry for each integer, while a program's tables fit
	// mostTableBytes and this one has at most mostEntries. The last resort is a binary search.
	mostEntries    = 1 << 20
	mostTableBytes = 32 << 20
)

// lookUp compiles In or Map.
func (c *compiler) lookUp(e *Expr, arg value, rows amount) value {
	// results[i+1] is the result for spans[i], and results[0] for a value in no span.
	results := []int64{choose(e.Kind == In, 0, Null)}
	var spans []Span
	covered := int64(0)
	for _, span := range e.Spans {
		if span.First, span.Last = max(span.First, arg.least), min(span.Last, arg.most); span.First <= span.Last {
			spans, results = append(spans, span), append(results, choose(e.Kind == In, 1, span.Value))
			covered += span.Last - span.First + 1
		}
	}
	if covered > arg.most-arg.least {
		results[0] = results[1]
	}
	f := factsOf(results...)
	f.nullable, f.distinct = f.nullable || arg.nullable, min(f.distinct, arg.distinct)
	c.loops(rows, 1)
	find, rowTime := c.finder(spans)
	c.time(rows, rowTime+c.accesses(truth(len(spans) > fewSpans), 8*int64(len(results))))
	return value{f, func(m *memory, r relation) vector {
		in, out, found := arg.of(m, r), m.values.take(r.len()), m.positions.zeros(r.len())
		for from, to := range m.Parts(len(in), loopTime+int(rowTime)) {
			find(found[from:to], in[from:to])
		}
		for i, x := range paced(m.pacer, in, loopTime) {
			out[i] = unlessNull(x, x, results[found[i]])
		}
		return out
	}}
}

// finder returns a function that sets found to the span of each value, counting from 1. It is given zeros.
// finder also returns the time for each value.
func (c *compiler) finder(spans []Span) (find func(found []uint32, values vector), rowTime int64) {
	if len(spans) <= fewSpans {
		return func(found []uint32, values vector) {
			for number, span := range spans {
				for i, x := range values {
					found[i] |= uint32(int64(number+1) & -truth(uint64(x-span.First) <= uint64(span.Last-span.First)))
				}
			}
		}, int64(len(spans)) * loopTime
	}
	first := spans[0].First
	entries := spans[len(spans)-1].Last - first + 1
	if entries > mostEntries || c.tableBytes+4*entries > mostTableBytes {
		const spanBytes = 24
		steps := halvings(int64(len(spans)))
		return func(found []uint32, values vector) {
			for i, x := range values {
				if at := sort.Search(len(spans), func(at int) bool { return spans[at].Last >= x }); at < len(spans) && spans[at].First <= x {
					found[i] = uint32(at + 1)
				}
			}
		}, steps*branchTime + c.accesses(steps, int64(len(spans))*spanBytes)
	}
	table := prepared(c, 4*entries, func() []uint32 {
		table := make([]uint32, entries+1)
		clear(table) // see cleared
		for number, span := range spans {
			for x := span.First; x <= span.Last; x++ {
				table[x-first] = uint32(number + 1)
			}
		}
		return table
	})
	return func(found []uint32, values vector) {
		table := table()
		for i, x := range values {
			found[i] = table[choose(uint64(x-first) < uint64(entries), x-first, entries)]
		}
	}, c.accesses(1, 4*entries)
}

// prepared puts off building a table until the program first runs, since pricing it needs none.
// The table is built before any row is read, so no row decides whether that time is spent.
func prepared[Table any](c *compiler, bytes int64, build func() Table) func() Table {
	table := sync.OnceValue(build)
	c.tableBytes += bytes
	c.preparations = append(c.preparations, func() { table() })
	return table
}
