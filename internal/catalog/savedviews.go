package catalog

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"unique"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
	"ration/internal/query/syntax"
)

// The codes of refusals to change a saved view.
const (
	CodeViewExists   = "view_exists"
	CodeUnknownView  = "unknown_view"
	CodeViewInUse    = "view_in_use"
	CodeTooManyViews = "too_many_views"
)

const (
	// MaxSavedViews bounds the views that one analyst or project has at a time.
	MaxSavedViews = 2000
	// The log keeps every change for good, so one analyst's changes may have maxViewLogBytes in all. Each counts as at least leastViewLogBytes.
	maxViewLogBytes, leastViewLogBytes = 64 << 20, 1 << 10
	// Every node remembers each name that was ever saved or dropped, so each counts as nameLogBytes more.
	nameLogBytes = 512
)

var savedViewName = regexp.MustCompile(`^[\pL_][\pL\pM\pN_]{0,62}$`)

// A SavedView is a query that an analyst has named. journal/views.md says how jobs use it.
type SavedView struct {
	syntax.View
	// mayHaveChanged is false only if its name has never had another definition.
	mayHaveChanged bool
	// text lets the catalog's replica and the node's own copy share the memory of SQL.
	text unique.Handle[string]

	datasetID uint32
	reads     []string // the names of the views that it reads itself, which are of the same dataset
}

// SavedViews are one analyst's, or one project's. A nil *SavedViews is that of an owner who has never had any.
type SavedViews struct {
	// version is that of their last change.
	version    uint64
	byName     map[string][]SavedView // with at most one for each dataset
	count      int
	bytes      int64 // of memory
	logBytes   int
	hasDropped bool
}

// Version returns that of the last change, or 0.
func (s *SavedViews) Version() uint64 {
	if s == nil {
		return 0
	}
	return s.version
}

// Finder returns the views for the parser. It is nil if there have never been any.
func (s *SavedViews) Finder() syntax.Views {
	if s == nil {
		return nil
	}
	return func(_ syntax.View, dataset, name string) (found []syntax.View) {
		for _, saved := range s.byName[name] {
			if dataset == "" || dataset == saved.Dataset {
				found = append(found, saved.View)
			}
		}
		return found
	}
}

// Named returns nil if there is no such view.
func (s *SavedViews) Named(dataset, name string) *SavedView {
	if s == nil {
		return nil
	}
	if i := slices.IndexFunc(s.byName[name], func(saved SavedView) bool { return saved.Dataset == dataset }); i >= 0 {
		return &s.byName[name][i]
	}
	return nil
}

// All returns the views in order of their names.
func (s *SavedViews) All() (all []SavedView) {
	if s == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		all = append(all, s.byName[name]...)
	}
	return all
}

// after returns a changed copy. The dataset is that of a view to be saved.
func (s *SavedViews) after(change *catalogpb.ChangeViews, dataset *Dataset, version uint64, logBytes int) (*SavedViews, error) {
	next := new(SavedViews)
	if s != nil {
		*next = *s
	}
	next.version, next.byName = version, cloned(next.byName)
	next.logBytes += max(leastViewLogBytes, logBytes)
	if change.Save != nil {
		return next, next.save(dataset, change.Save)
	}
	return next, next.drop(change.Drop)
}

// logBytesOf returns what a change leaves in the catalog for good.
func (v *View) logBytesOf(change *catalogpb.ChangeViews) int {
	if !v.Allows(Release070) {
		return len(change.GetSave().GetSql())
	}
	return proto.Size(change) + nameLogBytes*len(viewNames(change))
}

func cloned[K comparable, V any](m map[K]V) map[K]V {
	own := make(map[K]V, len(m)+1)
	maps.Copy(own, m)
	return own
}

func (s *SavedViews) save(dataset *Dataset, change *catalogpb.SaveView) error {
	if dataset == nil || dataset.IsDeleted() {
		return refuse(CodeUnknownDataset, "the view's dataset has been deleted")
	}
	text := unique.Make(change.Sql)
	saved := SavedView{syntax.View{Dataset: dataset.Schema.Name, Name: change.Name, SQL: text.Value()}, s.hasDropped, text, dataset.ID, change.Reads}
	earlier := s.Named(saved.Dataset, saved.Name)
	switch {
	case !savedViewName.MatchString(saved.Name):
		return refuse(CodeInvalid, "a view's name has up to 63 letters, digits and underscores, and does not start with a digit")
	case earlier != nil && !change.Replace && earlier.SQL != saved.SQL:
		return refuse(CodeViewExists, "there is already a view named %s: write CREATE OR REPLACE VIEW, or choose another name", saved.Name)
	case earlier == nil && s.count == MaxSavedViews:
		return refuse(CodeTooManyViews, "an analyst or a project may have %d views: drop some", MaxSavedViews)
	case s.logBytes > maxViewLogBytes:
		return refuse(CodeTooManyViews, "an analyst or a project may save %d MiB of definitions in all: write the query with WITH", maxViewLogBytes>>20)
	}
	for _, name := range saved.reads {
		if s.Named(saved.Dataset, name) == nil {
			return unknownView(name)
		}
	}
	if earlier != nil {
		saved.mayHaveChanged = earlier.mayHaveChanged || earlier.SQL != saved.SQL
		s.remove(*earlier)
	}
	s.add(saved)
	return nil
}

