package table

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"ration/internal/day"
)

// A speller appends a Parquet value, which isn't null, as CSV would hold it.
type speller func(text []byte, value parquet.Value) []byte

// spellerFor returns nil for a column that has no plain values.
func spellerFor(column *parquet.Column, clock Clock, zone *time.Location) speller {
	if !column.Leaf() || column.Repeated() {
		return nil
	}
	kind := column.Type().Kind()
	var logical format.LogicalTypeValue
	if annotation := column.Type().LogicalType(); annotation != nil {
		logical = annotation.Value
	}
	switch logical := logical.(type) {
	case *format.DateType:
		return func(text []byte, value parquet.Value) []byte {
			return day.Day(value.Int32()).Append(text)
		}
	case *format.TimestampType:
		return timestampSpeller(logical, zone)
	case *format.DecimalType:
		return func(text []byte, value parquet.Value) []byte { return appendDecimal(text, value, int(logical.Scale)) }
	case *format.UUIDType:
		return appendUUID
	case *format.IntType:
		if !logical.IsSigned {
			mask := ^uint64(0) >> (64 - logical.BitWidth)
			return func(text []byte, value parquet.Value) []byte {
				return strconv.AppendUint(text, value.Uint64()&mask, 10)
			}
		}
	case *format.Float16Type:
		return appendFloat16
	case *format.TimeType:
		return nil
	}
	if converted := column.Type().ConvertedType(); converted != nil && *converted == deprecated.Interval {
		return nil
	}
	switch kind {
	case parquet.Boolean:
		return func(text []byte, value parquet.Value) []byte { return strconv.AppendBool(text, value.Boolean()) }
	case parquet.Int32, parquet.Int64:
		return appendInteger
	case parquet.Int96:
		return func(text []byte, value parquet.Value) []byte {
			return appendTime(text, int96Time(value), clock == UTC, zone)
		}
	case parquet.Float:
		return func(text []byte, value parquet.Value) []byte {
			return strconv.AppendFloat(text, float64(value.Float()), 'f', -1, 32)
		}
	case parquet.Double:
		return func(text []byte, value parquet.Value) []byte {
			return strconv.AppendFloat(text, value.Double(), 'f', -1, 64)
		}
	}
	return func(text []byte, value parquet.Value) []byte { return append(text, value.ByteArray()...) }
}

func appendInteger(text []byte, value parquet.Value) []byte {
	if value.Kind() == parquet.Int32 {
		return strconv.AppendInt(text, int64(value.Int32()), 10)
	}
	return strconv.AppendInt(text, value.Int64(), 10)
}

func timestampSpeller(timestamp *format.TimestampType, zone *time.Location) speller {
	instant := func(nanos int64) time.Time { return time.Unix(0, nanos) }
	switch timestamp.Unit.Value.(type) {
	case *format.MilliSeconds:
		instant = time.UnixMilli
	case *format.MicroSeconds:
		instant = time.UnixMicro
	}
	return func(text []byte, value parquet.Value) []byte {
		return appendTime(text, instant(value.Int64()), timestamp.IsAdjustedToUTC, zone)
	}
}

// appendTime spells an instant with a Z, and a wall-clock time without. An instant at midnight
// in the column's zone may stand for that date, so it has the zone's offset, as it would in CSV.
func appendTime(text []byte, moment time.Time, isInstant bool, zone *time.Location) []byte {
	if isInstant && zone != time.UTC {
		if hour, minute, second := moment.In(zone).Clock(); hour+minute+second == 0 {
			return moment.In(zone).AppendFormat(text, time.RFC3339)
		}
	}
	text = moment.UTC().AppendFormat(text, time.RFC3339)
	if !isInstant {
		return text[:len(text)-len("Z")]
	}
	return text
}

// int96Time reads the timestamp that Spark and Hive write: nanoseconds into a Julian day.
func int96Time(value parquet.Value) time.Time {
	const julianDayOfEpoch = 2_440_588
	words := value.Int96()
	sinceMidnight := time.Duration(words[1])<<32 | time.Duration(words[0])
	return (day.Day(words[2]) - julianDayOfEpoch).Time().Add(sinceMidnight)
}

