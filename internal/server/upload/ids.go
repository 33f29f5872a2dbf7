package upload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/ingest"
)

// checkDeclared refuses a sender of whom nobody has said whether its IDs are the other senders'. It goes by no row.
func checkDeclared(dataset *catalog.Dataset, source string) error {
	if dataset.Senders.Admits(source) {
		return nil
	}
	name := dataset.Schema.Name
	if source == "" {
		return stop(apitypes.CodeUndeclaredIDs, "%s has a named source, and nothing says that this file's patient IDs mean the same people as that one's; give --source. "+
			"If they do, and the rows are to have no source, a steward can run: ration source declare %[1]s --unnamed --ids shared", name)
	}
	return stop(apitypes.CodeUndeclaredIDs, "%s has another sender, and nothing says whether an ID from %s means the same person there. If it does, a steward runs "+
		`"ration source declare %[1]s %[2]s --ids shared". If %[2]s numbers its patients by itself, give --ids own`, name, source)
}

// checkIDs refuses a load whose patients may have been hashed as other people.
func (c *candidate) checkIDs(dataset *catalog.Dataset) error {
	if c.undeclared != nil && c.Kind != bucket.ReplaceAll { // see checkFurtherSender
		return c.undeclared
	}
	for _, source := range dataset.Sources {
		owner := dataset.IDsOf(source).Owner
		if c.Kind == bucket.ReplaceAll && owner != "" && !slices.Contains(c.request.WithIDsOf, owner) && dataset.HasFed(int(c.Table), dataset.SourceNumber(source), c.Days) {
			return stop(apitypes.CodeUndeclaredIDs, "a load with no source replaces the rows of %s too, whose patient IDs are not the shared ones; "+
				"keep its rows out of this file, and give them as --with %[1]s=FILE, or --with %[1]s= if it is to have none", source)
		}
	}
	_, err := c.newIDForm(dataset)
	return err
}

// checkFurtherSender is checkDeclared for a replacement with no source, unless that takes the place of stored or lost rows. It then speaks for their senders.
func (t *trial) checkFurtherSender() error {
	takesPlace := t.isStepOfRestore() || slices.ContainsFunc(t.days, func(tally dayTally) bool { return tally.replaced > 0 || tally.isUnread })
	if t.dataset.Senders.HasOnlyOwnIDs() && len(t.request.WithIDsOf) == 0 { // its rows have IDs that none of those senders uses
		takesPlace = false
	}
	if t.Kind != bucket.ReplaceAll || takesPlace || !t.addsRows {
		return nil
	}
	return t.undeclared
}

// checkListedIDs refuses an erasure that doesn't say whose IDs it has, where that matters. It would erase other people, for good.
func checkListedIDs(dataset *catalog.Dataset, source string, request apitypes.EraseRequest) error {
	refuse := func(format string, arguments ...any) error {
		return apitypes.Errorf(http.StatusBadRequest, apitypes.CodeUndeclaredIDs, format, arguments...)
	}
	switch senders := &dataset.Senders; {
	case source != "" && !senders.Knows(source):
		return refuse("%s has no source %s whose IDs are known, so nothing was done; check the name, or declare the source", dataset.Schema.Name, source)
	case source == "" && senders.HasOwnIDs() && !request.SharedIDs:
		return refuse("some sources of %s have patient IDs of their own, so nothing was done; say whose the list has, with --source or --shared-ids", dataset.Schema.Name)
	}
	for _, owner := range dataset.Senders.Owners() {
		if request.Restore && owner != dataset.IDsOf(source).Owner && !slices.Contains(request.WithIDsOf, owner) {
			return refuse("--restore needs all erased patients at once, so nobody was erased; add --with %s=FILE, or --with %[1]s= if nobody with those IDs was erased",
				cmp.Or(owner, apitypes.SharedIDs))
		}
	}
	return nil
}

// checkUsedIDs refuses a list under IDs that no patient has, which would erase nobody. A merge may have given patients the shared IDs.
func checkUsedIDs(dataset *catalog.Dataset, source string, request apitypes.EraseRequest) error {
	if source != "" || request.Restore || !dataset.Senders.HasOnlyOwnIDs() || dataset.Aliases != nil {
		return nil
	}
	return apitypes.Errorf(http.StatusBadRequest, apitypes.CodeUndeclaredIDs,
		"no sender of %s uses the shared IDs, so nothing was done; say whose the list has with --source, or first declare its source", dataset.Schema.Name)
}

// newIDForm returns the form that the load gives its sender's IDs, or nil if that stays as it is. A load may only
// add to the form, since under another one a later load would give the same patients other hashes.
func (c *candidate) newIDForm(dataset *catalog.Dataset) ([]byte, error) {
	var stored, form ingest.IDForm
	ids, text := dataset.IDsOf(c.Source), c.request.IDForm
	_ = json.Unmarshal(ids.Form, &stored) // it has passed this check, or is empty
	isReadable := len(text) == 0 || json.Unmarshal(text, &form) == nil
	switch {
	case ids.Assigned > c.Begun:
		return nil, stop(apitypes.CodeLoadConflict, "%s was given other IDs after this load began, so it changed nothing: run it again", c.Source)
	case bytes.Equal(text, ids.Form) || c.accepts != 0: // a hold has settled the form already
		return nil, nil
	case ids.FormVersion > c.Begun:
		return nil, stop(apitypes.CodeLoadConflict, "another load set the form of the IDs of %s after this one began, so this one changed nothing: run it again", dataset.Schema.Name)
	case isReadable && !form.IsSettled():
		return nil, nil
	case !isReadable || !form.Keeps(stored, dataset.Schema.Unit):
		return nil, stop(apitypes.CodeBadIDForm, "a load may only add to the dataset's form of IDs: use the ration command of this cluster's version")
	case isToken(c.user) && (form.Mixed || stored.IsSettled() && !form.AddsOnlySign(stored)):
		return nil, stop(apitypes.CodeStewardOnly, "the form of IDs concerns the whole dataset, so only a steward may add to it")
	}
	return text, nil
}
