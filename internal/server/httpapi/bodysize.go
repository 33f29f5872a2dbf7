package httpapi

import (
	"bytes"
	"net/http"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"ration/internal/apitypes"
	"ration/internal/server/door"
)

// A body is admitted by its length, but two bytes of a list can decode to a struct of hundreds. So the lists and maps
// of a body may take spareListBytes, and listBytesPerByte for each of its bytes, up to mostListBytes.
// The densest sound body is a lookup of maxBodyBytes whose values are all empty.
const (
	spareListBytes   = 1 << 20
	listBytesPerByte = 6
	mostListBytes    = listBytesPerByte * maxBodyBytes
)

var errLongLists = apitypes.Errorf(http.StatusRequestEntityTooLarge, "body_too_large", "the body's lists have more entries than any request may; shorten them")

// mostTextBytes bounds a text, which a refusal may quote at five times its size, and the catalog may store. Only a definition of ATLAS may be longer.
const mostTextBytes = door.MaxRequestBytes

var errLongText = apitypes.Errorf(http.StatusRequestEntityTooLarge, "body_too_large", "a text or a number in the body is over the limit of %d KiB; shorten it", mostTextBytes>>10)

// weigher reads JSON, and has a refusal once that would take too much memory.
type weigher struct {
	*jsontext.Decoder
	left, longest int // the bytes for the remaining lists, and for any one text
	refusal       error
}

// checkListSizes refuses JSON that would take too much memory in the value into. It leaves bad syntax to the decoder.
func checkListSizes(data []byte, into any) error {
	if len(data) <= firstReadBytes {
		return nil
	}
	w := weigher{left: min(spareListBytes+listBytesPerByte*len(data), mostListBytes), longest: mostTextBytes}
	if _, isDefinition := into.(*apitypes.AtlasRequest); isDefinition {
		w.longest = len(data)
	}
	w.Decoder = jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	w.weighNext(reflect.TypeOf(into))
	return w.refusal
}

// allows reports whether a text of some length is short enough.
func (w *weigher) allows(length int) bool {
	if length > w.longest {
		w.refusal = errLongText
	}
	return w.refusal == nil
}

// weighNext takes what the next value needs, as this Go type, from the bytes that are left. It reports whether to go on.
func (w *weigher) weighNext(goType reflect.Type) bool {
	kind := w.PeekKind()
	if kind != '{' && kind != '[' {
		value, err := w.ReadValue()
		return err == nil && (goType == reflect.TypeFor[[]byte]() || w.allows(len(value))) // nothing quotes bytes
	}
	for goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
		w.left -= int(goType.Size())
	}
	_, err := w.ReadToken()
	for err == nil && w.PeekKind() != '}' && w.PeekKind() != ']' {
		var name string
		if kind == '{' {
			token, err := w.ReadToken()
			if name = token.String(); err != nil || !w.allows(len(name)) {
				return false
			}
		}
		member := memberType(goType, strings.ToLower(strings.ToUpper(name)))
		if goType.Kind() != reflect.Struct {
			w.left -= int(member.Size())
		}
		if w.left < 0 {
			w.refusal = errLongLists
		}
		if w.refusal != nil || !w.weighNext(member) {
			return false
		}
	}
	_, err = w.ReadToken()
	return err == nil
}
