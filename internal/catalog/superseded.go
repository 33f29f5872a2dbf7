package catalog

import (
	"fmt"
	"slices"

	"ration/internal/schema"
)

// A schemaLog is a dataset's schema as it was created, and each update's patch. It takes no more memory than
// the log does, so the rows of earlier revisions' lookups are kept only here.
type schemaLog struct {
	created []byte
	patches [][]byte
}

// then returns the log after one more update of the schema that has this text.
func (l schemaLog) then(text, patch []byte) schemaLog {
	if l.created == nil {
		l.created = text
	}
	l.patches = append(slices.Clip(l.patches), slices.Clone(patch))
	return l
}

// beforeLast reads the revision that the last update replaced.
func (l schemaLog) beforeLast() *schema.Dataset {
	text, revision := l.created, new(schema.Dataset)
	var err error
	for _, patch := range l.patches[:len(l.patches)-1] {
		if text, err = applyPatch(text, patch); err != nil {
			break
		}
	}
	if err == nil {
		err = revision.UnmarshalJSON(text)
	}
	if err != nil {
		panic(fmt.Errorf("a revision that was read once is unreadable: %w", err))
	}
	return revision
}
