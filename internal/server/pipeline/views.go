package pipeline

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/canonical"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/query"
	"ration/internal/query/syntax"
)

// resolve gives a request the definitions of the views that it reads, and every later step uses those. See journal/views.md.

// parse reads a request that has been resolved, or a stored job's. The sharer may be nil.
func parse(request apitypes.JobRequest, sharer query.Sharer) (*query.Statement, error) {
	return query.ParseSharing(request.SQL, syntax.Among(request.Views), sharer)
}

// ErrViewsChanged turns back a request whose pinned views are no longer those that it reads. Nothing has been charged.
var ErrViewsChanged error = &catalog.Error{Code: catalog.CodeStale, Message: "a view changed while this query was read: send it again"}

// parseFor reads a user's query with their views as they are, and with the request's date for CURRENT_DATE.
// It returns the definitions that it has met, even with an error.
func parseFor(
	view *catalog.View, user *catalog.User, request apitypes.JobRequest, sharer query.Sharer,
) (_ *query.Statement, met []syntax.View, _ error) {
	find := view.ViewsFor(user).Finder()
	if find == nil && len(request.Pinned) == 0 && !syntax.MayReadClock(request.SQL) {
		statement, err := query.ParseSharing(request.SQL, nil, sharer)
		return statement, nil, err
	}
	find = find.On(cmp.Or(request.Today, Today()).String())
	hasChanged := false
	statement, err := query.ParseSharing(request.SQL, func(reader syntax.View, dataset, name string) []syntax.View {
		found := find(reader, dataset, name)
		for i, saved := range found {
			if at := slices.IndexFunc(request.Pinned, func(p apitypes.PinnedView) bool { return p.Saved == saved }); at >= 0 {
				found[i] = request.Pinned[at].Local
			} else if request.Pinned != nil && isSaved(saved) {
				hasChanged = true
			}
			if !slices.Contains(met, found[i]) {
				met = append(met, found[i])
			}
		}
		return found
	}, sharer)
	isGone := func(p apitypes.PinnedView) bool { return !slices.Contains(met, p.Local) }
	if hasChanged || err == nil && slices.ContainsFunc(request.Pinned, isGone) {
		return nil, nil, ErrViewsChanged
	}
	return statement, met, err
}

// digestOfPins is empty for a request that has none.
func digestOfPins(request apitypes.JobRequest) string {
	if request.Pinned == nil {
		return ""
	}
	views := []syntax.View{}
	for _, pin := range request.Pinned {
		views = append(views, pin.Saved, pin.Local)
	}
	return digestOfViews(views)
}

// requestOf returns the request that identityOf wrote.
func requestOf(text []byte) (apitypes.JobRequest, error) {
	var stored struct {
		apitypes.JobRequest
		Definitions []syntax.View `json:"views"`
	}
	err := json.Unmarshal(text, &stored)
	stored.Views = stored.Definitions
	return stored.JobRequest, err
}

// appendViews appends a list of views as canonical JSON.
func appendViews(text []byte, views []syntax.View) []byte {
	text = append(text, '[')
	for i, view := range views {
		if i > 0 {
			text = append(text, ',')
		}
		text = canonical.AppendString(append(text, `{"dataset":`...), view.Dataset)
		text = canonical.AppendString(append(text, `,"name":`...), view.Name)
		text = append(canonical.AppendString(append(text, `,"sql":`...), view.SQL), '}')
	}
	return append(text, ']')
}

// digestOfViews is empty if there are none.
func digestOfViews(views []syntax.View) string {
	if views == nil {
		return ""
	}
	return fmt.Sprintf("%x", sha256.Sum256(appendViews(nil, views)))
}

// prepareCurrent is prepareWith, under views that no confirmed change has replaced, and with an open end at the last day whose load was confirmed.
func (pl *planner) prepareCurrent(ctx context.Context, view *catalog.View, user *catalog.User, request apitypes.JobRequest) (prepared, error) {
	p, err := pl.prepareWith(ctx, view, user, request)
	if !p.followsLoads && !slices.ContainsFunc(p.asked.Views, isSaved) {
		return p, err
	}
	var days day.Range // a change waits for every shard, so that of any day can vouch for it
	if p.Plan != nil {
		days = p.Days
	}
	if doubt := pl.Accounts.ConfirmDays(ctx, user, days); doubt != nil {
		return prepared{resolved: resolved{asked: p.asked}}, doubt
	}
	now, reader := pl.Catalog.View(), user.InProject(request.Project)
	if now.ViewsFor(reader).Version() != view.ViewsFor(reader).Version() || p.followsLoads && now.Version != view.Version {
		return pl.prepareWith(ctx, now, user, request)
	}
	return p, err
}

func hasHadViews(view *catalog.View, user *catalog.User) bool {
	return view.ViewsFor(user) != catalog.Scope{}
}

func isSaved(v syntax.View) bool { return !v.IsToday() }

// viewsMayHaveChanged reports whether a resolved request may have been sent before with other definitions.
func viewsMayHaveChanged(view *catalog.View, user *catalog.User, asked apitypes.JobRequest) bool {
	return slices.ContainsFunc(asked.Views, func(read syntax.View) bool {
		return isSaved(read) && view.ViewsFor(user.InProject(asked.Project)).MayHaveChanged(read)
	})
}
