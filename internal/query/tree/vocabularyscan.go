package tree

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/vocabulary"
)

// vocabularyScan reads the rows of one Vocabulary that can matter.
type vocabularyScan struct {
	*resolver
	table      *Relation
	file       *vocabulary.File
	conditions []*Expr // that read only the table
	// Each row that matters has an ID of spans in the column at the position key.
	key   int
	spans []vocabulary.Span
	// otherSpans is the same for a second ID.
	otherSpans []vocabulary.Span
	traits     map[uint32][]expr.Value // with a value at the position of each column that is a trait
}

// ownConditions returns the conditions right above a relation that read nothing else.
func (v *resolver) ownConditions(r *Relation) []*Expr {
	if parent := v.parents[r]; parent != nil && parent.Op == Filter {
		return slices.DeleteFunc(slices.Clone(parent.Conditions), func(e *Expr) bool { return !v.readsOnly(e, r) })
	}
	return nil
}

func (v *resolver) scanOf(r *Relation) *vocabularyScan {
	s := &vocabularyScan{resolver: v, table: r, file: v.vocabulary.file, conditions: v.ownConditions(r), otherSpans: vocabulary.Everything, traits: map[uint32][]expr.Value{}}
	if s.spans = v.possible(r.Columns[0].At(r.Offset), r); r.source.IDs() == 2 {
		if s.otherSpans = v.possible(r.Columns[1].At(r.Offset), r); widthOfSpans(s.otherSpans) < widthOfSpans(s.spans) {
			s.key, s.spans, s.otherSpans = 1, s.otherSpans, s.spans
		}
	}
	return s
}

// read turns the table into a Public relation, and takes the place of its conditions. It changes nothing and returns false if that would have too many rows.
func (s *vocabularyScan) read(mostRows int) (fits bool) {
	r, columns := s.table, s.neededColumns()
	if group := s.countingGroup(columns); group != nil {
		s.readCounts(group, columns)
		return true
	}
	mostRows = min(mostRows, maxCells/max(1, len(columns)))
	var rows [][]expr.Value
	syntax.Abandon(s.file.Use(func() {
		var found []vocabulary.Row
		enough := s.enoughRows()
		for row := range s.matching() {
			if found = append(found, row); len(found) > mostRows || len(found) >= enough {
				break
			}
		}
		if fits = len(found) <= mostRows; fits {
			s.vocabulary.spend(r.Offset, stepsPerVocabularyRow*len(found))
			rows = s.valuesOf(found, columns)
		}
	}))
	if !fits {
		return false
	}
	s.become(rows, columns)
	return true
}

func (s *vocabularyScan) become(rows [][]expr.Value, columns []*Column) {
	r := s.table
	if s.steps += stepsPerVocabularyRow * len(rows); len(s.conditions) > 0 {
		filter := s.parents[r]
		filter.Conditions = slices.DeleteFunc(filter.Conditions, func(e *Expr) bool { return slices.Contains(s.conditions, e) })
	}
	for position, column := range columns {
		column.Position = position
	}
	r.Op, r.Rows, r.Columns = Public, rows, columns
}

// above returns the operator that takes the rows which pass the table's conditions, or nil.
func (s *vocabularyScan) above() *Relation {
	parent := s.parents[s.table]
	if parent != nil && parent.Op == Filter && len(parent.Conditions) == len(s.conditions) {
		return s.parents[parent]
	}
	return parent
}

// countingGroup returns the Group above the table, if that needs only the number of rows with each combination of traits.
func (s *vocabularyScan) countingGroup(needed []*Column) *Relation {
	group := s.above()
	if group == nil || group.Op != Group || slices.ContainsFunc(needed, func(c *Column) bool { return !s.table.source.IsTrait(c.Position) }) ||
		slices.ContainsFunc(group.definitions()[group.Keys:], func(e *Expr) bool { return !isCountOfRows(e) && !ignoreDuplicates([]*Expr{e}) }) {
		return nil
	}
	return group
}

func isCountOfRows(e *Expr) bool { return e.Text == "count" && formOf(e) == form{star: true} }

