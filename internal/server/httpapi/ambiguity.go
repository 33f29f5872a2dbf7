package httpapi

import (
	"bytes"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Go's parsers settle an ambiguous request in silence. For example, encoding/json reads
// {"rho": 1, "RHO": 900} as 900, and URL.Query drops "change=a;seen=7". The checks here refuse such requests.

// checkNames refuses JSON in which any object has a name twice. The names of a struct's fields are the same
// in any letter case, and a map's keys are not. The caller has already decoded data into the value into.
func checkNames(data []byte, into any) error {
	if hasPlainNames(data) {
		return nil
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return checkNamesOfNext(decoder, reflect.TypeOf(into))
}

// hasPlainNames spares a job's body a second parse. It takes valid JSON, and is true only if that has a few
// names, which all differ and are made of lower-case letters and underscores. A name is the text before a colon.
func hasPlainNames(data []byte) bool {
	const mostNames = 16
	names := make([][]byte, 0, mostNames)
	var text []byte
	for at := 0; at < len(data); at++ {
		switch data[at] {
		case '"':
			start := at + 1
			for at = start; data[at] != '"'; at++ {
				if data[at] == '\\' {
					at++
				}
			}
			text = data[start:at]
		case ':':
			isPlain := !bytes.ContainsFunc(text, func(r rune) bool { return r != '_' && (r < 'a' || r > 'z') })
			if !isPlain || len(names) == mostNames || slices.ContainsFunc(names, func(name []byte) bool { return bytes.Equal(name, text) }) {
				return false
			}
			names = append(names, text)
		}
	}
	return true
}

// checkNamesOfNext reads the decoder's next value, which has this Go type.
func checkNamesOfNext(decoder *jsontext.Decoder, goType reflect.Type) error {
	kind := decoder.PeekKind()
	if _, err := decoder.ReadToken(); err != nil || kind != '{' && kind != '[' {
		return err
	}
	for goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
	}
	names := map[string]bool{}
	for decoder.PeekKind() != '}' && decoder.PeekKind() != ']' {
		var name string
		if kind == '{' {
			token, err := decoder.ReadToken()
			if err != nil {
				return err
			}
			if name = token.String(); goType.Kind() != reflect.Map {
				name = strings.ToLower(strings.ToUpper(name))
			}
			if names[name] {
				return badRequest("repeated_field", "the body has %.80q twice in one object; give it once", name)
			}
			names[name] = true
		}
		var inner reflect.Type // a number or a text needs none
		if next := decoder.PeekKind(); next == '{' || next == '[' {
			inner = memberType(goType, name)
		}
		if err := checkNamesOfNext(decoder, inner); err != nil {
			return err
		}
	}
	_, err := decoder.ReadToken()
	return err
}

// memberType returns the type of a container's elements, or of the struct's field that has this name in JSON.
func memberType(container reflect.Type, name string) reflect.Type {
	if kind := container.Kind(); kind == reflect.Map || kind == reflect.Slice || kind == reflect.Array {
		return container.Elem()
	}
	if container.Kind() == reflect.Struct {
		for _, field := range reflect.VisibleFields(container) {
			if tag, _, _ := strings.Cut(field.Tag.Get("json"), ","); tag == name {
				return field.Type
			}
		}
	}
	return reflect.TypeFor[any]()
}

// checkQuery refuses a query string of which the route's handler would miss or misread a part.
func (r *route) checkQuery(text string) error {
	given, err := url.ParseQuery(text)
	if err != nil {
		return badRequest("bad_parameter", "the query string cannot be read (%.80v); write it as name=value&name=value", err)
	}
	for name, values := range given {
		known := parameter{name: "wait"} // which every route takes
		if index := slices.IndexFunc(r.query, func(p parameter) bool { return strings.EqualFold(p.name, name) }); index >= 0 {
			known = r.query[index]
		} else if !strings.EqualFold(known.name, name) {
			if r.refusesUnknownParameters {
				return badRequest("bad_parameter", "the parameter %.80q is not known; check its spelling against %s", name, openAPIPath)
			}
			continue
		}
		if name != known.name || len(values) > 1 {
			return badRequest("bad_parameter", "give the parameter %s once, and in lower case", known.name)
		}
		if _, isSwitch := known.example.(bool); isSwitch && values[0] != "true" && values[0] != "false" {
			return badRequest("bad_parameter", "the parameter %s must be true or false", name)
		}
	}
	return nil
}
