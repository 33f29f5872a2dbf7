package catalog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/kv"
)

// The shards may have logged a history that the catalog has lost, and they know users, datasets
// and changes only by number. So no number that it gave out may pass to anything new: its users and
// datasets are added again in their places, the version is raised past its last, and the shards
// then log the catalog anew. What is left are the numbers that both histories gave out meanwhile.

// Forks is what the catalog knows of the histories that it has lost.
type Forks struct {
	// Common is the last version that all of them share with the catalog.
	Common uint64
	// Healed is the version that last reported one, and is past all of its versions.
	Healed uint64
	// SharedUsers have the number of a lost user.
	SharedUsers []uint32
	// ClosedDatasets have the number of a lost dataset with a higher cap, which shards may enforce,
	// or the name of one whose spend is under another number. Or a lost history had deleted them.
	ClosedDatasets []uint32
}

func (f *Forks) add(version uint64, fork *catalogpb.Fork) {
	f.Common, f.Healed = min(cmp.Or(f.Common, fork.Common), fork.Common), version
	f.SharedUsers, f.ClosedDatasets = union(f.SharedUsers, fork.SharedUsers), union(f.ClosedDatasets, fork.ClosedDatasets)
}

// IsShared reports whether the ledger may have a lost user's jobs and spend under a user's number.
func (f *Forks) IsShared(user uint32) bool { return slices.Contains(f.SharedUsers, user) }

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// healer proposes again what a rollback of the group has lost, from the copies that were set aside: see also regain.go.
type healer struct {
	*follower
	regaining regaining
}

// salvageSetAside deals with the copies that noteFork has left, and then leaves them to RegainLoads.
func (c *healer) salvageSetAside() {
	for _, path := range c.file.setAsidePaths() {
		for c.salvageFile(path) != nil {
			if !c.sleep(pollInterval) {
				return
			}
		}
	}
}

func (c *healer) salvageFile(path string) error {
	history, err := readHistory(path)
	if err == nil {
		err = c.salvage(c.ctx, history)
	}
	if err != nil {
		return err
	}
	return c.file.markSalvaged(path)
}

