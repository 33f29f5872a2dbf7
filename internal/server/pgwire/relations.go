package pgwire

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/schema"
	"ration/internal/server/pgwire/pgcatalog"
)

const publicNamespace = "public"

// holds reports whether a dataset, which may be nil, has a table or a lookup.
func holds(dataset *schema.Dataset, name string) bool {
	return dataset != nil && (dataset.Table(name) != nil || dataset.IsPublicTable(name))
}

// relations lists the tables, lookups and views that the user may query, by namespace and name.
// One is in public if its name alone finds it, and otherwise under its dataset's name.
func (s *session) relations(view *catalog.View, withViewsColumns bool) (all []pgcatalog.Relation, err error) {
	views, path := view.ViewsFor(s.user), s.pathIn(view)
	for _, dataset := range view.Datasets() {
		visible := dataset.VisibleTo(s.user)
		for _, name := range namesIn(visible) {
			r := tableIn(visible, name)
			if found := view.DatasetsWith(name); len(found) == 1 && found[0] == dataset && views.Finder().Find("", name) == nil {
				r.Namespace = publicNamespace
			}
			namespace, _ := path.namespaceOf(name)
			r.IsOnPath = namespace == r.Namespace || namespace == r.Dataset
			all = append(all, r)
		}
	}
	for _, saved := range views.All() {
		if dataset := view.Dataset(saved.Dataset); dataset == nil || dataset.VisibleTo(s.user) == nil {
			continue
		}
		r := pgcatalog.Relation{Namespace: saved.Dataset, Dataset: saved.Dataset, Name: saved.Name}
		if r.Definition, err = s.QueryOf(s.request.ctx, view, saved.View); err != nil {
			return nil, err
		}
		if len(views.Finder().Find("", saved.Name)) == 1 {
			r.Namespace = publicNamespace
		}
		namespace, _ := path.namespaceOf(saved.Name)
		r.IsOnPath = namespace == r.Namespace || namespace == r.Dataset
		if withViewsColumns {
			columns, err := s.DescribeView(s.request.ctx, view, saved.View)
			if _, isBroken := errors.AsType[*query.Error](err); err != nil && !isBroken { // one that reads a hidden column has none
				return nil, err
			}
			r.Columns = catalogColumns(columns)
		}
		all = append(all, r)
	}
	slices.SortFunc(all, func(a, b pgcatalog.Relation) int {
		return cmp.Or(strings.Compare(a.Namespace, b.Namespace), strings.Compare(a.Name, b.Name))
	})
	return all, nil
}

// namesIn lists the tables and the public tables of a dataset, which may be nil.
func namesIn(dataset *schema.Dataset) (names []string) {
	if dataset == nil {
		return nil
	}
	for _, table := range dataset.Tables {
		names = append(names, table.Name)
	}
	for _, lookup := range dataset.Lookups {
		names = append(names, lookup.Name)
	}
	if dataset.Vocabulary != nil {
		names = append(names, schema.VocabularyTables...)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !holds(dataset, name) })
}

func catalogColumns(columns []query.Column) (listed []pgcatalog.Column) {
	for _, c := range columns {
		listed = append(listed, pgcatalog.Column{Name: c.Name, Type: pgcatalog.TypeOf(c.Type)})
	}
	return listed
}

// tableIn describes a table or a public table. A declared key tells a row from its patient's others, so the primary key starts with the patient.
func tableIn(visible *schema.Dataset, name string) pgcatalog.Relation {
	r := pgcatalog.Relation{Namespace: visible.Name, Dataset: visible.Name, Name: name, Columns: catalogColumns(query.ColumnsOf(visible, name))}
	table := visible.Table(name)
	if table == nil {
		return r
	}
	isHidden := func(name string) bool {
		return !slices.ContainsFunc(r.Columns, func(c pgcatalog.Column) bool { return c.Name == name })
	}
	if table.HasKey() && !slices.ContainsFunc(table.KeyNames(), isHidden) {
		r.Key = slices.DeleteFunc(slices.Clone(table.KeyNames()), func(name string) bool { return name == table.Unit.Column })
		r.Key = slices.Insert(r.Key, 0, table.Unit.Column)
	}
	for i, c := range r.Columns {
		r.Columns[i].NotNull = c.Name == table.Unit.Column || c.Name == table.Day.Column || slices.Contains(r.Key, c.Name)
	}
	return r
}
