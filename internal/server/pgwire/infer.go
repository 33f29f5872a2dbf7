package pgwire

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query"
	"ration/internal/query/syntax"
	"ration/internal/server/pgwire/pgcatalog"
	"ration/internal/server/pgwire/typing"
)

// A parameter has one type, which is found once, whether or not the client asks for it. So a
// statement with its values is always the same text, and the same job. See journal/postgres-meaning.md.

var arrayTypes = map[uint32]uint32{
	pgtype.TextOID: pgtype.TextArrayOID, pgtype.VarcharOID: pgtype.VarcharArrayOID, pgtype.BoolOID: pgtype.BoolArrayOID,
	pgtype.Int2OID: pgtype.Int2ArrayOID, pgtype.Int4OID: pgtype.Int4ArrayOID, pgtype.Int8OID: pgtype.Int8ArrayOID, pgtype.OIDOID: pgtype.OIDArrayOID,
	pgtype.NumericOID: pgtype.NumericArrayOID, pgtype.Float8OID: pgtype.Float8ArrayOID,
	pgtype.DateOID: pgtype.DateArrayOID, pgtype.TimestampOID: pgtype.TimestampArrayOID, pgtype.TimestamptzOID: pgtype.TimestamptzArrayOID,
}

// A use is one place of a parameter.
type use struct {
	typing.Literal
	number  int // from 0
	isArray bool
}

// typed returns a copy of a statement in which each parameter has its type.
func (s *session) typed(prepared parameters) (parameters, error) {
	if prepared.uses != nil || len(prepared.types) == 0 {
		return prepared, nil
	}
	types, uses := make([]uint32, len(prepared.types)), map[int]use{}
	for i, declared := range prepared.types {
		if declared != pgtype.UnknownOID {
			types[i], _ = elementOf(declared)
		}
	}
	sql := prepared.withStandIns(uses)
	if sql, _ = sql.cut("explain"); isQuery(sql) {
		if err := s.findLiterals(sql, types, uses); err != nil {
			return prepared, err
		}
	}
	isArray := make([]bool, len(types))
	for at, u := range uses {
		isArray[u.number] = isArray[u.number] || u.isArray
		switch before := prepared.tokens.at(at - 1); {
		case types[u.number] == 0 && countsRows(before, prepared.tokens[at+1:]):
			types[u.number] = pgtype.Int8OID
		case types[u.number] == 0 && isFrameInterval(prepared.tokens[at+1:]):
			types[u.number] = pgtype.IntervalOID
		case u.Multiplies && prepared.tokens.at(at+1).Is("||"): // as in ($1 || ' days')::interval
			types[u.number] = pgtype.TextOID
		}
	}
	for i, declared := range prepared.types {
		if types[i] = cmp.Or(types[i], pgtype.TextOID); declared != 0 && declared != pgtype.UnknownOID {
			types[i] = declared
		} else if isArray[i] {
			types[i] = cmp.Or(arrayTypes[types[i]], pgtype.TextArrayOID)
		}
	}
	return parameters{prepared.tokens, types, uses}, nil
}

// withStandIns lists each use of a parameter by its index, and replaces it with a parameter that has that index as its number.
func (p parameters) withStandIns(uses map[int]use) (sql tokens) {
	for at, token := range p.tokens {
		if token.Kind != syntax.ParameterToken {
			sql = append(sql, token)
			continue
		}
		number, _ := strconv.Atoi(token.Text) // parameterTypes has checked it
		before, taker := p.tokens.at(at-1), p.tokens.at(at-2)
		uses[at] = use{number: number - 1, isArray: before.Is("(") && slices.ContainsFunc([]string{"any", "some", "all", "unnest"}, taker.Is)}
		switch token.Text = strconv.Itoa(at); {
		case endsFrame(p.tokens.at(at + 1)): // its type follows from the window's order
			sql = append(sql, token)
		case isFrameInterval(p.tokens[at+1:]):
			sql = append(sql, literal("1 day"))
		case countsRows(before, p.tokens[at+1:]):
			sql = append(sql, literal("1"))
		case uses[at].isArray:
			sql = append(sql, word("array"), symbol("["), token, symbol("]"))
		default:
			sql = append(sql, token)
		}
	}
	return sql
}