// readHistory returns the entries of a copy that was set aside, from version 2.
func readHistory(path string) (entries [][]byte, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for entry, err := range records(bytes.NewReader(data), 0, int64(len(data))) {
		if err != nil {
			return nil, err
		}
		if decodeEntry(entry).Version == uint64(firstStoredVersion+len(entries)) {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// Healing reports whether this node may have had a lost history that Forks has yet to show.
// It gives up asking once the group has been away for a minute.
func (c *healer) Healing(ctx context.Context) bool {
	c.Refresh(ctx)
	unsure := !c.passBarrier(ctx) && min(c.Age(), time.Since(*c.wokeAt.Load())) < time.Minute
	return unsure || c.hasCopyToSalvage()
}

func (c *localCopy) hasCopyToSalvage() bool {
	return c.forked.Load() || len(c.file.setAsidePaths()) > 0
}

// Salvage returns nil once every change in a replica's kept state is in the catalog, or
// has been reported as lost. A change that waited for the vault was never confirmed, and no node or shard has followed it.
// So it is dropped, unless it is a revocation, whose tokens the nodes have been refusing.
func (c *healer) Salvage(ctx context.Context, kept kv.Store) error {
	history, unpublished := c.splitAtPublished(kept)
	if err := c.salvage(ctx, history); err != nil {
		return err
	}
	own, err := c.log().after(uint64(firstStoredVersion+len(history)-1), math.MaxInt)
	since := decodeEntries(own)
	for _, entry := range decodeEntries(unpublished) {
		if err == nil && !slices.ContainsFunc(since, func(again *catalogpb.Entry) bool { return bytes.Equal(again.Id, entry.Id) }) {
			err = c.repeatRevocation(ctx, entry, since)
		}
	}
	return err
}

// splitAtPublished divides a replica's entries, from version 2, as machine.publishable does.
func (c *localCopy) splitAtPublished(store kv.Store) (published, waiting [][]byte) {
	entries := storedEntries(store)
	attach := slices.IndexFunc(entries, func(encoded []byte) bool { return decodeEntry(encoded).GetAttachVault() != nil })
	if attach < 0 && c.FirstView().Vault == nil {
		return entries, nil
	}
	version, _ := binary.Uvarint(store.Get([]byte{publishedKey}))
	count := max(attach+1, int(version)+1-firstStoredVersion)
	return entries[:count], entries[count:]
}

// salvage is given another history, from version 2. Several nodes may be given the same
// one, so all that it does can be repeated.
func (c *healer) salvage(ctx context.Context, history [][]byte) error {
	c.accept(history) // if that only continues the copy, the group takes it from there
	if !c.passBarrier(ctx) {
		return errors.New("the group has yet to confirm this node's copy")
	}
	if c.forked.Load() { // so what the group confirmed is itself a lost history
		return ErrForked
	}
	own, err := c.log().after(1, math.MaxInt)
	if err != nil {
		return err
	}
	alike := 0
	for alike < min(len(history), len(own)) && bytes.Equal(idOf(history[alike]), idOf(own[alike])) {
		alike++
	}
	lost, kept := decodeEntries(history[alike:]), decodeEntries(own[alike:])
	if len(lost) == 0 {
		return nil
	}
	other := c.FirstView()
	for _, encoded := range history {
		other = other.replay(decodeEntry(encoded))
	}
	common, name := lost[0].Version-1, lost[len(lost)-1].Id
	lost = slices.DeleteFunc(lost, func(entry *catalogpb.Entry) bool {
		return entry.Actor == ClusterActor || slices.ContainsFunc(kept, func(again *catalogpb.Entry) bool { return bytes.Equal(again.Id, entry.Id) })
	})
	for _, entry := range lost {
		if err := c.repeatRevocation(ctx, entry, kept); err != nil {
			return err
		}
	}
	if err := c.keepNumbers(ctx, other); err != nil {
		return err
	}
	altered, err := c.repeatAccessChanges(ctx, other, lost, kept)
	if err != nil {
		return err
	}
	if err := c.repeatGroups(ctx, other); err != nil {
		return err
	}
	if err := c.repeatProjectExits(ctx, other, common, lost, kept); err != nil {
		return err
	}
	fork, shared := sharedNumbers(c.View(), other)
	fork.Common = common
	report := &catalogpb.ReportLoss{Fork: fork, Loss: c.describeLost(lost) + altered + shared}
	for i := 0; i == 0 || c.View().Forks.Healed <= other.Version; i++ {
		entry := &catalogpb.Entry{Id: fmt.Appendf(nil, "lost %x %d", name, i), Change: &catalogpb.Entry_ReportLoss{ReportLoss: report}}
		if _, err := c.commit(ctx, ClusterActor, entry); err != nil {
			return err
		}
		report = &catalogpb.ReportLoss{Fork: &catalogpb.Fork{Common: common}} // the rest only use up versions
	}
	return nil
}

func decodeEntries(encoded [][]byte) (entries []*catalogpb.Entry) {
	for _, entry := range encoded {
		entries = append(entries, decodeEntry(entry))
	}
	return entries
}

const repeatPrefix = "again "

// revokedBy returns the user whose earlier tokens a change has ended, or "".
func revokedBy(entry *catalogpb.Entry) string {
	if entry.GetAddToken().GetReplace() {
		return entry.GetAddToken().User
	}
	return entry.GetRevokeTokens().GetUser()
}

// repeatRevocation makes a lost change again if it revoked tokens, unless a change that was kept has
// settled that user's tokens since. It takes a new ID, so that every node finds the same changes lost.
func (c *healer) repeatRevocation(ctx context.Context, lost *catalogpb.Entry, kept []*catalogpb.Entry) error {
	user := revokedBy(lost)
	settles := func(later *catalogpb.Entry) bool {
		isSignOn := later.GetAddUser().GetIdentity() != nil // which no operator has decided
		return cmp.Or(revokedBy(later), later.GetAddUser().GetName()) == user && !isSignOn && !isRepeat(later)
	}
	if user == "" || slices.ContainsFunc(kept, settles) {
		return nil
	}
	id := slices.Concat([]byte(repeatPrefix), lost.Id)
	_, err := c.commit(ctx, lost.Actor, &catalogpb.Entry{Id: id, Change: lost.Change})
	refusal, isRefused := errors.AsType[*Error](err)
	switch {
	case !isRefused || refusal.Code == CodeUnavailable:
		return err
	case refusal.Code == CodeUnknownUser: // who was lost too
		return nil
	}
	c.config.Logger.Error(`revoking a user's tokens again; if no operator is left with one, run "ration user recover"`, "user", user)
	change := &catalogpb.Entry_RevokeTokens{RevokeTokens: &catalogpb.RevokeTokens{User: user, Repeated: true}}
	_, err = c.commit(ctx, lost.Actor, &catalogpb.Entry{Id: append(id, " in any case"...), Change: change})
	return err
}

// standInName is for a lost user or dataset whose name another has taken, or which had given it up.
func standInName(id uint32, name string) string { return fmt.Sprintf("lost_%d_%.40s", id, name) }

// IsStandIn reports whether the user is a lost one, under another name than their jobs have.
func (u *User) IsStandIn() bool { return u.Name == standInName(u.place(), "user") }

// keepNumbers adds those of another history's users and datasets whose numbers are still free.
// The users have no token, and the datasets no day. A loaded dataset whose number is taken keeps
// its name at least, so that nobody creates it again with a fresh cap.
func (c *healer) keepNumbers(ctx context.Context, other *View) error {
	for {
		view, entry := c.View(), new(catalogpb.Entry)
		dataset := other.DatasetByID(uint32(len(view.datasets) + 1))
		for _, lost := range other.Datasets() {
			if dataset == nil && len(lost.Loads) > 0 && view.Dataset(lost.Schema.Name) == nil {
				dataset = lost
			}
		}
		switch user := other.userAt(uint32(len(view.users) + 1)); {
		case user != nil:
			change := &catalogpb.AddUser{Name: user.Name, Roles: uint32(user.Roles), Number: user.ID}
			if view.UserNamed(user.Name) != nil || view.UserWith(user.Identity) != nil {
				change.Name, change.Roles = standInName(user.place(), "user"), uint32(cmp.Or(user.Roles, Analyst))
			} else if !user.IsLocal() {
				change.Identity = user.Identity.message()
			}
			entry.Id, entry.Change = fmt.Appendf(nil, "lost user %d %s", user.place(), change.Name), &catalogpb.Entry_AddUser{AddUser: change}
		case dataset != nil:
			declared := *dataset.Schema
			if view.Dataset(declared.Name) != nil || dataset.IsDeleted() {
				declared.Name = standInName(dataset.ID, declared.Name)
			}
			encoded, err := json.Marshal(declared.Pack())
			if err != nil {
				return err
			}
			change := &catalogpb.CreateDataset{SchemaJson: encoded, HashKey: dataset.HashKey, Settings: encode(dataset.Settings)}
			entry.Id, entry.Change = fmt.Appendf(nil, "lost dataset %d %s", dataset.ID, declared.Name), &catalogpb.Entry_CreateDataset{CreateDataset: change}
		default:
			return nil
		}
		if _, err := c.commit(ctx, ClusterActor, entry); err != nil {
			return err
		}
	}
}

// sharedNumbers compares what two histories have numbered alike, and says what follows.
func sharedNumbers(view, other *View) (fork *catalogpb.Fork, said string) {
	fork = new(catalogpb.Fork)
	for _, lost := range other.users {
		if user := view.User(lost.ID); user.Name != lost.Name && !user.IsStandIn() {
			fork.SharedUsers = append(fork.SharedUsers, user.ID)
			if len(fork.SharedUsers) <= mostNamed {
				said += fmt.Sprintf(". The ledger cannot tell %s from the lost user %s", user.Name, lost.Name)
			}
		}
	}
	for _, lost := range other.datasets {
		heir, namesake := view.DatasetByID(lost.ID), view.Dataset(lost.Schema.Name)
		if !bytes.Equal(heir.HashKey, lost.HashKey) {
			said += fmt.Sprintf(". The ledger counts what the lost dataset %s spent as spent by %s", lost.Schema.Name, heir.Schema.Name)
		}
		if heir.Schema.DayCap() < lost.Schema.DayCap() {
			fork.ClosedDatasets = append(fork.ClosedDatasets, heir.ID)
			said += fmt.Sprintf(". %s is closed for good, as the ledger may give it that higher cap", heir.Schema.Name)
		}
		if lost.IsDeleted() && !heir.IsDeleted() && bytes.Equal(heir.HashKey, lost.HashKey) {
			fork.ClosedDatasets = append(fork.ClosedDatasets, heir.ID)
			said += fmt.Sprintf(". %s is closed for good, as it had been deleted", heir.Schema.Name)
		}
		if namesake != heir && len(lost.Loads) > 0 && !lost.IsDeleted() {
			fork.ClosedDatasets = append(fork.ClosedDatasets, namesake.ID)
			said += fmt.Sprintf(". %s is closed for good, as it lacks that spend: don't load its old days under a fresh cap", namesake.Schema.Name)
		}
	}
	return fork, said
}

// mostNamed bounds the lists in a report.
const mostNamed = 10

// describeLost logs every change, and returns a sentence with the first few, or "" for none.
func (c *localCopy) describeLost(lost []*catalogpb.Entry) string {
	var names []string
	for _, entry := range lost {
		r := c.newRecord(entry, ThisRelease)
		name := strings.TrimSpace(r.Kind + " " + r.User + r.Dataset)
		if r.From != nil {
			name += fmt.Sprintf(" from %s to %s", *r.From, *r.To)
		}
		names = append(names, name+" at "+r.Time.Format(time.RFC3339))
		c.config.Logger.Error("the catalog has lost a change", "change", names[len(names)-1], "actor", r.Actor)
	}
	if len(names) == 0 {
		return ""
	}
	if len(names) > mostNamed {
		names = append(names[:mostNamed], fmt.Sprintf("and %d more in the nodes' logs", len(names)-mostNamed))
	}
	return fmt.Sprintf("the catalog lost changes when a machine was rolled back (%s), and has repeated only the revocations and the changes of access", strings.Join(names, "; "))
}
