package ingest

import (
	"bytes"
	"slices"
	"strings"

	"ration/internal/ingest/table"
)

// Most IDs are a few fixed letters and a number, and checking and spelling each would be a quarter of reading a file.
// Two that differ only in that number's digits, and have no padding, get the same verdict from every check. So only the first is checked.

// idModels has, for each length, the last ID of that kind that has passed. Longer IDs may be read as hashes or UUIDs.
type idModels [25]idModel

type idModel struct {
	letters []byte // as they are written
	spelled []byte // the whole ID
	kind    table.Kind
}

// isPlainNumber is false for padding.
func isPlainNumber(text []byte) bool { return len(text) > 0 && text[0] != '0' && allDigits(text) }

// identifyQuickly is identify.
func (c *coder) identifyQuickly(written []byte, kind table.Kind) ([]byte, error) {
	if len(written) >= len(c.idModels) || kind > table.ExactNumber {
		return c.identify(written, kind)
	}
	model := &c.idModels[len(written)]
	if number, found := bytes.CutPrefix(written, model.letters); found && model.spelled != nil && model.kind == kind && isPlainNumber(number) {
		copy(model.spelled[len(model.letters):], number)
		return model.spelled, nil
	}
	id, err := c.identify(written, kind)
	letters := bytes.TrimRight(written, "0123456789")
	if err == nil && isPlainNumber(written[len(letters):]) && !slices.ContainsFunc(letters, func(b byte) bool { return (b|caseBit)-'a' >= 26 }) &&
		bytes.EqualFold(id, written) && !slices.ContainsFunc(c.plan.forms, form.tellsDigitsApart) && !slices.ContainsFunc(c.plan.guess.forms, form.tellsDigitsApart) {
		*model = idModel{append(model.letters[:0], letters...), append(model.spelled[:0], id...), kind}
	}
	return id, err
}

// tellsDigitsApart is true of a form that might fit one unpadded number, and not another of the same length.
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
