package syntax

import (
	"crypto/sha256"
	"slices"
	"strings"
)

// MaxViewBytes bounds the definitions of all the views that one query reads.
const MaxViewBytes = 192 << 10

// A View is a saved query. A name in it that has no dataset is one of its Dataset's.
type View struct {
	Dataset string `json:"dataset"`
	Name    string `json:"name"`
	SQL     string `json:"sql"`
}

// Views returns those that a name can mean. The dataset is empty if the query does not give one.
// The reader is the view whose definition has the name, and is zero for the statement itself. A nil Views has none.
type Views func(reader View, dataset, name string) []View

// Find returns those that a name in a statement itself can mean.
func (v Views) Find(dataset, name string) []View { return v.FindFor(View{}, dataset, name) }

// FindFor calls v, unless that is nil.
func (v Views) FindFor(reader View, dataset, name string) []View {
	if v == nil {
		return nil
	}
	return v(reader, dataset, name)
}

// Within returns those of a dataset.
func (v Views) Within(only string) Views {
	return func(reader View, dataset, name string) []View {
		if name == todayName {
			return v.Find(dataset, name)
		} else if dataset != "" && dataset != only {
			return nil
		}
		return v.FindFor(reader, only, name)
	}
}

// With adds a view, which hides any others of its name.
func (v Views) With(view View) Views {
	return func(reader View, dataset, name string) []View {
		if name == view.Name {
			return Among([]View{view}).Find(dataset, name)
		}
		return v.FindFor(reader, dataset, name)
	}
}

// Among returns the Views of a list.
func Among(list []View) Views {
	if list == nil {
		return nil
	}
	return func(_ View, dataset, name string) (found []View) {
		for _, view := range list {
			if view.Name == name && (dataset == "" || dataset == view.Dataset) {
				found = append(found, view)
			}
		}
		return found
	}
}

// A Path returns the dataset of a name that a statement itself writes with none, or nothing to leave that to the name.
// The offset is the name's.
type Path func(name string, offset int) (dataset string)

// An Expanded is a view that a statement reads, and the offset of its definition in Select.SQL.
type Expanded struct {
	View
	Offset int
}

// expansion has the views that the parser has met in a statement.
type expansion struct {
	find Views
	path Path // may be nil
	// text is the statement's, and then each view's name and definition, with a zero byte before each. No query
	// has such a byte. Offsets count in this text, so a refusal can tell in which definition its place is.
	text string
	// views and commons are in the order in which their definitions ended, so each reads only earlier ones.
	views   []Expanded
	commons []*Common
	open    []View
	named   []string // by the statement itself
	digests []byte
	bytes   int
}

const textSeparator = "\x00"

// view returns the WITH query that stands for a name, or nil if the name is not a view's.
func (p *parser) view(source *FromItem) *Common {
	x := &p.expansion
	var reader View
	if len(x.open) > 0 {
		reader = x.open[len(x.open)-1]
	}
	found := x.find.FindFor(reader, source.Dataset, source.Alias)
	switch {
	case len(found) == 0 || found[0].IsToday():
		return nil
	case len(found) > 1 && found[0].Dataset == found[1].Dataset:
		Refuse(AmbiguousName, source.Offset, "you and the project each have a view named %s: drop yours, with a DROP VIEW that names no project", source.Alias)
	case len(found) > 1:
		Refuse(AmbiguousName, source.Offset, "you have views of this name in %s and %s: name one, as in FROM %[1]s.%[3]s", found[0].Dataset, found[1].Dataset, source.Alias)
	case slices.Contains(x.open, found[0]):
		Refuse(Unsupported, source.Offset, "the view %s reads itself: replace it with one that does not", source.Alias)
	}
	if len(x.open) == 0 && !slices.Contains(x.named, source.Alias) {
		x.named = append(x.named, source.Alias)
	}
	if known := slices.IndexFunc(x.views, func(e Expanded) bool { return e.View == found[0] }); known >= 0 {
		return x.commons[known]
	}
	if x.bytes += len(found[0].SQL); x.bytes > MaxViewBytes {
		Refuse(TooLong, source.Offset, "a query's views may have %d bytes in all: read fewer of them, or shorten their lists", MaxViewBytes)
	}
	return p.expand(found[0])
}

// expand parses a view's definition, apart from the WITH queries and the windows of the query that reads it.
func (p *parser) expand(view View) *Common {
	x, outer := &p.expansion, p.input
	x.open = append(x.open, view)
	x.text += textSeparator + view.Name + textSeparator
	start := len(x.text)
	x.text += view.SQL

	p.input, p.flat = input{tokens: lexFrom(x.text, start), dataset: view.Dataset}, false
	p.deepen()
	common := &Common{Name: view.Name, Query: p.wholeQuery()}
	p.depth--
	digest := digestOf(p.tokens)
	p.input = outer

	x.open, x.digests = x.open[:len(x.open)-1], append(x.digests, digest[:]...)
	x.views, x.commons = append(x.views, Expanded{view, start}), append(x.commons, common)
	return common
}

// checkNames refuses a name that is a table in one definition and a view in another. A job keeps one definition for each name.
func (x *expansion) checkNames(tables []*FromItem) {
	for _, view := range x.views {
		if slices.ContainsFunc(tables, func(t *FromItem) bool { return t.Table == view.Name && t.Dataset == view.Dataset }) {
			Refuse(AmbiguousName, Nowhere, "this query reads your view %s, and a view of the project that reads the table %[1]s: "+
				"give your view another name", view.Name)
		}
	}
}

// addTo makes the views part of a statement.
func (x *expansion) addTo(statement *Select) {
	if statement.SQL = x.text; x.views != nil {
		x.checkNames(statement.Tables)
		statement.Views, statement.Definitions = x.commons, x.views
		statement.NamedViews, statement.With = x.named, slices.Concat(x.commons, statement.With)
		statement.Digest = sha256.Sum256(append(x.digests, statement.Digest[:]...))
	}
}

// partAt returns the one query of an expansion's text that has an offset, with that offset within it. The view is empty for the statement itself.
func partAt(text string, offset int) (view, sql string, within int) {
	before := strings.Split(text[:offset], textSeparator)
	rest, _, _ := strings.Cut(text[offset:], textSeparator)
	if len(before) > 1 {
		view = before[len(before)-2]
	}
	start := before[len(before)-1]
	return view, start + rest, len(start)
}
