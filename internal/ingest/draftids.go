package ingest

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding"

	"ration/internal/ingest/table"
)

var idWords = regexp.MustCompile(`[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|[\pL\pN]+`)

// proposeIDForm returns the unit's id_form setting for a draft, or "" if the file's first IDs need none or have no
// one form. A schema is public, so the proposal has only their punctuation, and the lengths and classes of their words.
func proposeIDForm(path, header string, named encoding.Encoding) string {
	ids := firstIDs(path, header, named)
	fixedText := func(id string) string { return strings.ToLower(runOfDigits.ReplaceAllString(id, "")) }
	if !slices.ContainsFunc(ids, func(id string) bool { return fixedText(id) != fixedText(ids[0]) }) {
		return ""
	}
	allFit := func(text string, word func(id string) string) bool {
		parsed := parseForms(text)[0]
		return !slices.ContainsFunc(ids, func(id string) bool { return !parsed.matches([]byte(word(id)), true, false) })
	}
	position := -1
	proposal := idWords.ReplaceAllStringFunc(ids[0], func(first string) string {
		position++
		for _, class := range []string{"<uuid>", "<digits:N>", "<number>", "<hex:N>", "<letters>", "<alnum:N>", "<letters><number>", "<base62:N>"} {
			part := strings.Replace(class, "N", fmt.Sprint(len(first)), 1)
			if allFit(part, func(id string) string {
				return append(idWords.FindAllString(id, -1), make([]string, position+1)...)[position]
			}) {
				return part
			}
		}
		return "?"
	})
	if proposal == "<uuid>" || strings.ContainsAny(ids[0], "<>|") || !allFit(proposal, func(id string) string { return id }) {
		return ""
	}
	return fmt.Sprintf(", id_form: %q", proposal)
}

// firstIDs returns a few hundred IDs from near the start of a file.
func firstIDs(path, header string, named encoding.Encoding) (ids []string) {
	if info, err := os.Stat(path); err != nil || header == "" || !info.IsDir() && !info.Mode().IsRegular() {
		return nil // a pipe can't be read again
	}
	file, err := table.Open(path, table.Options{Encoding: named, Wanted: []string{header}, ID: header, Multiline: true})
	if err != nil {
		return nil
	}
	defer file.Close()
	var once sync.Once
	_ = file.Scan(context.Background(), func() func(*table.Batch) error {
		return func(batch *table.Batch) error {
			once.Do(func() {
				for _, id := range batch.Columns[0] {
					if !isBlank(id) {
						ids = append(ids, string(id))
					}
				}
			})
			return io.EOF // one batch is enough
		}
	})
	return ids
}
