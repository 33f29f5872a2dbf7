package table

import "golang.org/x/text/transform"

// Quoting names a way of quoting the fields of CSV.
type Quoting string

// The ways. The zero Quoting is RFC 4180's, which writes a mark inside a field twice.
const (
	BackslashQuotes Quoting = "backslash" // \" and \\ inside a field, as Spark and MySQL write
	NoQuotes        Quoting = "none"      // the mark is an ordinary character
)

// unescaper rewrites BackslashQuotes as RFC 4180's. It leaves other escapes, such as \N, alone.
type unescaper struct{ transform.NopResetter }

func (unescaper) Transform(to, from []byte, atEnd bool) (written, read int, err error) {
	for read < len(from) {
		plain, taken := from[read:read+1], 1
		switch {
		case from[read] != '\\':
		case read+1 == len(from):
			if !atEnd {
				return written, read, transform.ErrShortSrc
			}
		case from[read+1] == '"':
			plain, taken = []byte(`""`), 2
		case from[read+1] == '\\':
			taken = 2
		}
		if written+len(plain) > len(to) {
			return written, read, transform.ErrShortDst
		}
		written, read = written+copy(to[written:], plain), read+taken
	}
	return written, read, nil
}
