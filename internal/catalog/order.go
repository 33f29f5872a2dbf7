package catalog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
)

// A request may reach the group twice, or long after its sender has given up and made another.
// So a change that a person asks for has an ID, by which it applies once, and the version that it
// was made against, by which it never applies over a later change to the same subject.
//
// That needs every order which succeeds to be in the log, even one that asks for what is so already: see restatementOf.

// An Order is a change as its client has named it.
type Order struct {
	ID   []byte
	Seen uint64
}

type orderKey struct{}

// WithOrder returns a context for the one change that an order asks for. Without it a
// change counts as made now, for as long as its context lasts.
func WithOrder(ctx context.Context, order Order) context.Context {
	return context.WithValue(ctx, orderKey{}, order)
}

// subjectOf names what a change sets, or is empty if no later change could set it otherwise.
func subjectOf(entry *catalogpb.Entry) string {
	switch change := entry.Change.(type) {
	case *catalogpb.Entry_AddToken:
		return "the tokens of " + change.AddToken.User
	case *catalogpb.Entry_RevokeTokens:
		return "the tokens of " + change.RevokeTokens.User
	case *catalogpb.Entry_SetUser:
		if change.SetUser.Admit {
			return "the tokens of " + change.SetUser.User
		}
		return "the roles and groups of " + change.SetUser.User
	case *catalogpb.Entry_SetAccess:
		return "the readers of " + ruleOf(change.SetAccess).NameIn(change.SetAccess.Dataset)
	case *catalogpb.Entry_SetProvider:
		return "the sign-on provider"
	case *catalogpb.Entry_UpdateDataset:
		return "the schema of " + change.UpdateDataset.Dataset
	case *catalogpb.Entry_Restate:
		return change.Restate.Subject
	case *catalogpb.Entry_AttachVault, *catalogpb.Entry_DeclineVault:
		return "the choice of a vault"
	case *catalogpb.Entry_Configure:
		return "the policy of " + change.Configure.Dataset
	case *catalogpb.Entry_DeclareIds:
		return "the sources' IDs in " + change.DeclareIds.Dataset
	case *catalogpb.Entry_ExpectSources:
		return "the expected sources of " + change.ExpectSources.Dataset
	case *catalogpb.Entry_RenewCertificate:
		return fmt.Sprint("the certificate of node ", change.RenewCertificate.Node)
	case *catalogpb.Entry_ReportLoss, *catalogpb.Entry_AcknowledgeLosses:
		return "the reported losses"
	case *catalogpb.Entry_SetVaultStores:
		return "the vault's stores"
	case *catalogpb.Entry_SetAllowance:
		return "the vault's allowance"
	case *catalogpb.Entry_Arrange:
		if entry.Actor != ClusterActor {
			return "the nodes"
		}
	case *catalogpb.Entry_ChangeProject:
		if entry.Actor != ClusterActor {
			return "the project " + change.ChangeProject.Name
		}
	}
	return ""
}

// datasetNamedBy returns the name by which a person's change finds or makes its dataset, if it has one.
func datasetNamedBy(entry *catalogpb.Entry) string {
	if creation := entry.GetCreateDataset(); creation != nil {
		var declared struct{ Name string }
		_ = json.Unmarshal(creation.SchemaJson, &declared) // createDataset refuses a schema that can't be read
		return declared.Name
	}
	return cmp.Or(entry.GetConfigure().GetDataset(), entry.GetUpdateDataset().GetDataset(), entry.GetUnlockEarly().GetDataset(),
		entry.GetSetAccess().GetDataset(), entry.GetExpectSources().GetDataset(), entry.GetRestate().GetDataset(), entry.GetDeclareIds().GetDataset(),
		entry.GetChangeProject().GetDataset())
}

// checkSameDataset refuses a proposal whose dataset's name has been freed since it was made.
// The name may now mean another dataset, or none. Replicas of earlier releases lack this rule.
func (v *View) checkSameDataset(proposal *catalogpb.Entry) error {
	if proposal.Seen == nil || !v.Allows(Release050) {
		return nil
	}
	for _, d := range v.AllDatasets() {
		if d.Deleted > *proposal.Seen && d.Schema.Name == datasetNamedBy(proposal) {
			return refuse(CodeConflict, "%s was deleted after this request was made, so it changed nothing: make it anew if it is still wanted", d.Schema.Name)
		}
	}
	return nil
}

// subjects has the version at which each subject last changed.
// It keeps only a hash of each, since analysts choose the names of their views.
type subjects map[subjectHash]uint64

type subjectHash [16]byte

func hashOf(subject string) subjectHash {
	sum := sha256.Sum256([]byte(subject))
	return subjectHash(sum[:])
}

