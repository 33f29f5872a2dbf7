package pgwire

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/query/syntax"
	"ration/internal/server/pgwire/pgcatalog"
	"ration/internal/server/pipeline"
)

// A search_path lists schemas. Each dataset is one, and public has every table and view that its name alone finds.

var pathEntry = regexp.MustCompile(`^\s*(?:"((?:[^"]|"")*)"|([^\s",]+))\s*,`)

// pathOf reads such as: "$user", north, public.
func pathOf(value string) (names []string, ok bool) {
	for rest := value + ","; rest != "" && value != ""; {
		match := pathEntry.FindStringSubmatch(rest)
		if match == nil {
			return nil, false
		}
		names, rest = append(names, match[1]+strings.ToLower(match[2])), rest[len(match[0]):]
	}
	return names, true
}

// pathText returns the value that SET gives search_path. There, a quoted text is one name.
func pathText(list tokens) string {
	var names tokens
	for _, token := range list {
		if token.Kind == syntax.TextToken {
			token.Kind = syntax.QuotedNameToken
		}
		names = append(names, token)
	}
	return names.String()
}

// A searchPath is a session's, in one view of the catalog.
type searchPath struct {
	names []string
	user  *catalog.User
	view  *catalog.View
}

func (s *session) pathIn(view *catalog.View) searchPath {
	names, _ := pathOf(s.settings.get("search_path")) // SET has checked it
	for i, name := range names {
		if name == "$user" {
			names[i] = s.user.Name
		}
	}
	return searchPath{names, s.user, view}
}

// hasDefaultPath reports whether each name is left to find its own dataset.
func (s *settings) hasDefaultPath() bool { return s.get("search_path") == publicNamespace }

// datasetIn returns the dataset that a schema's name gives, which is none for public.
func datasetIn(namespace string) string {
	if namespace == publicNamespace {
		return ""
	}
	return namespace
}

func qualified(namespace, name string) string {
	if datasetIn(namespace) == "" {
		return name
	}
	return namespace + "." + name
}

// has reports whether a name finds a table or a view in a schema. Like PostgreSQL, it skips a schema that the user may not use.
func (p searchPath) has(namespace, name string) bool {
	views := p.view.ViewsFor(p.user).Finder().Find(datasetIn(namespace), name)
	if namespace != publicNamespace {
		dataset := p.view.Dataset(namespace)
		return dataset != nil && dataset.VisibleTo(p.user) != nil && (views != nil || holds(dataset.Schema, name))
	} else if views == nil {
		return len(p.view.DatasetsWith(name)) == 1
	}
	return !slices.ContainsFunc(views, func(other syntax.View) bool { return other.Dataset != views[0].Dataset })
}

// namespaceOf returns the first schema of the path that has a table or a view.
func (p searchPath) namespaceOf(table string) (string, error) {
	if at := slices.IndexFunc(p.names, func(namespace string) bool { return p.has(namespace, table) }); at >= 0 {
		return p.names[at], nil
	}
	if slices.Contains(p.names, publicNamespace) { // the query's other tables may tell which is meant
		return publicNamespace, nil
	}
	return "", refuse(stateNoTable, "no schema of the search_path has a table %.80q: add public or its dataset to the path, or write DATASET.%.80[1]s", table)
}

// existing returns the schemas of the path that exist for the user.
func (p searchPath) existing() []string {
	return slices.DeleteFunc(slices.Clone(p.names), func(name string) bool {
		dataset := p.view.Dataset(name)
		return name != publicNamespace && (dataset == nil || dataset.VisibleTo(p.user) == nil)
	})
}

// parseOnPath parses a query whose own names, of tables and views alike, are looked for on the path.
func (s *session) parseOnPath(sql tokens) (parsedQuery, error) {
	q, isSure, err := s.parseIn(s.Catalog.View(), sql)
	if isSure {
		return q, err
	}
	view, err := s.confirmedView()
	if err == nil {
		q, _, err = s.parseIn(view, sql)
	}
	return q, err
}

