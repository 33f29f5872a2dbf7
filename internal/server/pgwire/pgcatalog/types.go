package pgcatalog

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

const (
	untyped = pgtype.UnknownOID

	int2vector, oidvector, void = 22, 30, 2278
	// A value of each of these types is an OID that is shown as its object's name.
	regproc, regclass, regtype, regnamespace, regrole = 24, 2205, 2206, 4089, 4096
)

type builtinType struct {
	name, written  string
	array, element uint32
	length         int
	category       string
}

// typeList has each type's OID, that of its array, its length, its category, its name, and how SQL writes it if that differs.
const typeList = `16 1000 1 B bool boolean;17 1001 -1 U bytea;18 1002 1 Z char "char";19 1003 64 S name;20 1016 8 N int8 bigint;21 1005 2 N int2 smallint;
22 1006 -1 A int2vector;23 1007 4 N int4 integer;24 1008 4 N regproc;25 1009 -1 S text;26 1028 4 N oid;27 1010 6 U tid;28 1011 4 U xid;30 1013 -1 A oidvector;
114 199 -1 U json;194 0 -1 Z pg_node_tree;700 1021 4 N float4 real;701 1022 8 N float8 double precision;705 0 -2 X unknown;1033 1034 16 U aclitem;
1042 1014 -1 S bpchar character;1043 1015 -1 S varchar character varying;1082 1182 4 D date;1083 1183 8 D time time without time zone;
1114 1115 8 D timestamp timestamp without time zone;1184 1185 8 D timestamptz timestamp with time zone;1186 1187 16 T interval;1700 1231 -1 N numeric;
2202 2207 4 N regprocedure;2205 2210 4 N regclass;2206 2211 4 N regtype;2249 2287 -1 P record;2277 0 -1 P anyarray;2278 0 4 P void;2950 2951 16 U uuid;
3220 3221 8 U pg_lsn;3802 3807 -1 U jsonb;4089 4090 4 N regnamespace;4096 4097 4 N regrole`

var types = sync.OnceValue(func() map[uint32]builtinType {
	all := map[uint32]builtinType{}
	for entry := range strings.SplitSeq(typeList, ";") {
		fields := strings.Fields(entry)
		number := func(i int) int { n, _ := strconv.Atoi(fields[i]); return n } // a test compares the list with PostgreSQL's
		oid := uint32(number(0))
		t := builtinType{name: fields[4], written: cmp.Or(strings.Join(fields[5:], " "), fields[4]), array: uint32(number(1)), length: number(2), category: fields[3]}
		t.element = map[uint32]uint32{int2vector: pgtype.Int2OID, oidvector: pgtype.OIDOID}[oid]
		if all[oid] = t; t.array != 0 {
			all[t.array] = builtinType{name: "_" + t.name, written: t.written + "[]", element: oid, length: -1, category: "A"}
		}
	}
	return all
})

var typesByName = sync.OnceValue(func() map[string]uint32 {
	all := map[string]uint32{"int": pgtype.Int4OID}
	for oid, t := range types() {
		all[t.name], all[t.written] = oid, oid
	}
	return all
})

func typeNamed(name string) (oid uint32, ok bool) {
	oid, ok = typesByName()[name]
	return oid, ok
}

func elementOf(array uint32) uint32 { return types()[array].element }

func arrayOf(element uint32) uint32 { return cmp.Or(types()[element].array, pgtype.TextArrayOID) }

func isVector(kind uint32) bool { return kind == int2vector || kind == oidvector }

func isNamer(kind uint32) bool { return strings.HasPrefix(types()[kind].name, "reg") }

// known makes a quoted literal a text, as a column of a subquery does.
func known(kind uint32) uint32 {
	if kind == untyped || kind == 0 {
		return pgtype.TextOID
	}
	return kind
}

// usualTypes has the type that stands for each class of expr's.
var usualTypes = map[expr.Type]uint32{
	expr.Untyped: untyped, expr.Text: pgtype.TextOID, expr.Boolean: pgtype.BoolOID, expr.Date: pgtype.DateOID,
	expr.Integer: pgtype.Int4OID, expr.Bigint: pgtype.Int8OID, expr.Numeric: pgtype.NumericOID, expr.Float: pgtype.Float8OID,
}

// TypeOf returns PostgreSQL's type for one of the planner's.
func TypeOf(class expr.Type) uint32 { return known(usualTypes[class]) }

// classOf returns the type by which expr computes with a value. That is text for all that it does not know.
func classOf(kind uint32) expr.Type {
	switch kind {
	case untyped:
		return expr.Untyped
	case pgtype.BoolOID:
		return expr.Boolean
	case pgtype.DateOID:
		return expr.Date
	case pgtype.Int2OID, pgtype.Int4OID:
		return expr.Integer
	case pgtype.NumericOID:
		return expr.Numeric
	case pgtype.Float4OID, pgtype.Float8OID:
		return expr.Float
	}
	if kind == pgtype.XIDOID || types()[kind].category == "N" {
		return expr.Bigint
	}
	return expr.Text
}

// sentTypes are those that every driver can read, also in the binary format.
var sentTypes = []uint32{
	pgtype.BoolOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.OIDOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID,
	pgtype.NameOID, pgtype.VarcharOID, pgtype.DateOID, pgtype.TimestamptzOID, pgtype.JSONOID,
}

// sentAs returns the type that a client is told of.
func sentAs(kind uint32) uint32 {
	if element := elementOf(kind); element != 0 && !isVector(kind) {
		return arrayOf(sentAs(element))
	} else if slices.Contains(sentTypes, kind) {
		return kind
	}
	return pgtype.TextOID
}

// text writes a value that is not NULL.
func (m *machine) text(v expr.Value, kind uint32) string {
	switch class := classOf(kind); {
	case isNamer(kind):
		return m.nameOf(uint32(v.Int()), kind)
	case class == expr.Boolean:
		return strconv.FormatBool(v.IsTrue())[:1]
	case class == expr.Date:
		return v.DateText()
	case class.IsNumber():
		return string(expr.AppendNumber(nil, v))
	}
	return v.Text()
}

// read is the reverse of text.
func (m *machine) read(text string, kind uint32) expr.Value {
	class := classOf(kind)
	if class <= expr.Text && class != expr.Boolean {
		return expr.String(text)
	}
	v := expr.ReadValue(text, class)
	if v.IsNull() && isNamer(kind) {
		if v = m.oidOf(text, kind); v.IsNull() {
			syntax.Refuse(syntax.UnknownDataset, syntax.Nowhere, "%.80q does not exist", text)
		}
	} else if v.IsNull() {
		syntax.Refuse(syntax.WrongType, syntax.Nowhere, "%.80q is no valid %s", text, types()[kind].written)
	}
	return v
}
