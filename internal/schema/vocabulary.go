package schema

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"

	"go.yaml.in/yaml/v3"

	"ration/internal/vocabulary"
)

// MaxConceptID is the Max of a Concept's column, since a concept is stored as its ID.
const MaxConceptID = vocabulary.MaxID

// VocabularyTables are the public tables of a dataset that has a Vocabulary.
var VocabularyTables = vocabulary.Names

// Vocabulary names the immutable file that holds a dataset's concepts. The file is public, and is too large for the catalog.
type Vocabulary struct {
	// These are zero in a schema file that has just been read, until the file is built from Sources.
	Pieces        []string `json:"pieces" doc:"The SHA-256 of each 16 MiB of the vocabulary's file, in hexadecimal."`
	Bytes         int64    `json:"bytes"`
	Concepts      int64    `json:"concepts"`
	Ancestors     int64    `json:"ancestors"`
	Relationships int64    `json:"relationships"`
	Lacks         []string `json:"lacks,omitempty" doc:"The columns that the steward's files did not have, such as concept.invalid_reason."`

	// Sources has the path of the steward's file for each of the VocabularyTables, or "" for one that is left out.
	Sources [3]string `json:"-"`

	opener atomic.Pointer[func() *vocabulary.File]
}

// PieceBytes is the size of each piece of a vocabulary's file but the last. The file is sent and stored in such pieces.
const PieceBytes = 16 << 20

const mostPieces = 1024

// Hash names the whole file. It is zero if there is no vocabulary.
func (v *Vocabulary) Hash() (hash [sha256.Size]byte) {
	if v == nil {
		return hash
	}
	return sha256.Sum256([]byte(strings.Join(v.Pieces, "")))
}

// Has reports whether the steward's files had a column. A vocabulary that release 0.6.0 built seems to have them all.
func (v *Vocabulary) Has(table, column string) bool {
	return !slices.Contains(v.Lacks, table+"."+column)
}

func (v *Vocabulary) equals(other *Vocabulary) bool {
	return v.Hash() == other.Hash() && (v == nil || slices.Equal(v.Lacks, other.Lacks))
}

// Attach tells File where to find the file. open returns nil while there is no sound copy.
func (v *Vocabulary) Attach(open func() *vocabulary.File) { v.opener.Store(&open) }

// File returns the open file, or vocabulary.ErrUnavailable.
func (v *Vocabulary) File() (*vocabulary.File, error) {
	if open := v.opener.Load(); open != nil {
		if file := (*open)(); file != nil {
			return file, nil
		}
	}
	return nil, vocabulary.ErrUnavailable
}

// IsPublicTable reports whether a name is that of a lookup, or of a table of the vocabulary.
func (d *Dataset) IsPublicTable(name string) bool {
	return d.Lookup(name) != nil || d.IsVocabularyTable(name)
}

// PublicTables returns all such names.
func (d *Dataset) PublicTables() (names []string) {
	for _, lookup := range d.Lookups {
		names = append(names, lookup.Name)
	}
	for _, name := range VocabularyTables {
		if d.IsVocabularyTable(name) {
			names = append(names, name)
		}
	}
	return names
}

// IsVocabularyTable reports whether a name is that of one of the dataset's VocabularyTables.
func (d *Dataset) IsVocabularyTable(name string) bool {
	name = strings.ToLower(name)
	return d.Vocabulary != nil && slices.Contains(VocabularyTables, name) && !slices.Contains(d.hiddenVocabulary, name)
}

func (p *parser) vocabulary(node *yaml.Node) *Vocabulary {
	if node == nil {
		return nil
	}
	fields, v := p.fields(node, "vocabulary", VocabularyTables[0], strings.Join(VocabularyTables[1:], " ")), &Vocabulary{}
	for i, table := range VocabularyTables {
		if v.Sources[i] = p.text(fields[table]); v.Sources[i] != "" && p.beside != nil {
			v.Sources[i] = p.beside(v.Sources[i])
		}
	}
	return v
}

var hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// IsPieceName reports whether a text can be among a vocabulary's Pieces.
func IsPieceName(text string) bool { return hashPattern.MatchString(text) }

// IsBuilt reports whether v names a file.
func (v *Vocabulary) IsBuilt() bool {
	return v.Bytes > 0 && len(v.Pieces) <= mostPieces && int64(len(v.Pieces)) == (v.Bytes-1)/PieceBytes+1 &&
		!slices.ContainsFunc(v.Pieces, func(name string) bool { return !IsPieceName(name) })
}

func (d *Dataset) validateVocabulary() error {
	if d.Vocabulary == nil {
		for table, column := range d.Columns() {
			if column.Type == Concept {
				return fmt.Errorf("column %s is a concept, which needs a vocabulary; add one, as in vocabulary: {concept: CONCEPT.csv}", d.NameOf(table, column))
			}
		}
		return nil
	}
	if !d.Vocabulary.IsBuilt() && d.Vocabulary.Sources[0] == "" {
		return errors.New("the vocabulary names no file; create the dataset with `ration dataset create`")
	}
	if len(d.PublicTables()) > MaxTables {
		return fmt.Errorf("a dataset may have %d lookups, and the vocabulary counts as %d", MaxTables, len(VocabularyTables))
	}
	for _, name := range VocabularyTables {
		if d.Table(name) != nil || d.Lookup(name) != nil {
			return fmt.Errorf("%s is a table of the vocabulary; give your own another name", name)
		}
	}
	return nil
}
