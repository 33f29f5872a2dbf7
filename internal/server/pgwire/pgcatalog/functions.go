package pgcatalog

import (
	"cmp"
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// A function takes up to one argument of each of some types, and at least the first few. It gives NULL for NULL.
type function struct {
	takes  []uint32
	fewest int
	result uint32
	need   Need
	of     func(m *machine, args []expr.Value) any // see cells
}

const text, oid, whole, boolean = pgtype.TextOID, pgtype.OIDOID, pgtype.Int4OID, pgtype.BoolOID

// keywordFunctions are called without parentheses.
var keywordFunctions = []string{"current_user", "session_user", "current_role", "user", "current_schema", "current_catalog"}

func ofSession(result uint32, of func(m *machine) any) function {
	return function{result: result, of: func(m *machine, _ []expr.Value) any { return of(m) }}
}

// ofObject is a function of an OID, which gives NULL for any but that of a relation, its index or its constraint.
func ofObject(result uint32, options []uint32, of func(m *machine, o *object, args []expr.Value) any) function {
	return function{append([]uint32{oid}, options...), 1, result, Names, func(m *machine, args []expr.Value) any {
		if o := m.byOID[uint32(args[0].Int())]; o != nil {
			return of(m, o, args)
		}
		return nil
	}}
}

func ofTexts(fewest, most int, of func(m *machine, a, b, c string) any) function {
	return function{[]uint32{text, text, text}[:most], fewest, text, NoRelations, func(m *machine, args []expr.Value) any {
		args = append(args, expr.String(" "), expr.Null)
		m.spend(len(args[0].Text()))
		return of(m, args[0].Text(), args[1].Text(), args[2].Text())
	}}
}

func likeness(ignoreCase bool) function {
	return function{[]uint32{text, text}, 2, boolean, NoRelations, func(m *machine, args []expr.Value) any {
		m.spend(len(args[0].Text()) * len(args[1].Text()) / 8)
		return expr.IsLike(args[0], args[1], ignoreCase)
	}}
}

func finder(kind uint32) function {
	return function{[]uint32{text}, 1, kind, needOf(kind), func(m *machine, args []expr.Value) any { return m.oidOf(args[0].Text(), kind) }}
}

func needOf(kind uint32) Need {
	return choose(kind == regclass || kind == regnamespace, Names, NoRelations)
}

var (
	user     = ofSession(pgtype.NameOID, func(m *machine) any { return m.User })
	ownName  = ofSession(pgtype.NameOID, func(*machine) any { return syntax.Database })
	trimmed  = ofTexts(1, 2, func(_ *machine, s, cut, _ string) any { return strings.Trim(s, cut) })
	literals = func(s string) string { return syntax.Token{Kind: syntax.TextToken, Text: s}.String() }
)

var functions = map[string]function{
	"current_user": user, "session_user": user, "current_role": user, "user": user, "getpgusername": user, "current_database": ownName, "current_catalog": ownName,
	"version":                ofSession(text, func(m *machine) any { return m.Version }),
	"pg_backend_pid":         ofSession(whole, func(m *machine) any { return m.ProcessID }),
	"pg_is_in_recovery":      ofSession(boolean, func(*machine) any { return false }),
	"pg_my_temp_schema":      ofSession(oid, func(*machine) any { return 0 }),
	"pg_advisory_unlock_all": ofSession(void, func(*machine) any { return "" }),
	"pg_client_encoding":     ofSession(pgtype.NameOID, func(*machine) any { return "UTF8" }),
	"getdatabaseencoding":    ofSession(pgtype.NameOID, func(*machine) any { return "UTF8" }),
	"current_schema": ofSession(pgtype.NameOID, func(m *machine) any {
		if len(m.Path) == 0 {
			return nil
		}
		return m.Path[0]
	}),
	"current_schemas": {[]uint32{boolean}, 1, pgtype.NameArrayOID, NoRelations, func(m *machine, args []expr.Value) any {
		var names []expr.Value
		for _, name := range append(choose(args[0].IsTrue(), []string{CatalogSchema}, nil), m.Path...) {
			names = append(names, expr.String(name))
		}
		return m.array(names, text)
	}},
	"current_setting": {[]uint32{text, boolean}, 1, text, NoRelations, func(m *machine, args []expr.Value) any {
		m.spend(stepsPerPace / 10)
		if value, ok := m.Settings()[strings.ToLower(args[0].Text())]; ok {
			return value
		} else if len(args) == 1 || !args[1].IsTrue() {
			syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "unrecognized configuration parameter %.80q", args[0].Text())
		}
		return nil
	}},
	"set_config": {[]uint32{text, text, boolean}, 3, text, NoRelations, func(m *machine, args []expr.Value) any {
		m.spend(stepsPerPace / 10)
		name := strings.ToLower(args[0].Text())
		switch {
		case args[0].IsNull() || name == "all":
			syntax.Refuse(syntax.WrongType, syntax.Nowhere, "set_config needs the name of a setting")
		case args[1].IsNull():
			syntax.Abandon(m.Reset(name, args[2].IsTrue()))
		default:
			syntax.Abandon(m.Set(name, args[1].Text(), args[2].IsTrue()))
		}
		return m.Settings()[name]
	}},

	"to_regclass": finder(regclass), "to_regtype": finder(regtype), "to_regnamespace": finder(regnamespace), "to_regrole": finder(regrole),
	"pg_encoding_to_char": {[]uint32{whole}, 1, pgtype.NameOID, NoRelations, func(_ *machine, args []expr.Value) any { return choose(args[0].Int() == utf8, "UTF8", "") }},
	"pg_get_userbyid":     {[]uint32{oid}, 1, pgtype.NameOID, NoRelations, func(m *machine, args []expr.Value) any { return m.nameOf(uint32(args[0].Int()), regrole) }},
	"pg_table_is_visible": ofObject(boolean, nil, func(_ *machine, o *object, _ []expr.Value) any { return o.IsOnPath }),
	"pg_get_viewdef":      ofObject(text, []uint32{boolean}, func(_ *machine, o *object, _ []expr.Value) any { return choose[any](o.isView(), o.Definition+";", nil) }),
	"pg_get_constraintdef": ofObject(text, []uint32{boolean}, func(_ *machine, o *object, args []expr.Value) any {
		return choose[any](args[0] == valueOf(o.constraint()), "PRIMARY KEY "+o.keyText(), nil)
	}),
	"pg_get_indexdef": ofObject(text, []uint32{oid, boolean}, func(m *machine, o *object, args []expr.Value) any {
		switch column := append(args, expr.Whole(0))[1].Int(); {
		case args[0] != valueOf(o.index()):
			return nil
		case column == 0:
			return o.indexDefinition(choose(len(args) == 3 && args[2].IsTrue(), m.nameOf(o.oid, regclass), o.fullName()))
		case column > 0 && column <= int64(len(o.Key)):
			return quoted(o.Key[column-1])
		}
		return ""
	}),

	"&":    {[]uint32{oid, oid}, 2, whole, NoRelations, func(_ *machine, args []expr.Value) any { return int(args[0].Int() & args[1].Int()) }},
	"|":    {[]uint32{oid, oid}, 2, whole, NoRelations, func(_ *machine, args []expr.Value) any { return int(args[0].Int() | args[1].Int()) }},
	"like": likeness(false), "ilike": likeness(true),
	"like_escape": ofTexts(2, 2, func(m *machine, pattern, escape, _ string) any {
		return m.join([]string{expr.WithBackslashes(expr.String(pattern), expr.String(escape), syntax.Nowhere).Text()}, "")
	}),
	"quote_ident":   ofTexts(1, 1, func(m *machine, s, _, _ string) any { return m.join([]string{quoted(s)}, "") }),
	"quote_literal": ofTexts(1, 1, func(m *machine, s, _, _ string) any { return m.join([]string{literals(s)}, "") }),
	"trim":          trimmed, "btrim": trimmed,
	"ltrim": ofTexts(1, 2, func(_ *machine, s, cut, _ string) any { return strings.TrimLeft(s, cut) }),
	"rtrim": ofTexts(1, 2, func(_ *machine, s, cut, _ string) any { return strings.TrimRight(s, cut) }),
	"replace": ofTexts(3, 3, func(m *machine, s, old, by string) any {
		return choose(old == "", expr.String(s), m.join(strings.Split(s, old), by))
	}),
}

