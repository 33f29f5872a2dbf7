package httpapi

import (
	"bytes"
	"net/http"
	"reflect"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"ration/internal/apitypes"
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

// checkListSizes refuses JSON that would take too much memory in the value into. It leaves bad syntax to the decoder.
func checkListSizes(data []byte, into any) error {
	if len(data) <= firstReadBytes {
		return nil
	}
	left := min(spareListBytes+listBytesPerByte*len(data), mostListBytes)
	decoder := jsontext.NewDecoder(bytes.NewBuffer(data), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if weighNext(decoder, reflect.TypeOf(into), &left); left < 0 {
		return errLongLists
	}
	return nil
}

// weighNext takes what the decoder's next value needs, as this Go type, from the bytes that are left. It reports whether to go on.
func weighNext(decoder *jsontext.Decoder, goType reflect.Type, left *int) bool {
	kind := decoder.PeekKind()
	if kind != '{' && kind != '[' {
		return decoder.SkipValue() == nil
	}
	for goType.Kind() == reflect.Pointer {
		goType = goType.Elem()
		*left -= int(goType.Size())
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != '}' && decoder.PeekKind() != ']' {
		var name jsontext.Token
		if kind == '{' {
			if name, err = decoder.ReadToken(); err != nil {
				return false
			}
		}
		member := memberType(goType, strings.ToLower(strings.ToUpper(name.String())))
		if goType.Kind() != reflect.Struct {
			*left -= int(member.Size())
		}
		if *left < 0 || !weighNext(decoder, member, left) {
			return false
		}
	}
	_, err = decoder.ReadToken()
	return err == nil
}
