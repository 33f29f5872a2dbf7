package pgwire

import (
	"encoding/binary"
	"regexp"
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
	pgtype.NumericOID: "numeric", pgtype.Float4OID: "float4", pgtype.Float8OID: "float8",
	pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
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
func (s *statement) with(values [][]byte, formats []int16) (tokens, error) {
	literals := make([]tokens, len(values))
	for i, value := range values {
		if literals[i] = literalOf(value, s.types[i], isBinary(formats, i)); literals[i] == nil {
			return nil, refuse(stateBadValue, "parameter $%d is no valid text, number, boolean or date, nor a list of them", i+1)
		}
	}
	sql, size := make(tokens, 0, len(s.tokens)), 0
	for _, token := range s.tokens {
		if token.Kind != syntax.ParameterToken {
			sql = append(sql, token)
			continue
		}
		number, _ := strconv.Atoi(token.Text) // parameterTypes has checked it
		sql = append(sql, literals[number-1]...)
		if size += len(literals[number-1][0].Text); size > syntax.MaxBytes {
			return nil, refuse(stateTooLarge, "with its parameters, the query is over the limit of %d KiB", syntax.MaxBytes>>10)
		}
	}
	return sql, nil
}

// literalOf returns nil for a value that is malformed or of an unknown type.
func literalOf(value []byte, oid uint32, inBinary bool) tokens {
	types := codecs.Get().(*pgtype.Map)
	defer codecs.Put(types)
	decode, isArray := scalarText, false
	if known, ok := types.TypeForOID(oid); ok {
		if array, ok := known.Codec.(*pgtype.ArrayCodec); ok {
			decode, isArray, oid = arrayText, true, array.ElementType.OID
		}
	}
	cast, ok := casts[oid]
	text := string(value)
	if ok && inBinary && value != nil {
		text, ok = decode(types, oid, value)
	}
	if !ok || !utf8.ValidString(text) || strings.ContainsRune(text, 0) {
		return nil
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

// scalarText turns a value from the binary format into the text format.
func scalarText(types *pgtype.Map, oid uint32, value []byte) (string, bool) {
	if casts[oid] == "" {
		return string(value), true
	}
	if oid == pgtype.NumericOID && !isShortNumeric(value) {
		return "", false
	}
	known, _ := types.TypeForOID(oid)
	decoded, err := known.Codec.DecodeValue(types, oid, pgtype.BinaryFormatCode, value)
	if err != nil {
		return "", false
	}
	text, err := types.Encode(oid, pgtype.TextFormatCode, decoded, nil)
	return string(text), err == nil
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

// arrayText is scalarText for an array of one dimension. It allocates nothing by a length that the client claims.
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
		text, ok := scalarText(types, oid, rest[:size])
		if !ok {
			return "", false
		}
		elements, rest = append(elements, `"`+arrayEscapes.Replace(text)+`"`), rest[size:]
	}
	return "{" + strings.Join(elements, ",") + "}", len(rest) == 0 && uint32(len(elements)) == binary.BigEndian.Uint32(value[emptyBytes:])
}

var (
	arrayElement = regexp.MustCompile(`(?s)^\s*(?:"((?:[^"\\]|\\.)*)"|([^"\\{},\s][^"\\{},]*?))\s*,`)
	escaped      = regexp.MustCompile(`(?s)\\(.)`)
)

// arrayElements reads an array such as '{F,"M",NULL}'. To ANY and ALL, a NULL array is the same as an array of one NULL.
func arrayElements(array syntax.Token) (elements tokens, ok bool) {
	text := strings.TrimSpace(array.Text)
	if array.Kind != syntax.TextToken || !strings.HasPrefix(text, "{") || !strings.HasSuffix(text, "}") {
		return tokens{array}, array.Is("null")
	}
	if text == "{}" {
		return nil, true
	}
	for text = text[1:len(text)-1] + ","; text != ""; {
		match := arrayElement.FindStringSubmatch(text)
		switch {
		case match == nil:
			return nil, false
		case strings.EqualFold(match[2], "null"):
			elements = append(elements, word("null"))
		default:
			elements = append(elements, literal(escaped.ReplaceAllString(match[1], "$1")+match[2]))
		}
		text = text[len(match[0]):]
	}
	return elements, true
}
