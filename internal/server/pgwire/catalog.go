package pgwire

import (
	"cmp"
	_ "embed"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/catalog"
	"ration/internal/query/syntax"
)

// Clients learn of tables through long queries of PostgreSQL's own catalog. Ration does not evaluate
// those. It knows each by its shape, which is its text without its values, and refuses any other.

//go:embed catalog.sql
var catalogFile string

// catalogQuery is an entry of catalog.sql, whose opening explains the fields.
type catalogQuery struct {
	subject string
	columns []column
	cells   []string
}

var catalogQueries = sync.OnceValue(func() map[string]catalogQuery {
	queries, types := map[string]catalogQuery{}, pgtype.NewMap()
	for _, entry := range strings.Split(catalogFile, "\n-- rows: ")[1:] {
		heading, sql, _ := strings.Cut(entry, "\n")
		fields := strings.Split(heading, " | ")
		known := catalogQuery{subject: fields[0]}
		for _, field := range fields[1:] {
			parts := strings.SplitN(field, ":", 3)
			kind, _ := types.TypeForName(parts[1])
			known.columns, known.cells = append(known.columns, column{parts[0], kind.OID}), append(known.cells, parts[2])
		}
		statements, _ := split(sql) // a test reads the file
		queries[shapeOf(withoutDecoration(statements[0]))] = known
	}
	return queries
})

// isAboutServer reports whether a SELECT reads PostgreSQL's catalog, or no table at all.
func isAboutServer(sql tokens) bool {
	hasFrom, tableIsNext := false, false
	for _, token := range sql {
		if tableIsNext && isName(token) && (strings.HasPrefix(token.Text, "pg_") || token.Text == "information_schema") {
			return true
		}
		hasFrom = hasFrom || token.Is("from")
		tableIsNext = token.Is("from") || token.Is("join") || tableIsNext && token.Is("(")
	}
	return !hasFrom && sql[0].Is("select")
}

func isValue(token syntax.Token) bool {
	return token.Kind == syntax.TextToken || token.Kind == syntax.NumberToken || token.Is("true") || token.Is("false") || token.Is("null")
}

// withoutDecoration drops what drivers differ in: "pg_catalog." and the casts of values.
func withoutDecoration(sql tokens) (plain tokens) {
	for len(sql) > 0 {
		if rest, ok := sql.cut("pg_catalog", "."); ok {
			sql = rest
		} else if plain, sql = append(plain, sql[0]), sql[1:]; isValue(plain[len(plain)-1]) {
			sql = sql.afterCasts()
		}
	}
	return plain
}

// shapeOf writes a value, or a list of values, as one question mark.
func shapeOf(sql tokens) string {
	var shape strings.Builder
	for _, token := range sql {
		if isValue(token) {
			token = symbol("?")
		}
		shape.WriteString(token.String() + " ")
	}
	return valueList.ReplaceAllString(shape.String(), "$1")
}

var valueList = regexp.MustCompile(`([(\[] \? )(?:, \? )+`)

func (s *session) catalogCommand(sql tokens) (command, error) {
	if _, err := strconv.ParseInt(sql.at(1).String(), 10, 32); err == nil && len(sql) == 2 { // SELECT 1, by which pools test a connection
		return command{selectTag, []column{{"?column?", pgtype.Int4OID}}, func() ([]row, error) { return []row{{[]byte(sql[1].Text)}}, nil }}, nil
	}
	plain := withoutDecoration(sql)
	known, ok := catalogQueries()[shapeOf(plain)]
	if !ok {
		return command{}, refuse(stateUnsupported, `Ration does not answer this query about the server or its catalog. `+
			`List tables with \dt in psql, or with "ration dataset list", and columns with SELECT * FROM name WHERE 0 = 1`)
	}
	return command{selectTag, known.columns, func() (rows []row, err error) {
		found, err := s.factsOf(known.subject, plain)
		if err == nil {
			found, err = matching(found, plain)
		}
		if known.subject == "exists" {
			found = []facts{{"exists": strconv.FormatBool(len(found) > 0)[:1]}}
		}
		for _, facts := range found {
			rows = append(rows, known.rowOf(facts))
		}
		return rows, err
	}}, nil
}

// facts describe one thing, such as a table, mostly under the names of PostgreSQL's own columns.
type facts map[string]string

func (q catalogQuery) rowOf(thing facts) row {
	cells := make(row, len(q.cells))
	for i, text := range q.cells {
		if name, ok := strings.CutPrefix(text, "$"); ok {
			cells[i] = []byte(thing[name])
		} else if text != "NULL" {
			cells[i] = []byte(text)
		}
	}
	return cells
}

