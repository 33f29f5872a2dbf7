package canonical

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/valyala/fastjson"

	"ration/internal/day"
	"ration/internal/privacy"
)

// Reader reads one JSON object at a time, however it is spelled. It keeps the
// first fault that it meets in the object and gives zero values for what is
// faulty, so a caller checks Err once.
type Reader struct {
	parser fastjson.Parser
	keys   [][]byte
	err    error
}

// Value is a part of the object that a Reader read last. It may be absent.
type Value struct {
	reader *Reader
	name   string
	value  *fastjson.Value
}

// Read starts on a new object. Earlier values become invalid.
func (r *Reader) Read(json []byte) Value {
	value, err := r.parser.ParseBytes(json)
	if r.err = nil; err != nil || value.Type() != fastjson.TypeObject {
		r.err = errors.New("it is not a JSON object")
		return Value{reader: r}
	}
	r.refuseRepeatedKeys(value)
	return Value{reader: r, value: value}
}

// Err returns the first fault since Read.
func (r *Reader) Err() error { return r.err }

// refuseRepeatedKeys exists because libraries differ on which value counts.
func (r *Reader) refuseRepeatedKeys(value *fastjson.Value) {
	for _, element := range value.GetArray() {
		r.refuseRepeatedKeys(element)
	}
	if object := value.GetObject(); object != nil {
		r.keys = r.keys[:0]
		object.Visit(func(key []byte, _ *fastjson.Value) { r.keys = append(r.keys, key) })
		slices.SortFunc(r.keys, bytes.Compare)
		if len(slices.CompactFunc(r.keys, bytes.Equal)) != object.Len() {
			r.err = errors.New("it has the same key twice")
		}
		object.Visit(func(_ []byte, member *fastjson.Value) { r.refuseRepeatedKeys(member) })
	}
}

func (v Value) require(ok bool, what string) bool {
	if !ok && v.reader.err == nil {
		v.reader.err = fmt.Errorf("its %s is not %s", v.name, what)
	}
	return ok
}

func (v Value) is(kind fastjson.Type) bool { return v.value != nil && v.value.Type() == kind }

// Get returns a member of an object.
func (v Value) Get(name string) Value { return Value{v.reader, name, v.value.Get(name)} }

// Remove takes a member out of an object.
func (v Value) Remove(name string) { v.value.Del(name) }

// Fields counts an object's fields.
func (v Value) Fields() int {
	if !v.is(fastjson.TypeObject) {
		return 0
	}
	return v.value.GetObject().Len()
}

// Present reports whether v is there and is not null.
func (v Value) Present() bool { return v.value != nil && !v.is(fastjson.TypeNull) }

// True reports whether v is the literal true.
func (v Value) True() bool { return v.is(fastjson.TypeTrue) }

// List returns the elements of an array.
func (v Value) List() (elements []Value) {
	v.require(v.is(fastjson.TypeArray), "a list")
	for _, element := range v.value.GetArray() {
		elements = append(elements, Value{v.reader, v.name, element})
	}
	return elements
}

// Text returns a string.
func (v Value) Text() string {
	v.require(v.is(fastjson.TypeString), "a string")
	return string(v.value.GetStringBytes())
}

// Hash returns 32 bytes that are written in hexadecimal.
func (v Value) Hash() (hash [32]byte) {
	text := v.value.GetStringBytes()
	if v.require(len(text) == 2*len(hash), "64 hexadecimal digits") {
		_, err := hex.Decode(hash[:], text)
		v.require(err == nil, "64 hexadecimal digits")
	}
	return hash
}

// Day returns a date.
func (v Value) Day() day.Day {
	date, err := day.Parse(v.Text())
	v.require(err == nil, "a date")
	return date
}

// Days returns the range between an object's members from and to.
func (v Value) Days() day.Range {
	days := day.Range{First: v.Get("from").Day(), Last: v.Get("to").Day()}
	v.Get("from").require(days.Len() > 0, "on or before its to")
	return days
}

// Rho returns an amount that is written as a string.
func (v Value) Rho() privacy.Rho {
	amount, err := privacy.ParseRho(v.Text())
	v.require(err == nil, "an amount of rho")
	return amount
}

// Whole returns a number from 0 that fits in so many bits.
func (v Value) Whole(bits int) uint64 {
	var buffer [32]byte
	whole, err := strconv.ParseUint(string(v.number(buffer[:0])), 10, bits)
	if err != nil { // as for 3.0
		whole, err = strconv.ParseUint(string(AppendFloat(buffer[:0], v.Float())), 10, bits)
	}
	v.require(err == nil, "a whole number in range")
	return whole
}

// Float returns the float64 that is nearest to a number.
func (v Value) Float() float64 {
	var buffer [32]byte
	float, err := strconv.ParseFloat(string(v.number(buffer[:0])), 64)
	if !v.require(err == nil && !math.IsNaN(float) && !math.IsInf(float, 0), "a finite number") {
		return 0
	}
	return float
}

// number appends a number as it is spelled, and nothing for any other value.
func (v Value) number(text []byte) []byte {
	if v.is(fastjson.TypeNumber) {
		return v.value.MarshalTo(text)
	}
	return text
}

// Append appends v in canonical form, with objects' keys in order. Every number
// that Ration hashes is a float64 in its fewest digits, so none is lost here.
func (v Value) Append(json []byte) []byte {
	switch {
	case !v.Present():
		return append(json, "null"...)
	case v.is(fastjson.TypeString):
		return AppendString(json, string(v.value.GetStringBytes()))
	case v.is(fastjson.TypeNumber):
		return AppendFloat(json, v.Float())
	case v.is(fastjson.TypeArray):
		json = append(json, '[')
		for i, element := range v.value.GetArray() {
			json = Value{v.reader, v.name, element}.Append(appendComma(json, i))
		}
		return append(json, ']')
	case v.is(fastjson.TypeObject):
		type member struct {
			key   []byte
			value *fastjson.Value
		}
		members := make([]member, 0, 8)
		v.value.GetObject().Visit(func(key []byte, value *fastjson.Value) { members = append(members, member{key, value}) })
		slices.SortFunc(members, func(a, b member) int { return bytes.Compare(a.key, b.key) })
		json = append(json, '{')
		for i, m := range members {
			json = Value{v.reader, v.name, m.value}.Append(append(AppendString(appendComma(json, i), string(m.key)), ':'))
		}
		return append(json, '}')
	}
	return v.value.MarshalTo(json)
}

func appendComma(json []byte, index int) []byte {
	if index > 0 {
		return append(json, ',')
	}
	return json
}
