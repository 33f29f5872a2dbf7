package pgwire

import (
	"cmp"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/query"
	"ration/internal/schema"
)

// A relation is a table or a lookup, as PostgreSQL's catalog would list it.
type relation struct {
	// namespace is publicNamespace if the name alone finds the relation, and otherwise its dataset's name.
	namespace string
	name      string
	dataset   string
	oid       int
	columns   []query.Column
}

const (
	publicNamespace = "public"
	// firstTableOID is where PostgreSQL starts to number what users create.
	firstTableOID = 16384
)

// holds reports whether a dataset, which may be nil, has a table or a lookup.
func holds(dataset *schema.Dataset, name string) bool {
	return dataset != nil && (dataset.Table(name) != nil || dataset.IsPublicTable(name))
}

// relationsOf lists the tables and lookups that a user may query, by namespace and name.
func relationsOf(view *catalog.View, user *catalog.User) (all []relation) {
	for _, dataset := range view.Datasets() {
		visible := dataset.VisibleTo(user)
		add := func(name string, number int) {
			if !holds(visible, name) {
				return
			}
			namespace := dataset.Schema.Name
			if found := view.DatasetsWith(name); len(found) == 1 && found[0] == dataset {
				namespace = publicNamespace
			}
			all = append(all, relation{namespace, name, dataset.Schema.Name, firstTableOID + int(dataset.ID)*2*schema.MaxTables + number, query.ColumnsOf(visible, name)})
		}
		for i, table := range dataset.Schema.Tables {
			add(table.Name, i)
		}
		for i, lookup := range dataset.Schema.Lookups {
			add(lookup.Name, schema.MaxTables+i)
		}
		for i, name := range schema.VocabularyTables {
			if dataset.Schema.Vocabulary != nil {
				add(name, 2*schema.MaxTables-1-i)
			}
		}
	}
	slices.SortFunc(all, func(a, b relation) int {
		return cmp.Or(strings.Compare(a.namespace, b.namespace), strings.Compare(a.name, b.name))
	})
	return all
}
