package tree

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/schema"
	"ration/internal/spanset"
	"ration/internal/vocabulary"
)

// A table of the vocabulary is too long to be a Public relation. So it stays unread until conditions have been pushed down,
// and then becomes a Public relation with only the rows and columns that can matter. From there on it is like any lookup.
//
// possible.go works out which IDs can matter, and vocabularyscan.go reads their rows.

const (
	// maxVocabularySteps bounds the reading that one query causes, and the work on the rows that it gives.
	maxVocabularySteps = 250_000_000
	// stepsPerVocabularyRow are added to the query's allowance for each row that is read, since a concept set takes several operators.
	stepsPerVocabularyRow = 4 * stepsPerLookupRow
	// MostConceptGroups bounds the concepts of one key of GROUP BY.
	MostConceptGroups = 100_000
)

// vocabularyUse is what one query has had of the dataset's vocabulary.
type vocabularyUse struct {
	declared *schema.Vocabulary // nil if the dataset has none
	file     *vocabulary.File   // nil until it is needed
	steps    int                // taken
	sets     map[string]*conceptSet
}

// open abandons the query if this node lacks the file.
func (u *vocabularyUse) open(q *Query) *vocabulary.File {
	if u.file == nil {
		var err error
		u.file, err = u.declared.File()
		syntax.Abandon(err)
		q.Vocabulary, u.sets = u.declared, map[string]*conceptSet{}
	}
	return u.file
}

func (u *vocabularyUse) spend(offset, steps int) {
	if u.steps += steps; u.steps > maxVocabularySteps {
		syntax.Refuse(syntax.TooComplex, offset, "this reads too much of the vocabulary: search for concepts in a query of its own, and write their IDs into this one")
	}
}

var vocabularyTypes = map[vocabulary.Kind]expr.Type{vocabulary.Integer: expr.Integer, vocabulary.Text: expr.Text, vocabulary.Date: expr.Date}

// VocabularyVariable returns a variable that can hold a column's values. width is that of a text.
func VocabularyVariable(c vocabulary.Column, width int) *expr.Node {
	switch c.Kind {
	case vocabulary.Text:
		return expr.NewTextVariable(0, width, syntax.Nowhere)
	case vocabulary.Date:
		return expr.NewVariable(0, expr.Date, 0, syntax.Nowhere).Within(int64(expr.LastDay))
	}
	return expr.NewVariable(0, expr.Integer, 0, syntax.Nowhere).Within(vocabulary.MaxID)
}

// vocabularyTable leaves out the columns that the steward's file lacked, since their NULLs would say that every concept is valid, or that none is standard.
func (b *binder) vocabularyTable(s *syntax.FromItem) *Result {
	r, file := b.relation(Vocabulary, s.Offset), b.vocabulary.open(b.query)
	r.source, _ = vocabulary.TableNamed(s.Table)
	if file.Len(r.source) == 0 && b.rules.Mends(expr.Sampler070) {
		syntax.Refuse(syntax.Unsupported, s.Offset, "the dataset's vocabulary was given no rows of %s: ask a steward to add its file", r.source)
	}
	for position, c := range r.source.Columns() {
		b.addColumn(r, c.Name, VocabularyVariable(c, file.Width(r.source, position)))
	}
	given := r.all()
	given.Items = slices.DeleteFunc(given.Items, func(item syntax.Item) bool {
		return !b.dataset.Vocabulary.Has(r.source.String(), item.Name) && b.rules.Mends(expr.Sampler070)
	})
	return given
}

// conceptSet is the result of a subquery of the vocabulary, which the queries of one audience share.
type conceptSet struct {
	*index
	steps int        // of vocabularyUse
	rules expr.Rules // as working it out left them
}

var conceptSets = memo.Of(func(*vocabulary.File) *memo.Recent[*conceptSet] {
	const mostValues = 500_000 // about 60 MB
	return &memo.Recent[*conceptSet]{Capacity: mostValues}
})