// readCounts is read under a countingGroup. It gives one row for each combination of traits, and has the Group add up their counts.
func (s *vocabularyScan) readCounts(group *Relation, columns []*Column) {
	var rows [][]expr.Value
	syntax.Abandon(s.file.Use(func() {
		counts := make([]int64, s.file.TraitCount(s.table.source))
		if len(columns) == 0 && len(s.conditions) == 0 && len(counts) > 0 { // then the traits don't matter
			counts[0] = int64(s.file.Len(s.table.source))
		} else {
			for row := range s.matching() {
				counts[row.Traits]++
			}
		}
		for traits, count := range counts {
			if count > 0 {
				rows = append(rows, append(s.valuesOf([]vocabulary.Row{{Traits: uint32(traits)}}, columns)[0], expr.Whole(count)))
			}
		}
	}))
	s.vocabulary.spend(s.table.Offset, stepsPerVocabularyRow*len(rows))
	s.become(rows, columns)
	count := s.addColumn(s.table, "count", VocabularyVariable(vocabulary.Column{}, 0)).At(s.table.Offset)
	if len(rows) == 0 { // then a count of them is right, and a sum would be NULL
		return
	}
	for _, column := range group.Columns[group.Keys:] {
		if isCountOfRows(column.Value) {
			column.Value = call("sum", count)
		}
	}
}

// neededColumns returns those that something other than the table's own conditions reads.
func (s *vocabularyScan) neededColumns() []*Column {
	readers := &pruner{read: map[*Column]bool{}}
	readers.note(s.result.expressions()...)
	for r := range s.result.Input.Walk {
		if r != s.parents[s.table] || r.Op != Filter {
			alone := *r
			alone.Inputs = nil
			alone.hasExpression(func(e *Expr) bool { readers.note(e); return false })
		} else {
			readers.note(slices.DeleteFunc(slices.Clone(r.Conditions), func(e *Expr) bool { return slices.Contains(s.conditions, e) })...)
		}
	}
	return slices.DeleteFunc(slices.Clone(s.table.Columns), func(c *Column) bool { return !readers.read[c] })
}

// enoughRows returns the number of rows after which a LIMIT makes the rest needless.
func (s *vocabularyScan) enoughRows() int {
	top := s.above()
	if top == nil || top.Op != Top || top.Partition != nil || top.Limit == syntax.NoLimit ||
		len(top.Order) > 1 || len(top.Order) == 1 && (ColumnOf(top.Order[0].Expr) != s.table.Columns[s.key] || top.Order[0].Descending) {
		return syntax.NoLimit
	}
	return top.Limit + top.Skip
}

// matching yields the rows that can matter, in the order of the key. A condition on traits is worked out once for each combination of them.
func (s *vocabularyScan) matching() iter.Seq[vocabulary.Row] {
	const rowsPerStep, batchRows = 4, 4096
	r := s.table
	var ofTraits, ofRows []*Expr
	reader := &pruner{read: map[*Column]bool{}}
	for _, e := range s.conditions {
		if e.Find(func(part *Expr) bool { return ColumnOf(part) != nil && !r.source.IsTrait(ColumnOf(part).Position) }) == nil {
			ofTraits = append(ofTraits, e)
		} else {
			ofRows = append(ofRows, e)
			reader.note(e)
		}
	}
	tested := slices.DeleteFunc(slices.Clone(r.Columns), func(c *Column) bool { return !reader.read[c] })
	traitTest, rowTest := s.compileCondition(layoutOf(r.Columns), r.Offset, ofTraits...), s.compileCondition(layoutOf(tested), r.Offset, ofRows...)
	verdicts, values := make([]expr.Truths, s.file.TraitCount(r.source)), make([]expr.Value, len(tested))
	return func(yield func(vocabulary.Row) bool) {
		work, rows := 0, 0
		defer func() { s.spent(work) }()
		for row := range s.candidates() {
			if rows++; rows%batchRows == 0 {
				s.spendOnReading(work + batchRows/rowsPerStep)
				work = 0
			}
			if ofTraits != nil && verdicts[row.Traits] == 0 {
				verdicts[row.Traits], work = traitTest.on(s.traitsOf(row)).Truth(), work+2*len(r.Columns)+traitTest.Size
			}
			if ofTraits != nil && verdicts[row.Traits] != expr.True || !hasID(s.otherSpans, row.IDs[1-s.key]) {
				continue
			}
			for i, column := range tested {
				values[i] = s.valueOf(row, column.Position)
			}
			if work += len(tested) + rowTest.Size; rowTest.on(values).IsTrue() && !yield(row) {
				return
			}
		}
	}
}

