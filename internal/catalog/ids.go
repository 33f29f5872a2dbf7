package catalog

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"ration/internal/bucket"
	"ration/internal/catalog/catalogpb"
)

// Two senders' patient 17 may be one person or two, and no row shows which. So from a dataset's second sender on, a steward
// declares whether a sender uses the dataset's shared IDs, or IDs that some source owns. An owner's IDs are hashed under a key
// of their own, so nothing after the hash knows of owners. journal/whose-ids.md has the options.
//
// A sender is a source, or all loads that name none. Their name is empty, and they always use the shared IDs.

// IDs are one way of naming patients.
type IDs struct {
	Owner   string // the source that gives them out, in lower case. It is empty for the shared IDs.
	HashKey []byte // secret
	Form    []byte // an ingest.IDForm in JSON, or empty; secret
	// FormVersion is the catalog version that set Form, and Assigned the last that moved the sender to these IDs.
	FormVersion, Assigned uint64
}

// Senders says whose IDs each of a dataset's senders uses. Its maps are shared with older Views, and their keys are in lower case.
type Senders struct {
	// sharesByDefault says that a sender who was not declared uses the shared IDs.
	sharesByDefault bool
	known           map[string]sender // those that were declared, or have sent a load
	ownForms        map[string]IDs    // by owner, with only Form and FormVersion
	lastAssigned    uint64            // the greatest of the senders' assigned
}

type sender struct {
	name, owner string
	// follows is the key of the source whose IDs it was last declared to use, or empty.
	follows string
	// declared is the version of its first declaration, or 0. assigned is that of the last which changed its owner.
	declared, assigned uint64
	hasSent            bool
}

// IDsOf returns the IDs that a sender uses.
func (d *Dataset) IDsOf(source string) IDs {
	known := d.Senders.known[strings.ToLower(source)]
	ids := IDs{HashKey: d.HashKey, Form: d.IDForm, FormVersion: d.IDFormVersion}
	if known.owner != "" {
		key := hmac.New(sha256.New, d.HashKey)
		key.Write([]byte("the IDs of the source " + known.owner))
		ids = d.Senders.ownForms[known.owner]
		ids.HashKey = key.Sum(nil)
	}
	ids.Owner, ids.Assigned = known.owner, known.assigned
	return ids
}

func (d *Dataset) setIDForm(owner string, form []byte, version uint64) {
	switch {
	case len(form) == 0:
	case owner == "":
		d.IDForm, d.IDFormVersion = form, version
	default:
		d.Senders.ownForms = withKey(d.Senders.ownForms, owner, IDs{Form: form, FormVersion: version})
	}
}

// Knows reports whether a sender was declared, or has sent a load.
func (s *Senders) Knows(source string) bool {
	_, found := s.known[strings.ToLower(source)]
	return found
}

// Admits reports whether it is settled whose IDs a sender uses. Only a dataset's first sender needs no declaration.
func (s *Senders) Admits(source string) bool {
	return s.sharesByDefault || s.Knows(source) || len(s.known) == 0
}

// HasOnlyOwnIDs reports whether there are senders, and none of them uses the shared IDs.
func (s *Senders) HasOnlyOwnIDs() bool {
	return len(s.known) > 0 && !s.sharesByDefault && !slices.Contains(s.Owners(), "")
}

// Owners lists, in order, the owners of all IDs that some sender uses. The empty name stands for the shared IDs.
func (s *Senders) Owners() (owners []string) {
	for _, known := range s.known {
		owners = append(owners, known.owner)
	}
	slices.Sort(owners)
	return slices.Compact(owners)
}

// HasOwnIDs reports whether some source doesn't use the shared IDs.
func (s *Senders) HasOwnIDs() bool {
	return slices.ContainsFunc(s.Owners(), func(owner string) bool { return owner != "" })
}

// Names lists the named senders that are known, in order.
func (s *Senders) Names() (names []string) {
	for _, key := range slices.Sorted(maps.Keys(s.known)) {
		if key != "" {
			names = append(names, s.known[key].name)
		}
	}
	return names
}

// assignments spells out who doesn't use the shared IDs.
func (s *Senders) assignments() (text string) {
	for _, key := range slices.Sorted(maps.Keys(s.known)) {
		if owner := s.known[key].owner; owner != "" {
			text += key + "=" + owner + " "
		}
	}
	return text
}

// isSendersOwn is false for a load that replaces the rows of other senders, as a restore does. Such a load admits nobody.
func (v *View) isSendersOwn(d *Dataset, kind bucket.Kind, source string) bool {
	if kind != bucket.ReplaceAll || !v.Allows(Release060) || d.Senders.Admits(source) {
		return true
	}
	return !v.Allows(Release070) && d.Senders.HasOnlyOwnIDs() // as release 0.6.0 applied it
}

// noteSent records a sender's load.
func (s *Senders) noteSent(source string) {
	key := strings.ToLower(source)
	if known := s.known[key]; !known.hasSent {
		known.name, known.hasSent = cmp.Or(known.name, source), true
		s.known = withKey(s.known, key, known)
	}
}

