package pgwire

import (
	"regexp"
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

func qualified(namespace, name string) string {
	if namespace == "" || namespace == publicNamespace {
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
	return "", refuse(stateNoTable, "no schema of the search_path has a table %.80q: add public or its dataset to the path, or write DATASET.%[1].80s", table)
}

func (s *session) isOnPath(view *catalog.View, r relation) bool {
	namespace, _ := s.namespaceOf(view, r.name)
	return namespace == r.namespace || namespace == r.dataset
}

// currentNamespace returns the first schema of the path that exists.
func (s *session) currentNamespace() string {
	for _, name := range s.path() {
		if dataset := s.Catalog.View().Dataset(name); name == publicNamespace || dataset != nil && dataset.VisibleTo(s.user) != nil {
			return name
		}
	}
	return ""
}

// withNamespaces writes its dataset before each table that the path finds in one.
func (s *session) withNamespaces(q parsedQuery) (sql tokens, err error) {
	view, isConfirmed, tables := s.Catalog.View(), false, map[int]bool{}
	for _, source := range q.tree.Tables {
		tables[source.Offset] = true
	}
	for i, offset := range q.offsets() {
		token := q.tokens[i]
		if tables[offset] && !q.at(i+1).Is(".") {
			namespace, err := s.namespaceOf(view, token.Text)
			if (err != nil || namespace != s.path()[0]) && !isConfirmed { // this node may not have heard of a table that comes first
				if view, err = s.confirmedView(); err == nil {
					namespace, err = s.namespaceOf(view, token.Text)
				}
				isConfirmed = true
			}
			if err != nil {
				return nil, err
			}
			if namespace != publicNamespace {
				sql, token.Spaced = append(sql, syntax.Token{Kind: syntax.QuotedNameToken, Spaced: true, Text: namespace}, symbol(".")), false
			}
		}
		sql = append(sql, token)
	}
	return sql, nil
}