// absent has the functions that describe what nothing here has, such as a comment or a default, or that would show a table's size. Each gives NULL.
var absent = map[uint32][]string{
	text: {
		"obj_description", "col_description", "shobj_description", "pg_get_expr", "pg_get_serial_sequence", "pg_get_ruledef", "pg_get_triggerdef", "pg_get_partkeydef",
		"pg_get_partition_constraintdef", "pg_get_statisticsobjdef_columns", "pg_get_functiondef", "pg_get_function_result", "pg_get_function_arguments",
		"pg_get_function_identity_arguments", "pg_tablespace_location", "pg_size_pretty", "oidvectortypes",
	},
	pgtype.Int8OID:         {"pg_table_size", "pg_relation_size", "pg_total_relation_size", "pg_indexes_size", "pg_database_size", "pg_tablespace_size", "pg_stat_get_numscans"},
	boolean:                {"pg_relation_is_publishable"},
	pgtype.ACLItemArrayOID: {"acldefault"},
}

var (
	isVisible    = regexp.MustCompile(`^pg_[a-z_]+_is_visible$`)
	hasPrivilege = regexp.MustCompile(`^(has_[a-z_]+_privilege|pg_has_role)$`)
	readingRight = regexp.MustCompile(`(?i)(^|,)\s*(select|usage|connect|member)\s*(,|$)`)
)

