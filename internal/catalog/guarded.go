package catalog

import (
	"context"

	"ration/internal/catalog/catalogpb"
)

// A change is guarded if it comes with an Order, and plain if it does not. A plain change does not say
// when it was made, so it may be older than any change in the log. It is therefore refused if it would
// overwrite a setting that a guarded change has set. For example, once a guarded change has set Ada's
// limit, a plain one may still set Bob's, but not Ada's.

// CodeGuardNeeded refuses such a plain change.
const CodeGuardNeeded = "guard_needed"

type settingsKey struct{}

// Setting returns a context for a change that sets the settings with these names. The names are
// stored and shown to people, as in "the limit of ada in visits", so a setting keeps its name for good.
func Setting(ctx context.Context, names ...string) context.Context {
	return context.WithValue(ctx, settingsKey{}, names)
}

// guardedSettings has the name of each setting that a guarded change has set.
type guardedSettings map[string]bool

func (g guardedSettings) note(entry *catalogpb.Entry) {
	if entry.Guarded {
		for _, name := range entry.Sets {
			g[name] = true
		}
	}
}

// check lets every revocation pass: a late one costs a new token, but a refused one leaves a leaked token valid.
func (g guardedSettings) check(proposal *catalogpb.Entry) error {
	if proposal.Guarded || proposal.GetRevokeTokens() != nil {
		return nil
	}
	for _, name := range proposal.Sets {
		if g[name] {
			return refuse(CodeGuardNeeded, "this request may be older than the last change to %s, so it changed nothing: if it is still wanted, "+
				"send it with ?change=ID&seen=VERSION, where ID is any new name and VERSION is from GET /v1/catalog", name)
		}
	}
	return nil
}