// parseIn is not sure if a name is not in the path's first schema, since the node may not have heard of one that is.
// It notes namespaces only if the names alone would mean something else, so that a query of the same tables is the same job under any path.
func (s *session) parseIn(view *catalog.View, sql tokens) (q parsedQuery, isSure bool, _ error) {
	q.tokens, isSure = sql, true
	views := view.ViewsFor(s.user).Finder()
	var path syntax.Path
	var missing, fault error
	chosen, needsNamespaces := map[int]string{}, false // by a name's offset
	if !s.settings.hasDefaultPath() {
		search := s.pathIn(view)
		path = func(name string, offset int) string {
			namespace, err := search.namespaceOf(name)
			missing, isSure = cmp.Or(missing, err), isSure && err == nil && namespace == search.names[0]
			if datasetIn(namespace) != "" {
				chosen[offset] = namespace
				needsNamespaces = needsNamespaces || !slices.Equal(views.Find("", name), views.Find(namespace, name))
			}
			return datasetIn(namespace)
		}
	}
	ended := s.compute(sql, func() { q.tree, fault = syntax.ParseOnPath(sql.String(), views.On(s.today().String()), path) })
	if err := cmp.Or(ended, missing, fault); err != nil {
		return q, isSure, err
	}
	var written []string
	for _, source := range q.tree.Tables {
		q.tables = append(q.tables, qualified(source.Dataset, source.Table))
		if chosen[source.Offset] != "" {
			written = append(written, source.Table)
		} else {
			written = append(written, qualified(source.Dataset, source.Table))
		}
	}
	for _, namespace := range chosen {
		if written != nil {
			q.implied = implied{namespace, written}
		}
		if needsNamespaces || !q.implied.holdsIn(view) {
			q.implied, q.namespaces = implied{}, sql.byIndex(chosen)
			break
		}
	}
	return q, isSure, nil
}

// qualify writes the dataset that the path gives before each name of a CREATE VIEW or a DROP VIEW that has none.
// The tables are those that a new view reads.
func (p searchPath) qualify(sql tokens, d *syntax.Definition, tables []string) (_ tokens, err error) {
	namespaces, offsets := map[int]string{}, sql.offsets()
	for i, name := range d.Names {
		at, _ := slices.BinarySearch(offsets, d.Offsets[i])
		if sql.at(at + 1).Is(".") {
			continue
		}
		var namespace string
		if d.Query != "" {
			if namespace, err = p.homeOf(name.Name, tables); err != nil {
				return nil, err
			}
		} else if namespace, err = p.namespaceOf(name.Name); err != nil {
			namespace = pgcatalog.CatalogSchema // which has no view to drop
		}
		if datasetIn(namespace) != "" {
			namespaces[at] = namespace
		}
	}
	return withNamespaces(sql, namespaces), nil
}

// homeOf returns the schema of a new view, which is the dataset that it reads. It refuses a view that its name would not find.
func (p searchPath) homeOf(name string, tables []string) (string, error) {
	path := p.existing()
	if tables == nil && len(path) > 0 {
		return path[0], nil
	}
	dataset, refusal := pipeline.DatasetWith(p.view, p.user, tables...)
	if refusal != nil {
		return "", refusal
	}
	home := dataset.Schema.Name
	for _, namespace := range path {
		if namespace == home || namespace == publicNamespace {
			return home, nil
		} else if p.has(namespace, name) {
			break
		}
	}
	return "", refuse(stateUnsupported, "a view belongs to the dataset that it reads, where the search_path would not find it: "+
		"write CREATE VIEW %s.%.80s", home, name)
}

// implied is a dataset that the path chose, and that a query's text leaves to the names of its tables.
type implied struct {
	dataset string // empty for none
	tables  []string
}

func (i implied) holdsIn(view *catalog.View) bool {
	found := view.DatasetsWith(i.tables...)
	return i.dataset == "" || len(found) == 1 && found[0].Schema.Name == i.dataset
}

// withNamespaces writes a dataset before the names at some indexes.
func withNamespaces(plain tokens, namespaces map[int]string) (sql tokens) {
	for at, token := range plain {
		if namespace, ok := namespaces[at]; ok {
			sql, token.Spaced = append(sql, syntax.Token{Kind: syntax.QuotedNameToken, Spaced: true, Text: namespace}, symbol(".")), false
		}
		sql = append(sql, token)
	}
	return sql
}
