package pgwire

import (
	"regexp"
	"slices"
	"strings"

	"ration/internal/catalog"
	"ration/internal/query/syntax"
)

// A search_path lists schemas. Each dataset is one, and public has every table that its name alone finds.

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

func (s *session) path() []string {
	names, _ := pathOf(s.settings.get("search_path")) // SET has checked it
	for i, name := range names {
		if name == "$user" {
			names[i] = s.user.Name
		}
	}
	return names
}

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

// namespaceOf returns the first schema of the path that has a table. Like PostgreSQL, it skips one that the user may not use.
func (s *session) namespaceOf(view *catalog.View, table string) (string, error) {
	hasPublic := false
	for _, name := range s.path() {
		if name == publicNamespace {
			if hasPublic = true; len(view.DatasetsWith(table)) == 1 {
				return name, nil
			}
		} else if dataset := view.Dataset(name); dataset != nil && dataset.VisibleTo(s.user) != nil && holds(dataset.Schema, table) {
			return name, nil
		}
	}
	if hasPublic { // the query's other tables may tell which is meant
		return publicNamespace, nil
	}
	return "", refuse(stateNoTable, "no schema of the search_path has a table %.80q: add public or its dataset to the path, or write DATASET.%.80[1]s", table)
}

// namespacesOnPath returns the schemas of the path that exist for the user.
func (s *session) namespacesOnPath(view *catalog.View) []string {
	return slices.DeleteFunc(s.path(), func(name string) bool {
		dataset := view.Dataset(name)
		return name != publicNamespace && (dataset == nil || dataset.VisibleTo(s.user) == nil)
	})
}

// findTables looks for a query's tables on the path. It notes namespaces only if the names alone would
// mean something else, so that a query of the same tables is the same job under any path.
func (s *session) findTables(q *parsedQuery) error {
	view, isConfirmed, offsets := s.Catalog.View(), false, q.offsets()
	namespaces, written := map[int]string{}, slices.Clone(q.tables)
	for i, source := range q.tree.Tables {
		at, _ := slices.BinarySearch(offsets, source.Offset)
		if source.Dataset != "" || q.at(at+1).Is(".") { // as every table of a view has
			continue
		}
		namespace, err := s.namespaceOf(view, source.Table)
		if (err != nil || namespace != s.path()[0]) && !isConfirmed { // this node may not have heard of a table that comes first
			if view, err = s.confirmedView(); err == nil {
				namespace, err = s.namespaceOf(view, source.Table)
			}
			isConfirmed = true
		}
		if err != nil {
			return err
		}
		if namespace != publicNamespace {
			namespaces[at], q.tables[i] = namespace, qualified(namespace, source.Table)
		}
	}
	for _, namespace := range namespaces {
		if q.implied = (implied{namespace, written}); !q.implied.holdsIn(view) {
			q.implied, q.namespaces = implied{}, namespaces
			break
		}
	}
	return nil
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

// withNamespaces writes a dataset before the tables at some indexes.
func withNamespaces(plain tokens, namespaces map[int]string) (sql tokens) {
	for at, token := range plain {
		if namespace, ok := namespaces[at]; ok {
			sql, token.Spaced = append(sql, syntax.Token{Kind: syntax.QuotedNameToken, Spaced: true, Text: namespace}, symbol(".")), false
		}
		sql = append(sql, token)
	}
	return sql
}
