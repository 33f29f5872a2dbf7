package pgwire

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/query/syntax"
)

// casts names the planner's type for each that a parameter may have. A text has none, so it can also stand for a date.
var casts = map[uint32]string{
	0: "", pgtype.UnknownOID: "", pgtype.TextOID: "", pgtype.VarcharOID: "", pgtype.BPCharOID: "", pgtype.NameOID: "",
	pgtype.BoolOID: "bool", pgtype.Int2OID: "int4", pgtype.Int4OID: "int4", pgtype.Int8OID: "int8", pgtype.OIDOID: "int8",
	pgtype.NumericOID: "numeric", pgtype.Float4OID: "float8", pgtype.Float8OID: "float8",
	pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz", pgtype.IntervalOID: "interval",
}

// parameters is a statement whose values are still to come.
type parameters struct {
	tokens tokens
	types  []uint32    // 0 for one that is undeclared, until typed has found it
	uses   map[int]use // by the index of a token; nil until then
}

func (s parameters) bytes() int {
	const useBytes = 64
	size := s.tokens.bytes() + 4*len(s.types)
	for _, token := range s.tokens {
		if token.Kind == syntax.ParameterToken {
			size += useBytes
		}
	}
	return size
}

// codecs lends maps of types, each of which serves one goroutine at a time.
var codecs = sync.Pool{New: func() any { return pgtype.NewMap() }}

// parameterTypes adds a 0 to the declared types for each further parameter that a statement has.
func parameterTypes(sql tokens, types []uint32) ([]uint32, error) {
	for _, token := range sql {
		if token.Kind == syntax.ParameterToken {
			number, err := strconv.ParseUint(token.Text, 10, 16)
			if err != nil || number == 0 || int(number) > max(len(sql), len(types)) {
				return nil, refuse(stateNoParameter, "there is no parameter %.20s", token)
			}
			types = append(types, make([]uint32, max(0, int(number)-len(types)))...)
		}
	}
	return types, nil
}

// with returns the statement with a literal in the place of each parameter.
func (s parameters) with(values [][]byte, formats []int16) (tokens, error) {
	literals := make([]tokens, len(values))
	for i, value := range values {
		if literals[i] = literalOf(value, s.types[i], isBinary(formats, i)); literals[i] == nil {
			return nil, refuse(stateBadValue, "parameter $%d is no valid text, number, boolean or date, nor a list of them", i+1)
		}
	}
	sql, size := make(tokens, 0, len(s.tokens)), 0
	for at, token := range s.tokens {
		if token.Kind != syntax.ParameterToken {
			sql = append(sql, token)
			continue
		}
		value := literals[s.uses[at].number]
		if element, _ := elementOf(s.types[s.uses[at].number]); element == pgtype.Float4OID && (!s.uses[at].Widens || s.uses[at].StaysReal) {
			return nil, refuse(stateUnsupported, "parameter %s is a real, and here PostgreSQL would compute with only a real's digits: send a double or a decimal", token)
		}
		// The planner multiplies an interval only by a whole number, which PostgreSQL calls a float, and takes only one cast to an interval.
		if s.uses[at].Multiplies || s.tokens.at(at+2).Is("interval") && (s.tokens.at(at+1).Is("::") || s.tokens.at(at+1).Is("as")) {
			value = value[:1]
		}
		sql = append(sql, value...)
		if size += len(value[0].Text); size > syntax.MaxBytes {
			return nil, refuse(stateTooLarge, "with its parameters, the query is over the limit of %d KiB", syntax.MaxBytes>>10)
		}
	}
	return sql, nil
}

// elementOf returns the type of an array's elements, or else the type itself.
func elementOf(oid uint32) (element uint32, isArray bool) {
	types := codecs.Get().(*pgtype.Map)
	defer codecs.Put(types)
	if known, ok := types.TypeForOID(oid); ok {
		if array, ok := known.Codec.(*pgtype.ArrayCodec); ok {
			return array.ElementType.OID, true
		}
	}
	return oid, false
}

