package query

import (
	"slices"

	"ration/internal/query/answer"
	"ration/internal/query/syntax"
	"ration/internal/query/tree"
	"ration/internal/schema"
)

// A query of lookups alone, such as SELECT * FROM codes, reads only the schema. It is no job: it has no days, cost, noise or receipt.

// ReadsOnlyLookups reports whether the statement is one for Browse.
func (s *Statement) ReadsOnlyLookups(dataset *schema.Dataset) bool {
	isStored := func(source *syntax.FromItem) bool { return !dataset.IsPublicTable(source.Table) }
	return s.tree.Tables != nil && !slices.ContainsFunc(s.tree.Tables, isStored) || s.asValueList(dataset) != nil
}

// Browse plans a query of lookups alone. It returns a function that makes the answer in the form of Plan.Release, and that function's work.
func (s *Statement) Browse(dataset *schema.Dataset) (release func() []byte, work Work, err error) {
	defer syntax.Catch(s.tree.SQL, &err)
	p := &Plan{table: dataset.Tables[0]}
	if p.rules.Sampler = Sampler; s.asValueList(dataset) != nil {
		p.Notes = []string{declaredNote}
	}
	p.setOuter(s.bindPublic(dataset), &tree.Query{}, "none: lookups are public")
	p.checkOuterSize()
	return func() []byte { return p.form.Release(answer.Job{Notes: p.Notes}) }, p.Work, nil
}

func (s *Statement) bindPublic(dataset *schema.Dataset) *tree.Program {
	q := s.tree
	if list := s.asValueList(dataset); list != nil {
		q, dataset = list.asLookup(q, dataset)
	}
	return tree.BindPublic(q, dataset, s.audience, (&pauser{sharer: s.sharer}).count)
}