// keepEarlierSenders lets the datasets that had several senders before release 0.6.0 go on with shared IDs.
func (v *draft) keepEarlierSenders() {
	for _, dataset := range v.Datasets() {
		senders := len(dataset.Sources)
		if dataset.Senders.Knows("") {
			senders++
		}
		if senders > 1 {
			_ = v.alterDataset(dataset.Schema.Name, func(d *Dataset) error { d.Senders.sharesByDefault = true; return nil }) // it exists
		}
	}
}

// An IDDeclaration is a steward's word on whose IDs some senders use.
type IDDeclaration struct {
	Sources []string // the empty name stands for the loads that name no source
	// With Own each has its own IDs, and with Like those of that source. With neither they use the shared IDs.
	Own  bool
	Like string
	// Others gives the shared IDs to every sender that is not declared, also to later ones.
	Others bool
}

// DeclareIDs records a declaration. A sender's IDs can change only until some of them are stored.
func (c *Catalog) DeclareIDs(ctx context.Context, actor, dataset string, declared IDDeclaration) error {
	if err := checkSourceCount(declared.Sources); err != nil {
		return err
	}
	change := &catalogpb.DeclareIDs{Dataset: dataset, Sources: declared.Sources, Own: declared.Own, Like: declared.Like, Others: declared.Others}
	if view := c.View(); !view.Allows(Release070) && view.Dataset(dataset) != nil { // the log doesn't check strictly yet
		tried := *view.Dataset(dataset)
		if err := tried.declareIDs(view.Version+1, change, true); err != nil {
			return err
		}
	}
	return c.order(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_DeclareIds{DeclareIds: change}})
}

// declareIDs applies a declaration. Without isStrict, it accepts all that release 0.6.0 did.
func (d *Dataset) declareIDs(version uint64, change *catalogpb.DeclareIDs, isStrict bool) error {
	s := &d.Senders
	if change.Like != "" && !s.Knows(change.Like) {
		return refuse(CodeInvalid, "%s has no source %s whose IDs are known: declare that one first", d.Schema.Name, change.Like)
	}
	common, next := s.known[strings.ToLower(change.Like)].owner, map[string]sender{}
	maps.Copy(next, s.known)
	for _, name := range change.Sources {
		key, owner := strings.ToLower(name), common
		if change.Own {
			owner = key
		}
		if name != "" || change.Own || owner != "" {
			if err := CheckSourceName(name); err != nil {
				return err
			}
		}
		known := next[key]
		if known.owner != owner {
			if err := d.checkMovable(known); err != nil {
				return err
			}
			known.owner, known.assigned, s.lastAssigned = owner, version, version
		}
		known.name, known.declared = cmp.Or(known.name, name), cmp.Or(known.declared, version)
		known.follows = strings.ToLower(change.Like)
		next[key] = known
	}
	if err := cmp.Or(d.checkEarlyErasure(next), checkFollowers(next, version)); isStrict && err != nil {
		return err
	}
	if len(next) > mostSources+1 {
		return refuse(CodeInvalid, "%s can have at most %d sources", d.Schema.Name, mostSources)
	}
	s.known, s.sharesByDefault = next, s.sharesByDefault || change.Others
	return nil
}

// checkEarlyErasure refuses senders of whom none has the shared IDs, if patients were erased under those before any sender was known.
func (d *Dataset) checkEarlyErasure(next map[string]sender) error {
	before, after := Senders{known: d.Senders.known}, Senders{known: next}
	cameFirst := func(known sender) bool { return d.hasListedSince(known.declared) }
	if !d.HasErasedSince(0) || before.HasOnlyOwnIDs() || !after.HasOnlyOwnIDs() || slices.ContainsFunc(slices.Collect(maps.Values(before.known)), cameFirst) {
		return nil
	}
	return refuse(CodeInvalid, "patients of %s were erased under the shared IDs, which no sender would use, and under other IDs they would come back. "+
		"The source whose IDs that list had must have --ids shared. If it had several sources' own IDs, delete the dataset, "+
		"declare them in a new one, and then erase with --source", d.Schema.Name)
}

// checkFollowers refuses a version that gives a source other IDs than those of a source which follows it.
func checkFollowers(senders map[string]sender, version uint64) error {
	for _, key := range slices.Sorted(maps.Keys(senders)) {
		follower := senders[key]
		if leader := senders[follower.follows]; follower.follows != "" && leader.assigned == version && leader.owner != follower.owner {
			return refuse(CodeInvalid, "%s uses the IDs of %s, so first declare %[1]s with --ids shared, and afterwards with --ids-of again", follower.name, leader.name)
		}
	}
	return nil
}

// checkMovable refuses to give a sender other IDs once something may rest on its hashes.
func (d *Dataset) checkMovable(known sender) error {
	switch {
	case known.hasSent:
		return refuse(CodeInvalid, "%s has sent rows, so its patients can't be given other IDs; leave it as it is, and declare the other sources", known.name)
	case known.declared != 0 && d.hasListedSince(known.declared):
		return refuse(CodeInvalid, "patients were erased since %s was declared, and under other IDs they would come back; give the sender another name", known.name)
	}
	for key, other := range d.Senders.known {
		if other.owner == known.owner && key != known.owner && strings.EqualFold(known.name, known.owner) && known.owner != "" {
			return refuse(CodeInvalid, "%s uses the IDs of %s, so declare that one anew first", other.name, known.name)
		}
	}
	return nil
}
