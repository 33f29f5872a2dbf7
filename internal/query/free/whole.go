package free

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"ration/internal/privacy"
	"ration/internal/query"
	"ration/internal/query/answer"
	"ration/internal/query/expr"
	"ration/internal/scan"
	"ration/internal/schema"
)

// An answer is whole if it shows every group, and every aggregate as it is. Another query's answer
// can be worked out from it, as an excerpt, if their scans add up the same. See journal/excerpts.md.

const (
	// mostOpened bounds the conditions that a job tries as keys.
	mostOpened = 3
	// One row has a slice, and so pays a little less for time than its whole answer. This
	// much more noise is allowed, so that the same rho or epsilon still finds that answer. A higher one does not: see AsExcerpt.
	timeSlack             = 1.01
	wholeFingerprintBytes = 16
)

type digest [sha256.Size]byte

func sortedDigests(digests []digest) []digest {
	return slices.SortedFunc(slices.Values(digests), func(a, b digest) int { return bytes.Compare(a[:], b[:]) })
}

// signature is what a scan adds up, whatever the words of its query. Each list is in the plan's own order.
type signature struct {
	conditions, keys, statistics, aggregates []digest
}

// name is the same for signatures that differ only in order.
func (s signature) name(p *selectPlan, meaning digest) []byte {
	text := binary.BigEndian.AppendUint32(append([]byte("whole"), meaning[:]...), uint32(p.Days.First))
	text = binary.BigEndian.AppendUint32(text, uint32(p.Days.Last))
	for _, list := range [][]digest{s.conditions, s.keys, s.aggregates} {
		text = binary.AppendUvarint(text, uint64(len(list)))
		for _, part := range sortedDigests(list) {
			text = append(text, part[:]...)
		}
	}
	sum := sha256.Sum256(text)
	return sum[:wholeFingerprintBytes]
}

// meaningSince hashes a table as it was first declared, and each column that the plan reads if it differs in a later revision.
func (p *selectPlan) meaningSince(first, later *schema.Schema) digest {
	meaning := digest(query.MeaningOf(first))
	for i := range later.Columns {
		if c := &later.Columns[i]; p.ReadsColumn(later, i) && (i >= len(first.Columns) || c.Size() != first.Columns[i].Size() || c.Nullable != first.Columns[i].Nullable) {
			meaning = sha256.Sum256(appendNumbers(meaning[:], int64(i), int64(c.Size()), int64(c.Groups())))
		}
	}
	return meaning
}

// excerptable returns nil unless the plan has only counts, sums and means. No other's interval can be widened from what an answer shows.
func excerptable(plan *query.Plan) *selectPlan {
	p := selectOf(plan)
	if p == nil || !p.result.Rules.Has(expr.Sampler040) ||
		slices.ContainsFunc(p.result.Aggregates, func(a *answer.Aggregate) bool { return a.Kind == answer.Spread || a.Kind == answer.Quantile }) {
		return nil
	}
	return p
}

// isWhole reports whether excerpts can be worked out from the answer of an excerptable plan.
func (p *selectPlan) isWhole() bool {
	if p.result.Having != nil || p.result.Skip > 0 || p.result.Limit < p.Scan.Groups() {
		return false
	}
	needed := len(p.result.Aggregates)
	if p.result.Order != nil { // then only the keys tell which row is which
		needed = p.result.Slots
	}
	for slot := range needed {
		if p.result.ColumnOf(p.result.FirstSlot()+slot) < 0 {
			return false
		}
	}
	return true
}

// Wholes returns the search for the whole answers that hold the plan's, and how its own answer is
// filed if that is whole. In both, statistics are in the order of their digests. Either may be empty.
// firstOf returns the table at a position as it was first declared, so that an update of other columns changes neither.
func Wholes(plan *query.Plan, firstOf func(table int) *schema.Schema) (search, filed query.Search) {
	return wholes(plan, firstOf, timeSlack)
}

// AsAccurateWholes is the search of Wholes for only those answers that will do whatever they paid.
func AsAccurateWholes(plan *query.Plan, firstOf func(table int) *schema.Schema) query.Search {
	search, _ := wholes(plan, firstOf, 1)
	return search
}

func wholes(plan *query.Plan, firstOf func(table int) *schema.Schema, mostSlack float64) (search, filed query.Search) {
	p := excerptable(plan)
	if p == nil || p.Program != nil || len(p.Searches) == 0 { // a derived table's columns mean nothing outside its plan
		return search, filed
	}
	own := p.signature()
	inOrder := func(scales []float64, times float64) (ordered []float64) {
		for _, statistic := range sortedDigests(own.statistics[:len(scales)]) {
			ordered = append(ordered, times*scales[slices.Index(own.statistics, statistic)])
		}
		return ordered
	}
	meaning := p.meaningSince(firstOf(p.table.Position), p.table)
	signatures := []signature{own}
	if p.isWhole() {
		scales := privacy.ScalesOf(p.Noises)
		filed = query.Search{Fingerprints: [][]byte{own.name(p, meaning)}, Limits: privacy.Scales{Gaussian: inOrder(scales.Gaussian, 1), Laplace: inOrder(scales.Laplace, 1)}}
	}
	slack := 1.0
	for _, condition := range p.openable() {
		if signatures = append(signatures, p.opened(own, condition)); p.PricedError() == "" {
			slack = mostSlack
		}
	}
	for _, meaning := range slices.Compact([]digest{meaning, query.MeaningOf(p.table)}) { // release 0.4.0 filed answers under the second
		for _, s := range signatures {
			search.Fingerprints = append(search.Fingerprints, s.name(p, meaning))
		}
	}
	if p.Scan.Groups()*len(p.result.Aggregates) == 1 { // so that a number which is nearly accurate enough hides no grouped answer
		search.Fingerprints = append(search.Fingerprints[1:], search.Fingerprints[0])
	}
	limits := p.Searches[0].Limits
	search.Limits = privacy.Scales{Gaussian: inOrder(limits.Gaussian, slack), Laplace: inOrder(limits.Laplace, slack)}
	return search, filed
}