// indexOfResult returns the values of a public subquery. One that reads the vocabulary is worked out with allowances of its own,
// so whether the query is refused does not depend on whether another has left the result.
func (sim *simplifier) indexOfResult(rows *Result) *index {
	if !rows.Input.has(Vocabulary) {
		return sim.indexBy(sim.compute(rows))
	}
	names, offset := newPrinter(), rows.Input.Offset
	name := sha256.Sum256(fmt.Append(nil, sim.rules.Sampler, names.relation(rows.Input), names.items(rows.Items, false)))
	set := sim.vocabulary.sets[string(name[:])]
	if set == nil {
		set = conceptSets(sim.vocabulary.file).Get(sim.rules.Audience, string(name[:]), func() (*conceptSet, int) {
			own := &simplifier{builder: sim.builder, replaced: map[*Column]*Expr{}, vocabulary: sim.vocabulary}
			own.compiler = compiler{rules: &expr.Rules{Sampler: sim.rules.Sampler, Audience: sim.rules.Audience}, spent: sim.spent, steps: maxSteps}
			own.relations, own.terms, own.vocabulary.steps = 0, maxTerms, 0
			x := own.indexBy(own.compute(rows))
			return &conceptSet{x, own.vocabulary.steps, *own.rules}, x.count
		})
		sim.vocabulary.sets[string(name[:])] = set
		sim.vocabulary.spend(offset, set.steps)
		sim.rules.Inherit(&set.rules)
	}
	return set.index
}

// readSome turns at least one Vocabulary into a Public relation. It prefers those whose IDs are known, since their rows often give another's IDs.
func (v *resolver) readSome() {
	const fewIDs, fewRows = 1 << 20, 20_000
	var unread []*Relation
	for r := range v.result.Input.Walk {
		if r.Op == Vocabulary {
			unread = append(unread, r)
		}
	}
	count := len(unread)
	for before := 0; before != len(unread); {
		before, unread = len(unread), slices.DeleteFunc(unread, func(r *Relation) bool {
			scan := v.scanOf(r)
			return widthOfSpans(scan.spans) <= fewIDs && scan.read(maxCells)
		})
	}
	if len(unread) < count {
		return
	}
	// A table with no condition is the likeliest to be narrowed by another.
	slices.SortStableFunc(unread, func(a, b *Relation) int {
		return cmp.Or(min(len(v.ownConditions(b)), 1)-min(len(v.ownConditions(a)), 1), cmp.Compare(a.source, b.source))
	})
	for _, mostRows := range []int{fewRows, maxCells} {
		for _, r := range unread {
			if (len(unread) > 1 || mostRows > fewRows) && v.scanOf(r).read(mostRows) {
				return
			}
		}
	}
	syntax.Refuse(syntax.TooLarge, unread[0].Offset, "this needs too many rows of %s: keep fewer with WHERE, as by their IDs, an ancestor or a name, "+
		"or select fewer columns, or add a LIMIT", unread[0].source)
}

// listConcepts gives each key that holds concepts a list of groups, and likewise each input of a statistic.
func (sim *simplifier) listConcepts(rows *Result, a *Aggregate) {
	if sim.vocabulary.declared == nil {
		return
	}
	list := &conceptList{resolver: newResolver(sim, rows)}
	for i, key := range rows.expressions()[:a.keys] {
		rows.Items[i].Expr = list.listed(key)
	}
	for i, item := range rows.Items {
		if a.Select.Statistic == nil || !IsAggregate(item.Expr) {
			continue
		}
		if _, domains := list.besideConcepts(item.Expr.Args[0]); domains != nil {
			least := *item.Expr
			least.Args = []*Expr{list.listed(least.Args[0])}
			rows.Items[i].Expr, a.conceptInputs = &least, append(a.conceptInputs, &least)
		}
	}
	rows.Input, a.Notes = sim.filter(rows.Input, list.conditions...), list.notes
}

// conceptList makes sure that no group's ID comes from a patient's row.
type conceptList struct {
	*resolver
	conditions []*Expr // which list some keys' IDs, and drop no row
	notes      []string
}

