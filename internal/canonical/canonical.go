// Package canonical writes JSON in the one form that Ration hashes and signs:
// no spaces, numbers in plain decimals without trailing zeros, and only quotes,
// backslashes and control characters escaped. A verifier can rebuild that form
// from a reply that has been through any other JSON library.
package canonical

import "strconv"

// AppendString appends text, which must be valid UTF-8, as a JSON string.
func AppendString(json []byte, text string) []byte {
	const hex = "0123456789abcdef"
	json = append(json, '"')
	for _, c := range []byte(text) {
		switch {
		case c == '"' || c == '\\':
			json = append(json, '\\', c)
		case c < ' ':
			json = append(json, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		default:
			json = append(json, c)
		}
	}
	return append(json, '"')
}

// AppendFloat appends the fewest digits that read back as a finite value.
func AppendFloat(json []byte, value float64) []byte {
	if value == 0 {
		return append(json, '0') // never -0
	}
	return strconv.AppendFloat(json, value, 'f', -1, 64)
}