func (s *SavedViews) drop(change *catalogpb.DropViews) error {
	var dropped []SavedView
	for _, name := range change.GetNames() {
		switch found := s.Finder().Find(name.Dataset, name.Name); {
		case len(found) > 1:
			return refuse(CodeInvalid, "you have views named %s in %s and %s: name one, as in DROP VIEW %[2]s.%[1]s", name.Name, found[0].Dataset, found[1].Dataset)
		case len(found) == 1:
			dropped = append(dropped, *s.Named(found[0].Dataset, name.Name))
			s.remove(dropped[len(dropped)-1])
		case !change.IfExists:
			return unknownView(name.Name)
		}
	}
	if dropped == nil && s.logBytes > maxViewLogBytes { // any other drop needs a view, so their number is bounded
		return refuse(CodeTooManyViews, "there is no such view, and you may make no more changes that drop nothing")
	}
	readers := map[syntax.ViewName][]SavedView{}
	for _, saved := range s.All() {
		for _, name := range saved.reads {
			read := syntax.ViewName{Dataset: saved.Dataset, Name: name}
			readers[read] = append(readers[read], saved)
		}
	}
	for i := 0; i < len(dropped); i++ {
		for _, reader := range readers[syntax.ViewName{Dataset: dropped[i].Dataset, Name: dropped[i].Name}] {
			if !change.Cascade {
				return refuse(CodeViewInUse, "the view %s reads %s: drop that first, or add CASCADE", reader.Name, dropped[i].Name)
			}
			if s.Named(reader.Dataset, reader.Name) != nil {
				s.remove(reader)
				dropped = append(dropped, reader)
			}
		}
	}
	s.hasDropped = s.hasDropped || dropped != nil
	return nil
}

// add puts a view in a copy of byName, whose lists it leaves as they are.
func (s *SavedViews) add(saved SavedView) {
	s.count, s.bytes = s.count+1, s.bytes+bytesOfView(saved.SQL)
	s.byName[saved.Name] = append(slices.Clip(s.byName[saved.Name]), saved)
}

// remove takes a view from a copy of byName, whose lists it leaves as they are.
func (s *SavedViews) remove(gone SavedView) {
	s.count, s.bytes = s.count-1, s.bytes-bytesOfView(gone.SQL)
	left := slices.DeleteFunc(slices.Clone(s.byName[gone.Name]), func(saved SavedView) bool { return saved.datasetID == gone.datasetID })
	if s.byName[gone.Name] = left; len(left) == 0 {
		delete(s.byName, gone.Name)
	}
}

// dropViewsOf drops everybody's views of a dataset that has been deleted.
func (v *draft) dropViewsOf(dataset uint32) {
	v.savedViews = cloned(v.savedViews)
	for owner, own := range v.savedViews {
		next := *own
		next.byName, next.version, next.hasDropped = cloned(own.byName), v.Version, true
		for _, saved := range own.All() {
			if saved.datasetID == dataset {
				next.remove(saved)
			}
		}
		if next.count < own.count {
			v.savedViews[owner] = &next
		}
	}
}

func unknownView(name string) error {
	return refuse(CodeUnknownView, `you have no view named %.80q: "ration view list" shows yours`, name)
}

// viewSubjects names the views that a change is about. Two of one name count as one, since a drop need not give a dataset.
func viewSubjects(entry *catalogpb.Entry) (subjects []string) {
	for _, step := range stepsOf(entry.GetChangeViews()) {
		owner := entry.Actor
		if step.GetProject() != 0 {
			owner = "the project " + step.ProjectName
		}
		for _, name := range viewNames(step) {
			subjects = append(subjects, "the view "+name+" of "+owner)
		}
	}
	return subjects
}

// requestSubject is empty unless an entry changes views under an ID that its client chose.
func requestSubject(entry *catalogpb.Entry) string {
	change := entry.GetChangeViews()
	if change.GetRequestId() == "" {
		return ""
	}
	return fmt.Sprintf("the request %q of user %d", change.RequestId, change.User)
}

// stepsOf returns the changes that one is made of. Each saves a view, or drops some.
func stepsOf(change *catalogpb.ChangeViews) []*catalogpb.ChangeViews {
	if len(change.GetSteps()) > 0 {
		return change.Steps
	}
	return []*catalogpb.ChangeViews{change}
}

func viewNames(change *catalogpb.ChangeViews) (names []string) {
	if change.GetSave() != nil {
		return []string{change.Save.Name}
	}
	for _, name := range change.GetDrop().GetNames() {
		names = append(names, name.Name)
	}
	return names
}
