package ingest

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A dataset that declares no form of IDs takes it from its first load, if all of that load's IDs are
// numbers, UUIDs or long hashes with the same fixed text around them, as P17 and P204 are.

// A sighting is the first ID of some outline in a load that has to settle the form.
type sighting struct {
	written, spelled []byte
	line             int64
	in               *layout
}

// sightings are listed by outline. An ID's outline is its own strictest form, with a 0 before
// the width of a padded number: that of P017 is P<digits:03>.
type sightings map[string]sighting

const declareForm = `declare the form of the IDs, with id_form in the schema's unit or with --id-form; "ration dataset draft" proposes one`

// sight notes the outline of an ID, and refuses one that only a declared form can take.
func (c *coder) sight(written, spelled []byte, isBytes bool, line int64) error {
	const mostOutlines = 1000
	id, outline := plainText(written), c.outline[:0]
	if !c.ids.folds || !isBytes && len(id) < uuidDigits && isNumber(spelled) {
		id = spelled
	}
	if isNumber(id) {
		id = bytes.TrimPrefix(id, []byte("-"))
	} else if isBraced(id) && c.ids.folds {
		id = id[1 : len(id)-1]
	}
	var width int
	for ; len(id) > 0; id = id[width:] {
		switch width = span(id, hexLetters); {
		case startsWithUUID(id) && (formPart{class: "uuid"}).hasItsCase(id[:uuidBytes], c.ids.folds):
			width, outline = uuidBytes, append(outline, "<uuid>"...)
		case width == uuidDigits && c.ids.folds:
			outline = append(outline, "<uuid>"...)
		case (width >= uuidDigits || isBytes && width > 0 && c.ids.folds) && (formPart{class: "hex"}).hasItsCase(id[:width], c.ids.folds):
			outline = append(strconv.AppendInt(append(outline, "<hex:"...), int64(width), 10), '>')
		case id[0]-'0' <= 9:
			if width, outline = span(id, 0), append(outline, "<digits:"...); id[0] == '0' {
				outline = append(outline, '0')
			}
			outline = append(strconv.AppendInt(outline, int64(width), 10), '>')
		default:
			width, outline = 1, append(outline, id[0])
		}
	}
	if c.outline = outline; c.sightings[string(outline)].line == 0 {
		c.sightings[string(outline)] = sighting{bytes.Clone(written), bytes.Clone(spelled), line, c.layout}
		if len(c.sightings) > mostOutlines || !plainOutline.Match(outline) || bytes.Contains(bytes.ToLower(outline), []byte("xxx")) {
			return errors.New("which is no plain number or UUID; correct the export if the IDs may be masked, or else " + declareForm)
		}
	}
	return nil
}

var plainOutline = regexp.MustCompile(`^([\pL _/:-]*<(uuid|hex:\d+|digits:\d+)>)+\pL*$`)

func (s sightings) merge(other sightings) {
	for outline, seen := range other {
		if mine, found := s[outline]; !found || seen.in == mine.in && seen.line < mine.line {
			s[outline] = seen
		}
	}
}

// defaultForm returns the form of a dataset that declares none. It is the first outline, in which a number may have any length
// if it is the only one, has one digit, or is the first that is seen with several lengths. A moved hyphen changes two.
func defaultForm(outlines []string, folds bool) (text string) {
	forms, varied := parseForms(strings.Join(outlines, "|")), false
	for i, part := range forms[0] {
		differs := slices.ContainsFunc(forms, func(other form) bool { return i < len(other) && other[i].width != part.width })
		isPadded := slices.ContainsFunc(forms, func(other form) bool { return i < len(other) && strings.Contains(other[i].text, ":0") })
		if part.class == "digits" && (differs && !varied || part.width == 1 && !differs || strings.Count(outlines[0], "<") == 1 && (folds || !isPadded)) {
			part.text = "<number>"
		}
		text, varied = text+strings.Replace(part.text, ":0", ":", 1), varied || differs
	}
	return text
}
