package catalog

import (
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
	"ration/internal/query/syntax"
)

// A viewOwner is a user or a project, by ID.
type viewOwner struct {
	user    uint32
	project uint64
}

func ownerOf(change *catalogpb.ChangeViews) viewOwner {
	if change.Project != 0 {
		return viewOwner{project: change.Project}
	}
	return viewOwner{user: change.User}
}

// savedViewList has the SavedViews of a View.
type savedViewList struct {
	savedViews map[viewOwner]*SavedViews
	viewOrders map[uint32]*viewOrder // by user
}

// InProject returns the user as a request that names a project has them: they read its views beside their own, and change only its.
// The name may be empty.
func (u *User) InProject(name string) *User {
	if u.project == name {
		return u
	}
	own := *u
	own.project = name
	return &own
}

// ProjectName returns what InProject was given.
func (u *User) ProjectName() string { return u.project }

// A Scope has the views that a user's query can read.
type Scope struct {
	Own, Projects *SavedViews
}

// ViewsFor returns a user's scope. It has a project's views only if they are a member.
func (v *View) ViewsFor(user *User) Scope {
	scope := Scope{Own: v.viewsOf(user, viewOwner{user: user.ID})}
	if user.project != "" {
		if project := v.ProjectNamed(user.project); project != nil && project.Has(user) {
			scope.Projects = v.viewsOf(user, viewOwner{project: project.ID})
		}
	}
	return scope
}

func (v *View) viewsOf(user *User, owner viewOwner) *SavedViews {
	return user.draft[owner].over(v.savedViews[owner])
}

// A ScopeVersion changes whenever its Scope does. It is zero if there have never been any views in that.
type ScopeVersion struct{ own, projects uint64 }

// Version returns the scope's.
func (s Scope) Version() ScopeVersion { return ScopeVersion{s.Own.Version(), s.Projects.Version()} }

// Finder returns the views for the parser, or nil if there have never been any.
// Neither owner's hides the other's: if their definitions of a name differ, it finds both, and the parser refuses the query.
// A name in a project's view means none of the user's own, so that view is the same for all members.
func (s Scope) Finder() syntax.Views {
	own, projects := s.Own.Finder(), s.Projects.Finder()
	if projects == nil {
		return own
	}
	return func(reader syntax.View, dataset, name string) []syntax.View {
		found := projects.Find(dataset, name)
		if s.Projects.Named(reader.Dataset, reader.Name) != nil {
			return found
		}
		for _, view := range own.Find(dataset, name) {
			if !slices.Contains(found, view) {
				found = append(found, view)
			}
		}
		return found
	}
}

// All returns the project's views, and then those of the user's own that have other names.
func (s Scope) All() []SavedView {
	own := slices.DeleteFunc(s.Own.All(), func(saved SavedView) bool { return s.Projects.Named(saved.Dataset, saved.Name) != nil })
	return append(s.Projects.All(), own...)
}

// MayHaveChanged is false only if a view's name has never had another definition in the scope.
func (s Scope) MayHaveChanged(view syntax.View) bool {
	isSaved := false
	for _, views := range []*SavedViews{s.Own, s.Projects} {
		if saved := views.Named(view.Dataset, view.Name); saved != nil && saved.mayHaveChanged || saved == nil && views != nil && views.hasDropped {
			return true
		} else if saved != nil {
			isSaved = true
		}
	}
	return !isSaved
}

// NewViewChange returns a change that is yet to be filled in: of the views of a user's project, or else of their own.
func (v *View) NewViewChange(user *User) (*catalogpb.ChangeViews, error) {
	change := &catalogpb.ChangeViews{User: user.ID}
	if user.project == "" {
		return change, nil
	}
	project := v.ProjectNamed(user.project)
	if project == nil || !project.Has(user) {
		return nil, notInProject(user.project)
	}
	change.Project, change.ProjectName = project.ID, project.Name
	return change, nil
}

func notInProject(name string) error {
	return refuse(CodeUnknownProject, "You are in no project named %.80q. List yours with: ration project list", name)
}

