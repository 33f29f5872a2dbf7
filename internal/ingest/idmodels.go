package ingest

import (
	"bytes"
	"slices"
	"strings"

	"ration/internal/ingest/table"
)

// Most IDs are a few fixed letters and a number, and checking and spelling each would be a quarter of reading a file.
// Two that differ only in that number's digits, and have the same padding, get the same verdict from every check. So only the first is checked.

// idModels has, for each length of an ID and of its number, the last ID of that kind that has passed. Longer IDs may be read as hashes or UUIDs.
type idModels [25][25]idModel

type idModel struct {
	prefix  []byte // the letters and the padding, as they are written
	spelled []byte // the whole ID
	kind    table.Kind
}

// identifyQuickly is identify.
func (c *coder) identifyQuickly(written []byte, kind table.Kind) ([]byte, error) {
	if len(written) >= len(c.idModels) || kind > table.ExactNumber {
		return c.identify(written, kind)
	}
	start := 0
	for start < len(written) && written[start]-'1' > 8 {
		start++
	}
	prefix, number := written[:start], written[start:]
	if len(number) == 0 || !allDigits(number) {
		return c.identify(written, kind)
	}
	model := &c.idModels[len(written)][len(number)]
	if model.spelled != nil && model.kind == kind && string(prefix) == string(model.prefix) {
		copy(model.spelled[len(model.spelled)-len(number):], number)
		return model.spelled, c.checkSign(written)
	}
	id, err := c.identify(written, kind)
	letters := bytes.TrimRight(prefix, "0")
	if err == nil && !slices.ContainsFunc(letters, func(b byte) bool { return (b|caseBit)-'a' >= 26 }) &&
		bytes.HasSuffix(id, number) && bytes.EqualFold(bytes.TrimRight(id[:len(id)-len(number)], "0"), letters) &&
		!slices.ContainsFunc(c.plan.forms, form.tellsDigitsApart) && !slices.ContainsFunc(c.plan.guess.forms, form.tellsDigitsApart) {
		*model = idModel{append(model.prefix[:0], prefix...), append(model.spelled[:0], id...), kind}
	}
	return id, err
}

// tellsDigitsApart is true of a form that might fit one number, and not another of the same length and padding.
func (f form) tellsDigitsApart() bool {
	placeholders := 0
	for _, part := range f {
		if part.class != "" {
			placeholders++
		} else if strings.ContainsAny(part.text, "0123456789") {
			return true
		}
	}
	return placeholders > 1
}