// appendFloat16 spells a half-precision number with the fewest places that tell it from its neighbours.
func appendFloat16(text []byte, value parquet.Value) []byte {
	const fractionBits, exponentMask, bias, signBit = 10, 0x1f, 15, 1 << 15
	bits := int(binary.LittleEndian.Uint16(value.ByteArray()))
	exponent, significand := bits>>fractionBits&exponentMask, bits&(1<<fractionBits-1)
	switch {
	case exponent == exponentMask && significand != 0:
		return append(text, "NaN"...)
	case exponent == exponentMask:
		return append(text, "Inf"...)
	case exponent > 0:
		significand |= 1 << fractionBits
	}
	step := math.Ldexp(1, max(exponent, 1)-bias-fractionBits)
	number := float64(significand) * step
	if significand == 1<<fractionBits {
		step /= 2 // below a power of two, the neighbour is nearer
	}
	if bits&signBit != 0 && number != 0 {
		number = -number
	}
	for places, scale := 0, 1.0; ; places, scale = places+1, scale*10 {
		if rounded := math.Round(number*scale) / scale; math.Abs(rounded-number) < step/2 {
			return strconv.AppendFloat(text, rounded, 'f', places, 64)
		}
	}
}

// kindOf returns the kind of a column that has a speller.
func kindOf(column *parquet.Column) Kind {
	if annotation := column.Type().LogicalType(); annotation != nil {
		switch annotation.Value.(type) {
		case *format.Float16Type:
			return Float16
		case *format.DecimalType:
			return ExactNumber
		}
	} else if column.Type().Kind() == parquet.ByteArray {
		return Bytes
	} else if column.Type().Kind() == parquet.FixedLenByteArray {
		return FixedBytes
	}
	switch column.Type().Kind() {
	case parquet.Int32, parquet.Int64:
		return ExactNumber
	case parquet.Float:
		return Float32
	case parquet.Double:
		return Float64
	default:
		return Text
	}
}

// NotText is what a column of Bytes that holds identifiers gives for a value that isn't text.
const NotText = "\xff"

// idSpeller keeps binary identifiers whole, which trimming them as text would not.
func idSpeller(kind Kind, plain speller) speller {
	switch kind {
	case FixedBytes:
		return func(text []byte, value parquet.Value) []byte { return hex.AppendEncode(text, value.ByteArray()) }
	case Bytes:
		return func(text []byte, value parquet.Value) []byte {
			if id := value.ByteArray(); !utf8.Valid(id) || bytes.ContainsFunc(id, unicode.IsControl) {
				return append(text, NotText...)
			}
			return plain(text, value)
		}
	default:
		return plain
	}
}

func appendUUID(text []byte, value parquet.Value) []byte {
	id := value.ByteArray()
	for _, size := range []int{4, 2, 2, 2} {
		text, id = append(hex.AppendEncode(text, id[:size]), '-'), id[size:]
	}
	return hex.AppendEncode(text, id)
}

func appendDecimal(text []byte, value parquet.Value, scale int) []byte {
	if value.Kind() == parquet.Int32 || value.Kind() == parquet.Int64 {
		start := len(text)
		if text = appendInteger(text, value); scale > 0 && text[start] != '-' && len(text)-start > scale { // it needs only its point
			text = append(text, '.')
			for at := len(text) - 1; at >= len(text)-scale; at-- {
				text[at], text[at-1] = text[at-1], '.'
			}
			return text
		}
		text = text[:start]
	}
	var buffer [40]byte
	var digits []byte
	if kind := value.Kind(); kind == parquet.Int32 || kind == parquet.Int64 {
		digits = appendInteger(buffer[:0], value)
	} else {
		digits = appendTwosComplement(buffer[:0], value.ByteArray())
	}
	if digits[0] == '-' {
		text, digits = append(text, '-'), digits[1:]
	}
	if scale <= 0 {
		return append(text, digits...)
	}
	whole := max(0, len(digits)-scale)
	if text = append(text, digits[:whole]...); whole == 0 {
		text = append(text, '0')
	}
	text = append(text, '.')
	for range scale - len(digits) {
		text = append(text, '0')
	}
	return append(text, digits[whole:]...)
}

// appendTwosComplement spells a big-endian signed integer of any length.
func appendTwosComplement(text, encoded []byte) []byte {
	var small int64
	if len(encoded) > 0 {
		small = int64(int8(encoded[0])) >> 7
	}
	for _, b := range encoded {
		if small != small<<8>>8 {
			large := new(big.Int).SetBytes(encoded)
			if small < 0 {
				large.Sub(large, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
			}
			return large.Append(text, 10)
		}
		small = small<<8 | int64(b)
	}
	return strconv.AppendInt(text, small, 10)
}
