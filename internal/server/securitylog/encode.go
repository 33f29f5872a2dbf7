package securitylog

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// mostFieldBytes has room for any path that the API accepts.
const mostFieldBytes = 400

// clip copies what it cuts, so that the queue doesn't keep the rest.
func clip(text string) string {
	if len(text) > mostFieldBytes {
		return text[:mostFieldBytes] + "…"
	}
	return text
}

// mostBytesOf bounds the length of an event's line.
func mostBytesOf(event Event) int64 {
	const otherFieldsBytes, escapeBytes = 192, len(`\u0000`)
	size := otherFieldsBytes + len(event.Code)
	for _, text := range [...]string{event.User, event.Address, event.ForwardedFor, event.Request, event.SQL} {
		size += len(text)
		for _, b := range []byte(text) {
			if b == '"' || b == '\\' || b == '\n' {
				size++
			} else if b < ' ' || b > '~' {
				size += escapeBytes - 1
			}
		}
	}
	return int64(size)
}

// tokenLike matches most or all of a token of Ration's, even once SQL has lowered its case, and a provider's.
var tokenLike = regexp.MustCompile(`ration_(?:[A-Z2-7]{12,}|[a-z2-7]{26,})|ey[Jj][\w-]{8,}\.[\w.-]{8,}`)

func withoutTokens(text string) string {
	if !strings.Contains(text, "ration_") && !strings.Contains(text, "eyJ") && !strings.Contains(text, "eyj") {
		return text
	}
	return tokenLike.ReplaceAllLiteralString(text, "[token]")
}

// An encoder writes events as JSON lines that are safe to show on a terminal.
type encoder struct{ bytes.Buffer }

func (e *encoder) add(event Event) {
	event.ForwardedFor, event.Request, event.SQL = withoutTokens(event.ForwardedFor), withoutTokens(event.Request), withoutTokens(event.SQL)
	start, out := e.Len(), json.NewEncoder(e)
	out.SetEscapeHTML(false) // so that a search finds SQL as it was typed
	_ = out.Encode(event)    // its types can't fail
	isHidden := func(r rune) bool { return r >= unicode.MaxASCII && !unicode.IsPrint(r) }
	if !bytes.ContainsFunc(e.Bytes()[start:], isHidden) {
		return
	}
	line := string(e.Bytes()[start:])
	e.Truncate(start)
	for _, r := range line {
		if !isHidden(r) {
			e.Write(utf8.AppendRune(e.AvailableBuffer(), r))
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(e, `\u%04x`, unit)
		}
	}
}
