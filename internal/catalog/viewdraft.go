package catalog

import (
	"sync/atomic"

	"ration/internal/catalog/catalogpb"
	"ration/internal/query/syntax"
)

// A Draft has a transaction's changes of views, which are not yet saved. They lie over the live catalog,
// so the transaction sees what others confirm of any view that it has not changed itself.
type Draft map[viewOwner]*overlay

// An overlay has the changes of one owner's views.
type overlay struct {
	changed map[syntax.ViewName]*SavedView // nil for one that is dropped
	last    atomic.Pointer[overlaid]       // so that the same live views give the same version
}

type overlaid struct{ live, drafted *SavedViews }

// drafts numbers them downwards from the top, so that none has the version of another, or of any saved views.
var drafts atomic.Uint64

// over returns live views with the changes, of which a nil overlay has none.
func (o *overlay) over(live *SavedViews) *SavedViews {
	if o == nil {
		return live
	}
	if last := o.last.Load(); last.live == live {
		return last.drafted
	}
	next := new(SavedViews)
	if live != nil {
		*next = *live
	}
	next.version, next.byName, next.hasDropped = -drafts.Add(1), cloned(next.byName), true
	for name, saved := range o.changed {
		if earlier := next.Named(name.Dataset, name.Name); earlier != nil {
			next.remove(*earlier)
		}
		if saved != nil {
			own := *saved
			own.mayHaveChanged = true
			next.add(own)
		}
	}
	o.last.Store(&overlaid{live, next})
	return next
}

// Len returns the number of views that it holds in memory.
func (d Draft) Len() (count int) {
	for _, o := range d {
		count += len(o.changed) + o.last.Load().drafted.count
	}
	return count
}

// DraftViews returns a user's draft with one more change. It saves nothing.
func (v *View) DraftViews(user *User, change *catalogpb.ChangeViews) (Draft, error) {
	owner := ownerOf(change)
	before := v.viewsOf(user, owner)
	after, err := v.viewsAfter(before, change, -drafts.Add(1))
	if err != nil {
		return nil, err
	}
	next := &overlay{changed: map[syntax.ViewName]*SavedView{}}
	if earlier := user.draft[owner]; earlier != nil {
		next.changed = cloned(earlier.changed)
	}
	if save := change.Save; save != nil {
		name := syntax.ViewName{Dataset: v.DatasetByID(save.Dataset).Schema.Name, Name: save.Name}
		next.changed[name] = after.Named(name.Dataset, name.Name)
	} else {
		for _, saved := range before.All() {
			if after.Named(saved.Dataset, saved.Name) == nil {
				next.changed[syntax.ViewName{Dataset: saved.Dataset, Name: saved.Name}] = nil
			}
		}
	}
	next.last.Store(&overlaid{v.savedViews[owner], after})
	draft := cloned(user.draft)
	draft[owner] = next
	return draft, nil
}

// WithDraft returns a copy of the user who sees a draft, which may be nil.
func (u *User) WithDraft(draft Draft) *User {
	own := *u
	own.draft = draft
	return &own
}
