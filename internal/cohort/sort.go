package cohort

import (
	"math/bits"
	"slices"
)

// sorter sorts a batch's rows by patient, and then by keys.
//
// The range of each key is known, so the patient and the keys are packed side by side into as few words as they fit.
// A radix sort of those words takes the same time for every row, however many rows its patient has.
type sorter struct {
	keys  []sortKey
	words []int // the bits in use in each word, the most significant word first
	// displaced bounds how many rows any row must move past. Rows are read in the order of their days, so
	// if the day is the first key then this is small, and sorting by insertion is faster.
	displaced int64
}

type sortKey struct {
	value
	descending, nullsLast bool
	word, bits            int
}

const mostInserted = 16

func ascending(values []value) []sortKey {
	return each(values, func(v value) sortKey { return sortKey{value: v} })
}

// sorter adds the price of one call of pack.
func (c *compiler) sorter(keys []sortKey, in shape) *sorter {
	s, inOrder := &sorter{words: []int{shelfBits}}, true
	tied := in.rows.total // rows that the keys which are already in order may not tell apart
	for _, key := range keys {
		key.bits = bits.Len64(uint64(key.most - key.least + truth(key.nullable)))
		if s.words[len(s.words)-1]+key.bits > 63 {
			s.words = append(s.words, 0)
		}
		key.word = len(s.words) - 1
		s.keys, s.words[key.word] = append(s.keys, key), s.words[key.word]+key.bits
		if inOrder = inOrder && (key.bits == 0 || key.ascending && !key.descending); inOrder && !key.nullable {
			tied = min(tied, key.alike)
		}
	}
	if !inOrder {
		s.displaced = max(tied-1, 0)
	}
	c.loops(in.rows, len(s.words)+len(keys))
	return s
}

// pack returns words that compare as the rows should, given the values of the keys.
func (s *sorter) pack(m *memory, patients []uint32, keys []vector) []vector {
	words := each(s.words, func(int) vector { return m.values.zeros(len(patients)) })
	for i, patient := range paced(m.pacer, patients, loopTime) {
		words[0][i] = int64(patient)
	}
	for k, key := range s.keys {
		width := key.bits & 63
		mask := int64(1)<<width - 1
		origin, sign := choose(key.descending, key.most, key.least), choose(key.descending, -1, 1)
		null, first := choose(key.nullsLast, mask, 0), truth(key.nullable && !key.nullsLast)
		word := words[key.word][:len(keys[k])]
		for i, x := range paced(m.pacer, keys[k], loopTime) {
			word[i] = word[i]<<width | choose(x == Null, null, (x-origin)*sign+first)&mask
		}
	}
	return words
}

// priceOrder adds the price of one call of order.
func (c *compiler) priceOrder(s *sorter, rows amount) {
	c.loops(rows, 1)
	if s.displaced < mostInserted {
		c.time(rows, min(s.displaced, 1)*2*branchTime+s.displaced*int64(len(s.words))*loopTime)
		return
	}
	c.loops(rows, 1)
	for _, width := range s.words {
		c.time(rows, int64(width+7)/8*digitTime)
	}
}

// order lists the rows in the order of their words. Rows that tie keep their order.
func (s *sorter) order(m *memory, words []vector) []uint32 {
	rows := m.counting(len(words[0]))
	if s.displaced < mostInserted {
		for i := range paced(m.pacer, rows, 2*branchTime+int(s.displaced)*len(words)*loopTime) {
			at := i
			for ; at > 0 && precedes(words, uint32(i), rows[at-1]); at-- {
				rows[at] = rows[at-1]
			}
			rows[at] = uint32(i)
		}
		return rows
	}
	spare := m.positions.take(len(rows))
	for w, word := range slices.Backward(words) {
		for shift := 0; shift < s.words[w]; shift += 8 {
			m.sortByByte(spare, rows, word, uint(shift))
			rows, spare = spare, rows
		}
	}
	return rows
}

func precedes(words []vector, a, b uint32) bool {
	for _, word := range words {
		if word[a] != word[b] {
			return word[a] < word[b]
		}
	}
	return false
}

func (m *memory) sortByByte(to, from []uint32, word vector, shift uint) {
	var next [256]uint32
	shift &= 63
	for _, x := range paced(m.pacer, word, loopTime) {
		next[uint8(x>>shift)]++
	}
	var start uint32
	for digit, count := range &next {
		next[digit], start = start, start+count
	}
	for _, row := range paced(m.pacer, from, digitTime) {
		digit := uint8(word[row] >> shift)
		to[next[digit]] = row
		next[digit]++
	}
}

// sorted returns a step that yields its input's columns and then the keys, sorted by the keys.
// The caller has priced the keys' values.
func (c *compiler) sorted(in *step, keys []sortKey) *step {
	values := each(keys, func(k sortKey) value { return k.value })
	out, before := shape{in.rows, slices.Concat(in.columns, factsOfValues(values))}, c.price
	s := c.sorter(keys, in.shape)
	if s.displaced == 0 {
		c.price = before
		return in.then(out, func(m *memory, r relation) relation { return r.with(evaluate(m, values, r)...) })
	}
	c.priceOrder(s, in.rows)
	c.loops(in.rows, len(out.columns))
	out = out.unordered()
	out.columns[len(in.columns)].ascending = !keys[0].nullable && !keys[0].descending
	return in.then(out, func(m *memory, r relation) relation {
		vectors := evaluate(m, values, r)
		order := s.order(m, s.pack(m, r.patients, vectors))
		return relation{r.patients, each(r.with(vectors...).columns, func(v vector) vector { return m.pick(v, order) })}
	})
}