// confirmedView returns the catalog with every change that was confirmed before the call, as HTTP's list of datasets has it.
func (s *session) confirmedView() (*catalog.View, error) {
	doubt := s.Catalog.Confirm(s.request.ctx)
	view := s.Catalog.View()
	return view, cmp.Or(s.request.Revoked(view), doubt)
}

func (s *session) factsOf(subject string, sql tokens) (all []facts, err error) {
	switch subject {
	case "none":
		return nil, nil
	case "hstore":
		if !slices.ContainsFunc(sql, func(token syntax.Token) bool { return token.Text == "hstore" }) {
			err = refuse(stateUnsupported, "Ration has no catalog of types")
		}
		return nil, err
	case "types":
		for _, oid := range slices.Compact(slices.Sorted(maps.Values(oids))) {
			all = append(all, typeFacts(oid))
		}
		return all, nil
	case "server":
		return []facts{{"nspname": s.currentNamespace(), "user": s.user.Name, "version": "PostgreSQL " + serverVersion + " (Ration)"}}, nil
	}
	view, err := s.confirmedView()
	if err != nil {
		return nil, err
	}
	relations := relationsOf(view, s.user)
	if subject == "namespaces" {
		names := []string{publicNamespace}
		for _, r := range relations {
			names = append(names, r.namespace)
		}
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			all = append(all, facts{"nspname": name})
		}
		return all, nil
	}
	onlyOnPath := slices.ContainsFunc(sql, func(token syntax.Token) bool { return token.Is("pg_table_is_visible") || token.Is("current_schemas") })
	for _, r := range relations {
		if onlyOnPath && !s.isOnPath(view, r) {
			continue
		}
		oid := strconv.Itoa(r.oid)
		table := facts{"nspname": r.namespace, "relname": r.name, "relkind": "r", "relpersistence": "p", "oid": oid, "attrelid": oid}
		table["schemaname"], table["tablename"], table["table_name"] = table["nspname"], table["relname"], table["relname"]
		if subject == "tables" {
			all = append(all, table)
			continue
		}
		for i, c := range r.columns {
			kind := typeFacts(oids[c.Type])
			table["attname"], table["attnum"], table["type"] = c.Name, strconv.Itoa(i+1), c.Type.String()
			table["atttypid"], table["typname"] = kind["oid"], kind["typname"]
			all = append(all, maps.Clone(table))
		}
	}
	return all, nil
}

// typeFacts describes a type that a result's column can have.
func typeFacts(oid uint32) facts {
	types := codecs.Get().(*pgtype.Map)
	defer codecs.Put(types)
	known, _ := types.TypeForOID(oid)
	return facts{"oid": strconv.Itoa(int(oid)), "typname": known.Name}
}

// matching applies a known query's comparisons of a fact with values, such as relname = 'visits'.
// In catalog.sql, all such comparisons are joined by AND.
func matching(all []facts, sql tokens) ([]facts, error) {
	for i, token := range sql {
		if len(all) == 0 || token.Kind != syntax.WordToken || all[0][token.Text] == "" {
			continue
		}
		passes, err := comparison(sql[i+1:])
		if err != nil {
			return nil, err
		}
		all = slices.DeleteFunc(all, func(thing facts) bool { return !passes(thing[token.Text]) })
	}
	return all, nil
}

// likeWildcards turns a pattern of LIKE into a regular expression, once regexp.QuoteMeta has doubled its backslashes.
var likeWildcards = strings.NewReplacer(`\\\\`, `\\`, `\\%`, "%", `\\_`, "_", `\\`, "", "%", ".*", "_", ".")

// comparison reads an operator and its values. If sql starts with anything else, every fact passes.
func comparison(sql tokens) (func(fact string) bool, error) {
	const maxPatternBytes = 256
	for _, operator := range []string{"= any ( array [", "in (", "=", "<>", "!~", "operator ( ~ )", "like"} {
		rest, ok := sql.cut(strings.Fields(operator)...)
		if !ok || !isValue(rest.at(0)) {
			continue
		}
		if operator == "like" || strings.Contains(operator, "~") {
			text := rest[0].Text[:min(len(rest[0].Text), maxPatternBytes)]
			if operator == "like" {
				text = "^" + likeWildcards.Replace(regexp.QuoteMeta(text)) + "$"
			}
			pattern, err := regexp.Compile(text)
			if err != nil || len(rest[0].Text) > maxPatternBytes {
				return nil, refuse(stateBadValue, "the pattern %.80q is malformed or too long", rest[0].Text)
			}
			return func(fact string) bool { return pattern.MatchString(fact) != (operator == "!~") }, nil
		}
		listed := map[string]bool{rest[0].Text: true}
		for ; rest.at(1).Is(",") && isValue(rest.at(2)); rest = rest[2:] {
			listed[rest[2].Text] = true
		}
		return func(fact string) bool { return listed[fact] != (operator == "<>") }, nil
	}
	return anything, nil
}