func refuseCall(call *syntax.Expr) {
	syntax.Refuse(syntax.UnknownFunction, call.Offset, "the catalog has no function %.80s with these arguments", call.Text)
}

// call compiles a function or an operator. It returns no term for one that it leaves to expr.
func (m *machine) call(e *syntax.Expr, in *scope) term {
	if f, ok := functions[e.Text]; ok {
		if len(e.Args) < f.fewest || len(e.Args) > len(f.takes) {
			refuseCall(e)
		}
		args := make([]formula, len(e.Args))
		for i, arg := range e.Args {
			if arg.Kind == syntax.String && f.need == Names && f.takes[i] == oid { // which may be a name
				arg = &syntax.Expr{Kind: syntax.Cast, Offset: arg.Offset, Text: "regclass", Args: []*syntax.Expr{arg}}
			}
			args[i] = m.compileAs(arg, in, f.takes[i])
		}
		if m.need = max(m.need, f.need); e.Text == "set_config" { // the only one that runs for NULL
			return m.closure(e.Offset, f.result, func() expr.Value { return valueOf(f.of(m, m.values(args))) })
		}
		return m.applied(e.Offset, f.result, args, func(values []expr.Value) expr.Value { return valueOf(f.of(m, values)) })
	}
	for kind, names := range absent {
		if slices.Contains(names, e.Text) {
			m.compileAll(e.Args, in)
			return m.closure(e.Offset, kind, func() expr.Value { return expr.Null })
		}
	}
	switch {
	case e.Text == "||" && len(e.Args) == 2:
		return m.concatenation(e, in)
	case e.Text == "." && len(e.Args) == 2:
		return m.field(e, in)
	case (e.Text == "~" || e.Text == "~*") && len(e.Args) == 2:
		return m.match(e, in)
	case e.Kind == syntax.Operator:
		return term{}
	case isVisible.MatchString(e.Text):
		return m.applied(e.Offset, boolean, m.compileAll(e.Args, in), func([]expr.Value) expr.Value { return expr.Bool(true) })
	case hasPrivilege.MatchString(e.Text) && len(e.Args) > 1: // all that is listed can be read, and nothing can be written
		return m.applied(e.Offset, boolean, m.compileAll(e.Args, in), func(v []expr.Value) expr.Value { return expr.Bool(readingRight.MatchString(v[len(v)-1].Text())) })
	case writers[e.Text] != nil && len(e.Args) > 0:
		args := m.compileAll(e.Args, in)
		return m.closure(e.Offset, choose[uint32](e.Text == "json_build_object", pgtype.JSONOID, text), func() expr.Value { return writers[e.Text](m, args, m.values(args)) })
	}
	if r := m.setOf(e, in); r.rows != nil {
		return m.setAmongItems(e, r, in)
	}
	return m.arrayCall(e, in)
}