// keyOn returns the position of the key that reads one column, or −1.
func (p *selectPlan) keyOn(index int) int {
	return slices.IndexFunc(p.Scan.Keys, func(key scan.Key) bool { return key.Cases == nil && key.Column == index })
}

// openable returns the positions of the conditions that only pick rows of an answer which is grouped by their column.
func (p *selectPlan) openable() (positions []int) {
	for i, f := range p.Conditions() {
		if f.Op == scan.OpIn && f.Column != scan.DayColumn && len(positions) < mostOpened && p.codesOfGroups(f) != nil {
			positions = append(positions, i)
		}
	}
	return positions
}

// codesOfGroups returns, for each group of the key on a condition's column, the one code that passes, or −1 if none does.
// With no such key there is one group. It returns nil if a group has several codes, or one that GROUP BY would not list.
func (p *selectPlan) codesOfGroups(f *scan.Filter) []int {
	listed := p.result.PlainKey(f.Column).Groups
	key := scan.Key{Groups: 1, Bands: []scan.Band{{Last: p.table.Columns[f.Column].Null()}}}
	if at := p.keyOn(f.Column); at >= 0 {
		key = p.Scan.Keys[at]
	}
	if listed > query.MaxGroups {
		return nil
	}
	codes := slices.Repeat([]int{-1}, key.Groups)
	for _, span := range f.Spans {
		for code := span.First; code <= span.Last; code++ {
			if group := groupOfCode(&key, code); group >= 0 && (codes[group] >= 0 || int(code) >= listed) {
				return nil
			} else if group >= 0 {
				codes[group] = int(code)
			}
		}
	}
	return codes
}

// opened returns a signature with one condition turned into a key. That key is the last, unless it takes another's place.
func (p *selectPlan) opened(own signature, condition int) signature {
	index := p.Conditions()[condition].Column
	d := p.result.PlainDimension(index)
	own.conditions, own.keys = slices.Delete(slices.Clone(own.conditions), condition, condition+1), slices.Clone(own.keys)
	if at := p.keyOn(index); at >= 0 {
		own.keys[at] = digestOf(&d)
	} else {
		own.keys = append(own.keys, digestOf(&d))
	}
	return own
}

func (p *selectPlan) signature() (s signature) {
	for _, f := range p.Conditions() {
		s.conditions = append(s.conditions, sha256.Sum256(appendFilter(nil, f)))
	}
	for i := range p.result.Dimensions {
		s.keys = append(s.keys, digestOf(&p.result.Dimensions[i]))
	}
	var measures []digest
	for _, m := range p.Scan.Measures {
		measures = append(measures, sha256.Sum256(appendKey(appendFilter(appendNumbers(nil, int64(m.Kind), int64(m.Column)), m.Where), m.Bins)))
	}
	for _, statistic := range p.result.Statistics {
		var text []byte
		for _, t := range statistic.Terms {
			text = appendNumbers(append(text, measures[t.Measure][:]...), int64(t.Bin), t.Weight.High, int64(t.Weight.Low))
		}
		s.statistics = append(s.statistics, sha256.Sum256(text))
	}
	for _, a := range p.result.Aggregates {
		text := append(appendNumbers(nil, int64(a.Kind), a.Low, a.High, a.Scale), s.statistics[a.Sum][:]...)
		if a.Centred {
			text = append(text, s.statistics[a.Rows][:]...)
		}
		if a.Empty {
			text = append(text, 0)
		}
		s.aggregates = append(s.aggregates, sha256.Sum256(text))
	}
	return s
}

func digestOf(d *answer.Dimension) digest {
	text := appendKey(nil, &d.Key)
	if d.HasStray {
		text = append(text, 0)
	}
	return sha256.Sum256(text)
}

func appendNumbers(text []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		text = binary.AppendVarint(text, number)
	}
	return text
}

func appendFilter(text []byte, f *scan.Filter) []byte {
	if f == nil {
		f = &scan.Filter{Op: scan.OpTrue}
	}
	text = appendNumbers(text, int64(f.Op), int64(f.Column), f.Bound, int64(len(f.Spans)), int64(len(f.Terms)), int64(len(f.Children)))
	for _, span := range f.Spans {
		text = appendNumbers(text, int64(span.First), int64(span.Last))
	}
	for _, term := range f.Terms {
		text = appendNumbers(text, int64(term.Column), term.Factor)
	}
	for _, child := range f.Children {
		text = appendFilter(text, child)
	}
	return text
}

func appendKey(text []byte, key *scan.Key) []byte {
	if key == nil {
		return text
	}
	text = appendNumbers(text, int64(key.Groups), int64(key.Column), int64(len(key.Bands)), int64(len(key.Cases)))
	for _, band := range key.Bands {
		text = appendNumbers(text, int64(band.First), int64(band.Last), int64(band.Group), int64(band.Width))
	}
	for _, c := range key.Cases {
		text = appendFilter(appendNumbers(text, int64(c.Group)), c.When)
	}
	return text
}
