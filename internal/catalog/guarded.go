package catalog

import (
	"context"

	"ration/internal/catalog/catalogpb"
)

// A change is guarded if it comes with an Order, and plain if it does not. A plain change does not say
// when it was made, so it may be older than any change in the log. It may therefore set a setting for
// the first time, and never again. For example, once Ada has had a limit, it may set Bob's, but not Ada's.

// CodeGuardNeeded refuses such a plain change.
const CodeGuardNeeded = "guard_needed"

type settingsKey struct{}

// Setting returns a context for a change that sets the settings with these names. The names are
// stored and shown to people, as in "the limit of ada in visits", so a setting keeps its name for good.
func Setting(ctx context.Context, names ...string) context.Context {
	return context.WithValue(ctx, settingsKey{}, names)
}

// CheckMadeSince refuses a request that may be older than a version, which is 0 if its subject has never changed. It is for those
// that act outside the catalog before they change it, such as by giving up what is lost. A late one would meet a second loss.
// isRecorded says that the request is a retry, whose own change the view has.
func (c *localCopy) CheckMadeSince(ctx context.Context, view *View, version uint64, subject string) (isRecorded bool, _ error) {
	switch order, guarded := ctx.Value(orderKey{}).(Order); {
	case guarded && (order.Seen < version || order.Seen > view.Version):
		refusal := errOvertaken(subject)
		return c.unlessApplied(ctx, view, refusal) == nil, refusal
	case !guarded && version != 0:
		return false, errGuardNeeded(subject)
	}
	return false, nil
}

// A firmness says what a change has done to a setting.
type firmness uint8

const (
	addedTo firmness = iota + 1 // by a plain change that gave a user one more token, which another such cannot undo
	setPlainly
	setGuarded
)

func firmnessOf(entry *catalogpb.Entry) firmness {
	switch token := entry.GetAddToken(); {
	case entry.Guarded:
		return setGuarded
	case token != nil && !token.Replace:
		return addedTo
	}
	return setPlainly
}

// guardedSettings has the firmest change that each setting has had, by its name.
type guardedSettings map[string]firmness

func (g guardedSettings) note(entry *catalogpb.Entry) {
	for _, name := range entry.Sets {
		g[name] = max(g[name], firmnessOf(entry))
	}
}

// check lets every revocation pass: a late one costs a new token, but a refused one leaves a leaked token valid.
// A restatement passes too, since it can undo nothing.
// Replicas of release 0.4.0 protect only what a guarded change has set.
func (g guardedSettings) check(proposal *catalogpb.Entry, view *View) error {
	if proposal.Guarded || proposal.GetRevokeTokens() != nil || proposal.GetRestate() != nil {
		return nil
	}
	for _, name := range proposal.Sets {
		if both := max(g[name], firmnessOf(proposal)); g[name] == setGuarded || g[name] != 0 && both > addedTo && view.Allows(Release050) {
			return errGuardNeeded(name)
		}
	}
	return nil
}

func errGuardNeeded(setting string) error {
	return refuse(CodeGuardNeeded, "this request may be older than the last change to %s, so it changed nothing: if it is still wanted, "+
		"send it with ?change=ID&seen=VERSION, where ID is any new name and VERSION is from GET /v1/catalog", setting)
}