// match compiles ~ and ~*. The pattern can be any of psql's, so it is wider than a job's may be.
func (m *machine) match(e *syntax.Expr, in *scope) term {
	const maxPatternBytes = 1 << 10
	var source string
	var pattern *regexp.Regexp
	return m.applied(e.Offset, boolean, []formula{m.compileAs(e.Args[0], in, text), m.compileAs(e.Args[1], in, text)}, func(v []expr.Value) expr.Value {
		if pattern == nil || source != v[1].Text() {
			source = v[1].Text()
			m.spend(stepsPerPace)
			var err error
			if len(source) > maxPatternBytes || strings.Contains(source, "{") {
				syntax.Refuse(syntax.Unsupported, e.Offset, "a pattern here has at most %d bytes, and no count in braces", maxPatternBytes)
			} else if pattern, err = regexp.Compile(choose(e.Text == "~*", "(?si)", "(?s)") + source); err != nil {
				syntax.Refuse(syntax.WrongType, e.Offset, "invalid regular expression %.80q", source)
			}
		}
		m.spend(len(v[0].Text()) * len(source) / 8)
		return expr.Bool(pattern.MatchString(v[0].Text()))
	})
}

var placeholder = regexp.MustCompile(`%%|%(?:([1-9]\d?)\$)?([sIL])|%`)

// format knows no widths.
func (m *machine) format(args []formula, values []expr.Value) expr.Value {
	if values[0].IsNull() {
		return expr.Null
	}
	at, bytes := 0, 0
	return expr.String(placeholder.ReplaceAllStringFunc(values[0].Text(), func(form string) string {
		if form == "%%" {
			return "%"
		}
		parts := placeholder.FindStringSubmatch(form)
		if at++; parts[1] != "" {
			at, _ = strconv.Atoi(parts[1]) // the pattern has matched it
		}
		switch kind := parts[2]; {
		case kind == "":
			syntax.Refuse(syntax.Unsupported, syntax.Nowhere, "format takes only %%s, %%I, %%L and %%%%, with a position as in %%1$s, and no width")
		case at >= len(values):
			syntax.Refuse(syntax.WrongType, syntax.Nowhere, "too few arguments for format()")
		case values[at].IsNull() && kind == "I":
			syntax.Refuse(syntax.WrongType, syntax.Nowhere, "null values cannot be formatted as an SQL identifier")
		case values[at].IsNull():
			return choose(kind == "L", "NULL", "")
		}
		written := m.text(values[at], args[at].kind)
		written = map[string]string{"s": written, "I": quoted(written), "L": literals(written)}[parts[2]]
		bytes += len(written)
		checkLength(len(values[0].Text()) + bytes)
		return written
	}))
}

// writers make a text of values of any types, which may be NULL.
var writers = map[string]func(m *machine, args []formula, values []expr.Value) expr.Value{
	"concat": func(m *machine, args []formula, values []expr.Value) expr.Value {
		return m.join(m.texts(values, func(i int) uint32 { return args[i].kind }), "")
	},
	"concat_ws": func(m *machine, args []formula, values []expr.Value) expr.Value {
		return choose(values[0].IsNull(), expr.Null, m.join(m.texts(values[1:], func(i int) uint32 { return args[i+1].kind }), values[0].Text()))
	},
	"format": (*machine).format,
	"format_type": func(m *machine, args []formula, values []expr.Value) expr.Value { // no column has a modifier
		if values[0].IsNull() {
			return expr.Null
		} else if args[0].kind == untyped {
			values[0] = m.read(values[0].Text(), oid)
		}
		return expr.String(cmp.Or(types()[uint32(values[0].Int())].written, choose(values[0].Int() == 0, "-", "???")))
	},
	"json_build_object": func(m *machine, args []formula, values []expr.Value) expr.Value {
		parts := []string{"{"}
		for i, v := range values {
			var encoded any
			switch class := classOf(args[i].kind); {
			case v.IsNull():
			case class == expr.Boolean:
				encoded = v.IsTrue()
			case class.IsNumber() && !isNamer(args[i].kind):
				encoded = json.Number(m.text(v, args[i].kind))
			default:
				encoded = m.text(v, args[i].kind)
			}
			written, _ := json.Marshal(encoded) // these always encode
			parts = append(parts, choose(i == 0, "", choose(i%2 == 0, ", ", " : ")), string(written))
		}
		return m.join(append(parts, "}"), "")
	},
}