// ChangeViews makes some changes of a user's views, all or none. The caller has checked each definition.
// The ID is the one that a client chose, if any.
func (c *Catalog) ChangeViews(ctx context.Context, user *User, id string, steps []*catalogpb.ChangeViews) (version uint64, err error) {
	view, change := c.View(), &catalogpb.ChangeViews{User: user.ID, Steps: steps}
	if len(steps) == 1 {
		change = proto.CloneOf(steps[0])
	}
	if view.Allows(Release070) {
		change.RequestId = id
	}
	return c.obey(ctx, user.Name, view, &catalogpb.Entry{Change: &catalogpb.Entry_ChangeViews{ChangeViews: change}})
}

func (v *draft) changeViews(id []byte, change *catalogpb.ChangeViews) error {
	owners := cloned(v.savedViews)
	for _, step := range stepsOf(change) {
		next, err := v.viewsAfter(owners[ownerOf(step)], step, v.Version)
		if err != nil {
			return err
		}
		owners[ownerOf(step)] = next
	}
	v.savedViews = owners
	if change.RequestId != "" {
		v.viewOrders = cloned(v.viewOrders)
		v.viewOrders[change.User] = &viewOrder{hashOf(string(id)), v.Version, v.viewOrders[change.User]}
	}
	return nil
}

// A viewOrder is one of a user's changes of views that had an ID, and leads to their earlier ones.
type viewOrder struct {
	id      subjectHash
	version uint64
	earlier *viewOrder
}

// ViewsChangedBy returns what an order of a user has changed, and at which version. That is 0 if the view lacks the order.
func (c *localCopy) ViewsChangedBy(view *View, user *User, order Order) (steps []*catalogpb.ChangeViews, version uint64, _ error) {
	id := sha256.Sum256(order.ID) // as obey makes it
	wanted := hashOf(string(id[:]))
	for made := view.viewOrders[user.ID]; made != nil; made = made.earlier {
		if made.id == wanted {
			entries, err := c.log().after(made.version-1, 1)
			if err != nil || len(entries) == 0 {
				return nil, 0, err
			}
			return stepsOf(decodeEntry(entries[0]).GetChangeViews()), made.version, nil
		}
	}
	return nil, 0, nil
}

// StillHas reports whether the views that a change names are as it left them.
func (v *View) StillHas(change *catalogpb.ChangeViews) bool {
	views := v.savedViews[ownerOf(change)]
	if save := change.Save; save != nil {
		saved := views.Named(v.DatasetByID(save.Dataset).Schema.Name, save.Name)
		return saved != nil && saved.SQL == save.Sql
	}
	exists := func(name *catalogpb.ViewName) bool { return views.Finder().Find(name.Dataset, name.Name) != nil }
	return !slices.ContainsFunc(change.Drop.Names, exists)
}

func (v *View) viewsAfter(views *SavedViews, change *catalogpb.ChangeViews, version uint64) (*SavedViews, error) {
	if change.Project != 0 {
		if err := v.checkProjectsViews(views, change); err != nil {
			return nil, err
		}
	}
	return views.after(change, v.DatasetByID(change.GetSave().GetDataset()), version, v.logBytesOf(change))
}

// checkProjectsViews keeps the meaning of a project's views the same for all of its members.
func (v *View) checkProjectsViews(views *SavedViews, change *catalogpb.ChangeViews) error {
	project, save := v.ProjectByID(change.Project), change.Save
	switch {
	case project == nil || !slices.Contains(project.Members, change.User):
		return notInProject(change.ProjectName)
	case project.State != apitypes.ProjectOpen:
		return refuse(CodeInvalid, "the project %s is not open, so its views stay as they are", project.Name)
	case save == nil:
		return nil
	case save.Dataset != project.Dataset:
		return refuse(CodeInvalid, "the project %s is for %s, and this view is of another dataset", project.Name, v.DatasetByID(project.Dataset).Schema.Name)
	case v.DatasetsWith(save.Name) != nil: // even one that only other members can see
		return refuse(CodeViewExists, "a project's view can't be named %s: choose another name", save.Name)
	}
	for _, name := range save.Reads {
		if views.Named(v.DatasetByID(project.Dataset).Schema.Name, name) == nil {
			return refuse(CodeUnknownView, "%s is not a view of the project %s, so its other members can't read it: save that for the project first", name, project.Name)
		}
	}
	return nil
}