// listed returns a key with its list of groups. If the query leaves it few IDs, a condition lists those.
// Otherwise the key becomes NULL unless it is a concept of its columns' domains, or with none, of the vocabulary.
func (l *conceptList) listed(key *Expr) *Expr {
	listed := key
	for _, part := range choicesOf(key) {
		others, domains := l.besideConcepts(part)
		if ColumnOf(part) == nil || domains == nil {
			continue
		}
		possible := l.possible(part, l.result.Input)
		if l.query.Vocabulary = l.vocabulary.declared; widthOfSpans(possible) <= MostConceptGroups {
			l.conditions = append(l.conditions, operator("or", setOfSpans(possible).Of(part.Offset, part), operator("is null", part)))
		} else if named := l.namedFor(part, key, possible); named != nil {
			listed = withChoice(listed, part, onlyAmong(setOfSpans(named), part))
		} else if ids, areFew := l.knownAmong(spanset.Intersection(possible, l.ofDomains(domains))); areFew {
			l.noteOthers(ColumnOf(part), domains)
			known := onlyAmong(setOfSpans(unionOfSpans(ids, others)), part)
			listed = listed.Rewrite(func(e *Expr) *Expr { return map[*Expr]*Expr{part: known}[e] })
		} else if part == key {
			syntax.Refuse(syntax.TooLarge, key.Offset, "each concept that the query allows gets a row, which here makes over %d: keep fewer, as with %s IN "+
				"(SELECT descendant_concept_id FROM concept_ancestor WHERE ancestor_concept_id = ...), or IN (SELECT concept_id FROM concept WHERE domain_id = 'Gender')",
				MostConceptGroups, ColumnOf(part).Name)
		}
	}
	return listed
}

// withChoice replaces a part where it is among an expression's choices, and leaves it as it is in the conditions.
func withChoice(e, choice, by *Expr) *Expr {
	if e == choice {
		return by
	}
	next := *e
	next.Args = slices.Clone(e.Args)
	for i, arg := range e.Args {
		if isChoice(e, i) {
			next.Args[i] = withChoice(arg, choice, by)
		}
	}
	if slices.Equal(next.Args, e.Args) {
		return e
	}
	return &next
}

func (l *conceptList) noteOthers(column *Column, domains []string) {
	outside := "that the vocabulary lacks"
	if !slices.Equal(l.ofDomains(domains), vocabulary.Everything) {
		outside = "outside the domain " + strings.Join(slices.Compact(slices.Sorted(slices.Values(domains))), " or ")
	}
	note := fmt.Sprintf("Any %s %s counts as NULL here. To tell such concepts apart, name them in the query.", column.Name, outside)
	if !slices.Contains(l.notes, note) {
		l.notes = append(l.notes, note)
	}
}

var conceptDomains = memo.Of(func(*vocabulary.File) *memo.Recent[[]vocabulary.Span] {
	const mostSpans = 1_000_000
	return &memo.Recent[[]vocabulary.Span]{Capacity: mostSpans}
})

// ofDomains returns 0 and the concepts of some domains. It returns all IDs if one has no concept, as the empty domain has none.
func (v *resolver) ofDomains(domains []string) (ids []vocabulary.Span) {
	if slices.Contains(domains, "") {
		return vocabulary.Everything
	}
	file := v.vocabulary.open(v.query)
	for _, domain := range slices.Compact(slices.Sorted(slices.Values(domains))) {
		own := conceptDomains(file).Get(v.rules.Audience, domain, func() (found []vocabulary.Span, _ int) {
			syntax.Abandon(file.Use(func() { found = file.OfDomain(domain) }))
			return found, 1 + len(found)
		})
		if len(own) == 0 {
			return vocabulary.Everything
		}
		v.spent(len(own))
		ids = unionOfSpans(ids, own)
	}
	return unionOfSpans(ids, []vocabulary.Span{{}})
}

// onlyAmong returns a column's value if that is in a set, and otherwise NULL.
func onlyAmong(set *expr.Computed, column *Expr) *Expr {
	function := expr.ComputedFunction("only "+set.Name, ColumnOf(column).Variable, func(id expr.Value) expr.Value {
		if set.Has(id) {
			return id
		}
		return expr.Null
	})
	function.OnlyOn(set)
	return function.Of(column.Offset, column)
}

// knownAmong returns the vocabulary's IDs in some spans, or false if those are too many for groups.
func (v *resolver) knownAmong(spans []vocabulary.Span) (ids []vocabulary.Span, areFew bool) {
	file := v.vocabulary.open(v.query)
	syntax.Abandon(file.Use(func() {
		for id := range file.Known(spans) {
			if ids = append(ids, vocabulary.Span{First: id, Last: id}); len(ids) > MostConceptGroups {
				break
			}
		}
	}))
	v.spent(len(ids))
	return ids, len(ids) <= MostConceptGroups
}

func setOfSpans(spans []vocabulary.Span) *expr.Computed {
	values := make([]expr.Value, 0, widthOfSpans(spans))
	for _, span := range spans {
		for id := int64(span.First); id <= int64(span.Last); id++ {
			values = append(values, expr.Whole(id))
		}
	}
	return expr.ComputedSet(values)
}
