package query

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"ration/internal/day"
	"ration/internal/query/expr"
	"ration/internal/query/memo"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// Statement is a parsed query. It is immutable.
type Statement struct {
	tree     *syntax.Select
	limits   Limits
	sampler  uint32
	audience memo.Audience
	unsliced bool
	daily    bool
	lanes    Lanes           // nil if the job must not run in lanes
	sharer   Sharer          // may be nil
	bound    *boundStatement // see boundTo
	// readsComments has it choose its planner as release 0.6.0 did. See formerSearches.
	readsComments bool
}

// Under returns the statement as a sampler reads it. That of a new statement is Sampler.
func (s *Statement) Under(sampler uint32) *Statement {
	if sampler == s.sampler {
		return s
	}
	other := *s
	other.sampler, other.bound = sampler, nil
	return &other
}

func (s *Statement) newRules() *expr.Rules {
	return &expr.Rules{Sampler: s.sampler, Audience: s.audience}
}

// Shared returns the statement for a dataset whose analysts may learn what others ask. Until then, what is remembered of it is its user's alone.
func (s *Statement) Shared() *Statement {
	other := *s
	other.audience = memo.Anyone
	return &other
}

// Unsliced returns the statement with no slice, so that its whole cost is charged on the base.
func (s *Statement) Unsliced() *Statement {
	other := *s
	other.unsliced = true
	return &other
}

// Daily returns the statement at the daily price, with no wide charge.
func (s *Statement) Daily() *Statement {
	other := *s
	other.daily = true
	return &other
}

// On returns the statement for a dataset that has lanes, or has none if they are nil.
func (s *Statement) On(lanes Lanes) *Statement {
	other := *s
	other.lanes = lanes
	return &other
}

// Parse reads one SELECT statement.
func Parse(sql string) (*Statement, error) { return ParseSharing(sql, nil, nil) }

// ParseSharing is Parse, for a statement that may read some views, and whose parsing and planning give way through sharer. Either may be nil.
func ParseSharing(sql string, views syntax.Views, sharer Sharer) (*Statement, error) {
	statement := &Statement{sampler: Sampler, audience: memo.Anyone, sharer: sharer}
	var fault, ended error
	parse := func() { statement.tree, fault = syntax.ParseWith(sql, views) }
	bytes := len(sql)
	if views != nil { // only parsing tells which it reads
		bytes += syntax.MaxBytes
	}
	if sharer == nil {
		parse()
	} else {
		statement.audience = memo.Only(sharer.User())
		ended = sharer.Compute(time.Duration(bytes)*byteTime, parse)
	}
	if err := cmp.Or(ended, fault); err != nil {
		return nil, err
	}
	return statement, nil
}

// Tables returns the names of the tables and lookups that the statement reads, as it writes them: labs, or health.labs.
func (s *Statement) Tables() (names []string) {
	for _, source := range s.tree.Tables {
		if source.Dataset == "" {
			names = append(names, source.Table)
		} else {
			names = append(names, source.Dataset+"."+source.Table)
		}
	}
	return names
}

// boundStatement is a statement with its meaning in a dataset.
type boundStatement struct {
	*tree.Query
	dataset *schema.Dataset
	limits  Limits
	rules   expr.Rules
	pauser  pauser
	flat    bool // see syntax.Select
	// digest covers the statement's words, and the lookups and the vocabulary that it reads.
	digest [sha256.Size]byte
	// normalForm is a hash that all spellings of the question share.
	normalForm [sha256.Size]byte

	// statistic is the one that its only aggregate stands for, if any, and limit is then that on the answer's rows.
	statistic *syntax.Statistic
	limit     int
	// pass is set for a part of such a statement.
	pass *studyPass

	// isPart says that it has only one of the aggregates of a plan of parts. See outer.go.
	isPart bool
	// countsGroups says that the outer query of that plan counts empty groups. See ruledout.go.
	countsGroups bool
	// jointParts, unless it is 0, is the number of parts whose intervals must all hold together.
	jointParts int
}