func (s subjects) note(entry *catalogpb.Entry) {
	if subject := subjectOf(entry); subject != "" {
		s[hashOf(subject)] = entry.Version
	}
	for _, subject := range viewSubjects(entry) {
		s[hashOf(subject)] = entry.Version
	}
	if subject := requestSubject(entry); subject != "" {
		s[hashOf(subject)] = entry.Version
	}
}

// check refuses a proposal that has been overtaken. One that has seen more than the newest
// version is from a history that was lost, and could overtake anything.
func (s subjects) check(proposal *catalogpb.Entry, view *View) error {
	if subject := requestSubject(proposal); subject != "" && s[hashOf(subject)] != 0 { // a retry would have had the first one's outcome
		return refuse(apitypes.CodeIDReused, "This ID has made another change of views. Nothing was changed: use a new ID.")
	}
	for _, subject := range viewSubjects(proposal) {
		if seen := proposal.GetSeen(); seen > view.Version || s[hashOf(subject)] > seen {
			return errOvertaken(subject)
		}
	}
	subject := subjectOf(proposal)
	if subject == "" || proposal.Seen == nil || proposal.GetAttachVault() != nil && !view.Allows(Release060) { // as release 0.5.0 applied it
		return nil
	}
	seen := *proposal.Seen
	if restated := proposal.GetRestate(); seen > view.Version || s[hashOf(subject)] > seen || restated != nil && s[hashOf(subject)] > restated.BaseVersion {
		return errOvertaken(subject)
	}
	return nil
}

func errOvertaken(subject string) error {
	return refuse(CodeConflict, "%s changed after this request was made, so it changed nothing: make it anew if it is still wanted", subject)
}

// obey commits a change that was made against a view, or against what the context's order has
// seen. Under one order, entries that come with different IDs are different changes.
func (c *Catalog) obey(ctx context.Context, actor string, view *View, entry *catalogpb.Entry) (version uint64, err error) {
	entry.Seen = new(view.Version)
	order, guarded := ctx.Value(orderKey{}).(Order)
	if names, ok := ctx.Value(settingsKey{}).([]string); ok {
		entry.Sets, entry.Guarded = names, guarded
	}
	if guarded {
		id := sha256.Sum256(slices.Concat(order.ID, entry.Id))
		entry.Id, entry.Seen = id[:], &order.Seen
	} else {
		entry.Id = nil
	}
	return c.commit(ctx, actor, entry)
}

// restatementOf returns what to log for a change that would leave a view as it is. Logging nothing would let an
// earlier order, which is still on its way, undo what this one's client was told.
func (v *View) restatementOf(entry *catalogpb.Entry) *catalogpb.Entry {
	change := &catalogpb.Restate{
		Subject: subjectOf(entry), Dataset: datasetNamedBy(entry), User: entry.GetAddToken().GetUser(), BaseVersion: v.Version,
	}
	return &catalogpb.Entry{Id: entry.Id, Change: &catalogpb.Entry_Restate{Restate: change}}
}

// noteOrder records on a dataset that a change has named it, so that an earlier deletion cannot follow that change.
func (v *draft) noteOrder(entry *catalogpb.Entry) {
	if entry.GetCreateDataset() == nil && datasetNamedBy(entry) != "" {
		_ = v.alterDataset(datasetNamedBy(entry), func(d *Dataset) error { // one that is gone can't be deleted again
			d.lastOrder = v.Version
			return nil
		})
	}
}

// unlessApplied returns the refusal that a view gives a change, or nil if the view already has the context's order.
// A change that has been made may well look wrong to its own retry.
func (c *localCopy) unlessApplied(ctx context.Context, view *View, refusal error) error {
	order, guarded := ctx.Value(orderKey{}).(Order)
	wanted := sha256.Sum256(order.ID)
	for version := view.Version; guarded && version > order.Seen; version-- {
		id, err := c.log().idAt(version)
		if err != nil || bytes.Equal(id, wanted[:]) {
			return err
		}
	}
	return refusal
}

// retryConflicts runs a read-alter-write on newer Views until it meets no rival. An order
// is tried once, since only its client knows whether it is still wanted.
func (c *Catalog) retryConflicts(ctx context.Context, attempt func(*View) error) error {
	for {
		err := attempt(c.View())
		if !hasCode(err, CodeConflict) || ctx.Value(orderKey{}) != nil {
			return err
		}
		if err := c.Confirm(ctx); err != nil {
			return err
		}
	}
}

// order is obey for a change that is the same whatever the View.
func (c *Catalog) order(ctx context.Context, actor string, entry *catalogpb.Entry) error {
	return c.retryConflicts(ctx, func(view *View) error {
		_, err := c.obey(ctx, actor, view, entry)
		return err
	})
}

func hasCode(err error, code string) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Code == code
}
