package schema

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// MaxConceptID is the greatest integer that OMOP's columns can hold. A concept is stored as its ID, so this is the Max of its column.
const MaxConceptID = 1<<31 - 1

// VocabularyTables are the public tables of a dataset that has a Vocabulary.
var VocabularyTables = []string{"concept", "concept_ancestor", "concept_relationship"}

// Vocabulary names the immutable file that holds a dataset's concepts. The file is public, and is too large for the catalog.
type Vocabulary struct {
	// These are zero in a schema file that has just been read, until the file is built from Sources.
	Hash          string `json:"hash" doc:"The SHA-256 of the vocabulary's file, in hexadecimal."`
	Bytes         int64  `json:"bytes"`
	Concepts      int64  `json:"concepts"`
	Ancestors     int64  `json:"ancestors"`
	Relationships int64  `json:"relationships"`

	// Sources has the path of the steward's file for each of the VocabularyTables, or "" for one that is left out.
	Sources [3]string `json:"-"`
}

// IsVocabularyTable reports whether a name is that of one of the dataset's VocabularyTables.
func (d *Dataset) IsVocabularyTable(name string) bool {
	return d.Vocabulary != nil && slices.Contains(VocabularyTables, strings.ToLower(name))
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

// IsBuilt reports whether v names a file.
func (v *Vocabulary) IsBuilt() bool { return hashPattern.MatchString(v.Hash) && v.Bytes > 0 }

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
	for _, name := range VocabularyTables {
		if d.Table(name) != nil || d.Lookup(name) != nil {
			return fmt.Errorf("%s is a table of the vocabulary; give your own another name", name)
		}
	}
	return nil
}