// bind gives the statement its meaning. It reports faults through syntax.Refuse.
func (s *Statement) bind(dataset *schema.Dataset) *boundStatement {
	if s.bound != nil {
		return s.bound
	}
	bound := &boundStatement{flat: s.tree.Flat, dataset: dataset, limits: s.limits, pauser: pauser{sharer: s.sharer}, digest: s.tree.Digest, normalForm: s.tree.Digest}
	bound.rules, bound.statistic, bound.limit = *s.newRules(), s.tree.Statistic, s.tree.Limit
	if bound.statistic != nil && !bound.rules.Mends(expr.Sampler060) {
		syntax.Refuse(syntax.Unsupported, bound.statistic.Offset, "statistics need release 0.6.0 on every node")
	}
	if bound.statistic != nil {
		bound.rules.ChangedIn(expr.Sampler070)
	}
	if s.tree.IsNew && !bound.rules.Has(expr.Sampler060) {
		syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "this query needs release 0.6.0 on every node")
	}
	if table := s.onlyTable(dataset); table != nil && s.asValueList(dataset) == nil {
		bound.Query = &tree.Query{Aggregates: []*tree.Aggregate{{Input: &tree.Relation{Op: tree.Table, Table: table}, Select: s.tree}}}
		return bound
	}
	if s.ReadsOnlyLookups(dataset) {
		syntax.Refuse(syntax.OnlyPublic, syntax.Nowhere, "a query of lookups or declared values alone is exact and free, so it has no quote or dry run: run it with \"ration query\" or psql")
	}
	bound.Query = tree.Bind(s.tree, dataset, &bound.rules, bound.pauser.count)
	bound.normalForm = sha256.Sum256(fmt.Append(nil, bound.flat, bound.Query)) // a flat statement lists more groups
	for _, lookup := range bound.Lookups {
		rows := lookup.Digest()
		bound.digest = sha256.Sum256(append(bound.digest[:], rows[:]...))
	}
	if bound.Vocabulary != nil {
		hash := bound.Vocabulary.Hash()
		bound.digest = sha256.Sum256(append(bound.digest[:], hash[:]...))
	}
	if s.limits != (Limits{}) {
		bound.digest, bound.normalForm = s.limits.mixedInto(bound.digest), s.limits.mixedInto(bound.normalForm)
	}
	return bound
}

// onlyTable returns the table of a statement that a plain scan can answer as it is written, or else nil. Most are such, and they need no tree.
func (s *Statement) onlyTable(dataset *schema.Dataset) *schema.Schema {
	if !s.tree.Flat || s.limits != (Limits{}) || cmp.Or(s.tree.From.Dataset, dataset.Name) != dataset.Name {
		return nil
	}
	table := dataset.Table(s.tree.From.Table)
	isOther := func(counted *syntax.Expr) bool { return !isUnitOrNull(counted, table) }
	mayBeRead := func(c schema.Column) bool {
		return (c.Type == schema.ID || c.Type == schema.Date || c.Type == schema.Concept) && s.mentions(c.Name)
	}
	if table == nil || !table.HasEvents() || slices.ContainsFunc(s.tree.Counted, isOther) || slices.ContainsFunc(table.Columns, mayBeRead) {
		return nil
	}
	return table
}

// mentions reports whether a name is anywhere in the statement's words. Before Sampler070, its comments counted too.
func (s *Statement) mentions(name string) bool {
	has := func(text string) bool { return strings.Contains(strings.ToLower(text), name) }
	if inText := has(s.tree.SQL); !inText || s.sampler < expr.Sampler070 || s.readsComments {
		return inText
	}
	tokens, err := syntax.Tokens(s.tree.SQL)
	return err != nil || slices.ContainsFunc(tokens, func(t syntax.Token) bool { return has(t.Text) })
}

func isUnitOrNull(e *syntax.Expr, table *schema.Schema) bool {
	for i, arg := range e.Args {
		if isResult := i%2 == 1 || i == len(e.Args)-1; e.Kind != syntax.Case || isResult && !isUnitOrNull(arg, table) {
			return false
		}
	}
	return e.Kind == syntax.Case || e.Kind == syntax.Null || e.Kind == syntax.Column && strings.EqualFold(e.Text, table.Unit.Column)
}

// boundTo returns a copy of the statement that remembers its meaning in a dataset.
func (s *Statement) boundTo(dataset *schema.Dataset) (_ *Statement, err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	known := *s
	known.bound = s.bind(dataset)
	return &known, nil
}

// planner returns the planner of a statement that has no outer query.
func (s *boundStatement) planner(days day.Range) *planner { return s.plannerOf(s.Aggregates[0], days) }

// plannerOf returns a planner for one of the statement's aggregates.
func (s *boundStatement) plannerOf(a *tree.Aggregate, days day.Range) *planner {
	if s.pass != nil {
		return s.pass.planner(s)
	} else if s.needsProgram(a) {
		return s.cohortPlanner(a, days)
	}
	p := s.newPlanner(a, days)
	if s.isPart {
		p.keyTests = slices.DeleteFunc(a.KeyTests(), tree.KeyTest.ReadsOneColumn)
	}
	return p
}

// Sharer returns what the statement's planning gives way through.
func (s *Statement) Sharer() Sharer { return s.sharer }