func (s *vocabularyScan) spendOnReading(steps int) {
	s.vocabulary.spend(s.table.Offset, steps)
	s.spent(steps)
}

func hasID(spans []vocabulary.Span, id uint32) bool {
	i, _ := slices.BinarySearchFunc(spans, id, func(span vocabulary.Span, id uint32) int { return cmp.Compare(span.Last, id) })
	return i < len(spans) && spans[i].First <= id
}

// candidates yields at least the rows that can matter. It searches the names or the codes if that is quicker than testing each.
func (s *vocabularyScan) candidates() iter.Seq[vocabulary.Row] {
	const bytesPerStep, mostTexts, fewIDs = 64, 8, 1 << 20
	for _, condition := range s.conditions {
		column, texts := textsNeededBy(condition)
		if s.table.source != vocabulary.Concept || widthOfSpans(s.spans) <= fewIDs || column == nil || len(texts) > mostTexts ||
			column.Position != vocabulary.NameColumn && column.Position != vocabulary.CodeColumn {
			continue
		}
		search := func(text string) iter.Seq[vocabulary.Row] {
			return s.file.Search(column.Position, text, func(bytes int) { s.spendOnReading(bytes / bytesPerStep) })
		}
		if len(texts) == 1 {
			return search(texts[0])
		}
		var found []vocabulary.Row
		for _, text := range texts {
			found = slices.AppendSeq(found, search(text))
		}
		slices.SortFunc(found, func(a, b vocabulary.Row) int { return cmp.Compare(a.IDs[0], b.IDs[0]) })
		return slices.Values(slices.Compact(found))
	}
	return s.file.Rows(s.table.source, s.key, s.spans)
}

// textsNeededBy returns a column, and some texts of which it must contain one, in any case, for a condition to be true. The column is nil if it finds none.
func textsNeededBy(condition *Expr) (column *Column, texts []string) {
	if isOperator(condition, "or") {
		for i, option := range condition.Args {
			own, needed := textsNeededBy(option)
			if i > 0 && own != column || own == nil {
				return nil, nil
			}
			column, texts = own, append(texts, needed...)
		}
		return column, texts
	}
	if !isOperator(condition, "like", "ilike", "=", "in") {
		return nil, nil
	}
	subject := condition.Args[0]
	if subject.Kind == syntax.Call && (subject.Text == "lower" || subject.Text == "upper") && len(subject.Args) == 1 {
		subject = subject.Args[0]
	}
	for _, pattern := range condition.Args[1:] {
		plain := strings.FieldsFunc(pattern.Text, func(r rune) bool { return r == '%' || r == '_' || r == '\\' })
		if pattern.Kind != syntax.String || len(plain) == 0 || len(condition.Args) > 2 && condition.Text != "in" {
			return nil, nil
		}
		texts = append(texts, slices.MaxFunc(plain, func(a, b string) int { return len(a) - len(b) }))
	}
	return ColumnOf(subject), texts
}

func (s *vocabularyScan) traitsOf(row vocabulary.Row) []expr.Value {
	values, found := s.traits[row.Traits]
	if !found {
		source := s.table.source
		texts := s.file.Traits(source, row.Traits)
		values = make([]expr.Value, len(source.Columns()))
		for position, column := range source.Columns() {
			if source.IsTrait(position) {
				values[position], texts = expr.ReadValue(texts[0], vocabularyTypes[column.Kind]), texts[1:]
			}
		}
		s.traits[row.Traits] = values
	}
	return values
}

func (s *vocabularyScan) valueOf(row vocabulary.Row, position int) expr.Value {
	switch source := s.table.source; {
	case position < source.IDs():
		return expr.Whole(int64(row.IDs[position]))
	case source.IsTrait(position):
		return s.traitsOf(row)[position]
	}
	return expr.ReadValue(string(s.file.Text(row, position)), expr.Text)
}

func (s *vocabularyScan) valuesOf(found []vocabulary.Row, columns []*Column) [][]expr.Value {
	rows, values := make([][]expr.Value, len(found)), make([]expr.Value, 0, len(found)*len(columns))
	for i, row := range found {
		for _, column := range columns {
			values = append(values, s.valueOf(row, column.Position))
		}
		rows[i], values = slices.Clip(values), values[len(values):]
		s.spent(1 + len(columns))
	}
	return rows
}