// literalOf returns nil for a value that is malformed or of an unknown type.
func literalOf(value []byte, oid uint32, inBinary bool) tokens {
	oid, isArray := elementOf(oid)
	types := codecs.Get().(*pgtype.Map)
	defer codecs.Put(types)
	cast, ok := casts[oid]
	text := string(value)
	switch {
	case !ok || value == nil:
	case inBinary && isArray:
		text, ok = arrayText(types, oid, value)
	case isArray && oid == pgtype.Float4OID:
		text, ok = widenedArray(types, text)
	case inBinary:
		text, ok = recode(types, oid, pgtype.BinaryFormatCode, value)
	case !isArray && slices.Contains([]string{"bool", "int4", "int8", "float8"}, cast): // so that both formats make one job
		if usual, isValid := recode(types, oid, pgtype.TextFormatCode, value); isValid {
			text = usual
		} else {
			ok = oid != pgtype.Float4OID // whose text the planner would read as a double's
		}
	}
	if !ok || !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
		return nil
	}
	if cast == "interval" && text == "00:00:00" {
		text = "0 days"
	}
	result := tokens{literal(text)}
	if value == nil {
		result[0] = word("null")
	}
	if cast != "" {
		if result = append(result, symbol("::"), word(cast)); isArray {
			result = append(result, symbol("["), symbol("]"))
		}
	}
	return result
}

// recode writes a value in the usual text format.
func recode(types *pgtype.Map, oid uint32, format int16, value []byte) (string, bool) {
	if casts[oid] == "" {
		return string(value), true
	}
	if oid == pgtype.NumericOID && !isShortNumeric(value) {
		return "", false
	}
	known, _ := types.TypeForOID(oid)
	decoded, err := known.Codec.DecodeValue(types, oid, format, value)
	if err != nil {
		return "", false
	}
	if narrow, isReal := decoded.(float32); isReal {
		oid, decoded = pgtype.Float8OID, float64(narrow)
	}
	text, err := types.Encode(oid, pgtype.TextFormatCode, decoded, nil)
	return string(text), err == nil
}

// widenedArray writes the text of an array of reals with the digits that they have as doubles.
func widenedArray(types *pgtype.Map, text string) (string, bool) {
	elements, ok := syntax.ArrayElements(literal(text))
	wide := make([]string, len(elements))
	for i, element := range elements {
		if wide[i] = element.Text; ok && element.Kind == syntax.TextToken {
			wide[i], ok = recode(types, pgtype.Float4OID, pgtype.TextFormatCode, []byte(element.Text))
		}
	}
	return "{" + strings.Join(wide, ",") + "}", ok
}

// isShortNumeric bounds a binary numeric's length, exponent and scale, since ten bytes can stand for 131,000 digits.
func isShortNumeric(value []byte) bool {
	const headerBytes, limit = 8, 100
	if len(value) < headerBytes || len(value) > limit {
		return false
	}
	exponent, scale := 4*int(int16(binary.BigEndian.Uint16(value[2:]))), binary.BigEndian.Uint16(value[6:])
	return max(exponent, -exponent, int(scale)) <= limit
}

var arrayEscapes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// arrayText is recode for a binary array of one dimension. It allocates nothing by a length that the client claims.
func arrayText(types *pgtype.Map, oid uint32, value []byte) (string, bool) {
	const emptyBytes, headerBytes = 12, 20
	if len(value) < headerBytes || binary.BigEndian.Uint32(value) != 1 {
		return "{}", len(value) == emptyBytes && binary.BigEndian.Uint32(value) == 0
	}
	var elements []string
	rest := value[headerBytes:]
	for len(rest) >= 4 {
		size := int(int32(binary.BigEndian.Uint32(rest)))
		if rest = rest[4:]; size == -1 {
			elements = append(elements, "NULL")
			continue
		}
		if size < 0 || size > len(rest) {
			return "", false
		}
		text, ok := recode(types, oid, pgtype.BinaryFormatCode, rest[:size])
		if !ok {
			return "", false
		}
		elements, rest = append(elements, `"`+arrayEscapes.Replace(text)+`"`), rest[size:]
	}
	return "{" + strings.Join(elements, ",") + "}", len(rest) == 0 && uint32(len(elements)) == binary.BigEndian.Uint32(value[emptyBytes:])
}