// findLiterals fills in the open types, and what is called for at each of a query's uses.
func (s *session) findLiterals(sql tokens, types []uint32, uses map[int]use) error {
	sql, usesAt := forPlanner(sql), map[int]int{}
	for i, token := range sql {
		if token.Kind == syntax.ParameterToken {
			usesAt[i], _ = strconv.Atoi(token.Text)
			if sql[i] = literal(typing.StandIn); endsFrame(sql.at(i + 1)) {
				sql[i] = syntax.Token{Kind: syntax.NumberToken, Spaced: true, Text: "1"}
			}
		}
	}
	offsets, byOffset := sql.offsets(), map[int]*uint32{}
	for i, at := range usesAt {
		byOffset[offsets[i]] = &types[uses[at].number]
	}
	found, err := s.typesOfAny(sql, byOffset)
	for i, at := range usesAt {
		u := uses[at]
		u.Literal = found.Literals[offsets[i]]
		uses[at] = u
	}
	return err
}

// typesOfAny is typesOf for a query that may be about the catalog.
func (s *session) typesOfAny(sql tokens, parameters map[int]*uint32) (found typing.Types, err error) {
	tree, err := s.catalogQuery(sql)
	if err != nil {
		return found, err
	} else if tree == nil {
		parsed, err := s.parseQuery(sql)
		if err != nil {
			return found, err
		}
		return s.typesOf(parsed, parameters)
	}
	columnsOf := func(table string) (columns []typing.Column) {
		for _, c := range slices.Concat(pgcatalog.ColumnsOf("", table), pgcatalog.ColumnsOf(pgcatalog.InformationSchema, table)) {
			if _, canBeSent := casts[c.Type]; !canBeSent {
				c.Type = pgtype.TextOID
			}
			columns = append(columns, typing.Column{Name: c.Name, Type: c.Type})
		}
		return columns
	}
	err = s.compute(sql, func() { found = typing.Of(tree, columnsOf, parameters) })
	return found, err
}

// typesOf types a query by the columns that its user may see.
func (s *session) typesOf(q parsedQuery, parameters map[int]*uint32) (found typing.Types, err error) {
	dataset, err := s.DatasetWith(s.request.ctx, q.tables...)
	if err != nil {
		return found, err
	}
	visible, known := dataset.VisibleTo(s.user), map[string][]typing.Column{}
	columnsOf := func(table string) []typing.Column {
		if known[table] == nil && holds(visible, table) {
			for _, c := range query.ColumnsOf(visible, table) {
				known[table] = append(known[table], typing.Column{Name: c.Name, Type: pgcatalog.TypeOf(c.Type), Dates: datesOf(visible, table, c)})
			}
		}
		return known[table]
	}
	err = s.compute(q.tokens, func() { found = typing.Of(q.tree, columnsOf, parameters) })
	return found, err
}

// Values of each type with which a statement is described. The first of two integers is the
// largest, so that a result that it can push past 32 bits is described as a bigint. The second of two texts suits a daterange.
var samples = map[uint32][2]string{
	pgtype.Int2OID: {"32767", "1"}, pgtype.Int4OID: {"2147483647", "1"}, pgtype.Int8OID: {"1", "1"}, pgtype.OIDOID: {"1", "1"},
	pgtype.NumericOID: {"1", "1"}, pgtype.Float4OID: {"1", "1"}, pgtype.Float8OID: {"1", "1"}, pgtype.BoolOID: {"true", "true"}, pgtype.IntervalOID: {"1 day", "1 day"},
	pgtype.TextOID: {"x", "[]"}, pgtype.VarcharOID: {"x", "[]"},
	pgtype.DateOID: {"2000-01-01", "2000-01-01"}, pgtype.TimestampOID: {"2000-01-01", "2000-01-01"}, pgtype.TimestamptzOID: {"2000-01-01", "2000-01-01"},
}

// sampleCommand returns a statement's command for values that suit their places. The last that it tries are NULL wherever that can be.
func (s *session) sampleCommand(prepared parameters) (planned command, err error) {
	for try := range 3 {
		values := make([][]byte, len(prepared.types))
		for i, oid := range prepared.types {
			if sample, ok := samples[oid]; ok && try < len(sample) {
				values[i] = []byte(sample[try])
			}
		}
		for at := range prepared.tokens {
			if u := prepared.uses[at]; u.Sample != "" {
				values[u.number] = []byte(u.Sample)
			}
		}
		var sql tokens
		if sql, err = prepared.with(values, nil); err == nil {
			planned, err = s.commandOf(sql)
		}
		if _, isFault := errors.AsType[*query.Error](err); !isFault || len(values) == 0 {
			break
		}
	}
	return planned, err
}
