package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/day"
	"ration/internal/kv"
	"ration/internal/shipping"
)

// EpochOf returns the epoch that a group is in.
func (v *View) EpochOf(group replica.GroupID) shipping.Epoch { return v.epochs[group] }

// Epoch returns the epoch that a shard is in.
func (v *View) Epoch(shard int) shipping.Epoch { return v.EpochOf(ShardGroup(shard)) }

func (v *draft) restore(change *catalogpb.Restore, at time.Time) error {
	group, epoch := replica.GroupID(change.Group), shipping.Epoch(change.Epoch)
	if epoch.Restores() <= v.EpochOf(group).Restores() {
		return refuse(CodeConflict, "%s has been restored meanwhile", GroupName(group))
	}
	epochs := map[replica.GroupID]shipping.Epoch{}
	maps.Copy(epochs, v.epochs)
	epochs[group], v.epochs, v.Restored = epoch, epochs, v.Version
	if change.Forfeits && group == Group {
		v.windDown(at)
	} else if change.Forfeits {
		v.forfeit(ShardOf(group))
		v.hasForgottenIDs = true
		v.endProjects(at, func(p *Project) bool { return slices.Contains(p.Shards(v.Shards), ShardOf(group)) })
	}
	return nil
}

// A Forfeit has days that were loaded when a shard was restarted without its log.
type Forfeit struct {
	Shard int
	Days  day.Range
}

func (v *draft) forfeit(shard int) {
	v.datasets = slices.Clone(v.datasets)
	for i, dataset := range v.datasets {
		altered := *dataset
		altered.Forfeits = slices.Clip(altered.Forfeits)
		for _, span := range dataset.Loaded() {
			altered.Forfeits = append(altered.Forfeits, Forfeit{shard, day.Range{First: span.From, Last: span.To}})
		}
		v.datasets[i] = &altered
	}
}

// IsForfeited reports whether a day was loaded when a shard was restarted.
func (d *Dataset) IsForfeited(shard int, of day.Day) bool {
	return slices.ContainsFunc(d.Forfeits, func(forfeit Forfeit) bool { return forfeit.Shard == shard && forfeit.Days.Contains(of) })
}

// restoreEntry has the same ID wherever it is made, so it applies once.
func restoreEntry(group replica.GroupID, epoch shipping.Epoch, forfeits bool) *catalogpb.Entry {
	change := &catalogpb.Restore{Group: uint32(group), Epoch: uint64(epoch), Forfeits: forfeits}
	return &catalogpb.Entry{Id: fmt.Appendf(nil, "restore %d %x", group, epoch), Change: &catalogpb.Entry_Restore{Restore: change}}
}

func describeRestore(change *catalogpb.Restore) string {
	switch group := replica.GroupID(change.Group); {
	case group == Group && change.Forfeits:
		return "any changes that no node's copy had, all new days, sign-on, and the tokens of operators, stewards and sources"
	case group == Group:
		return "any changes that the catalog had not confirmed"
	case change.Forfeits:
		return "the jobs of " + GroupName(group) + ", and all unspent budget of its loaded days"
	default:
		return "the budget that " + GroupName(group) + " could have spent without the vault"
	}
}

// RecordRestore tells every node of a shard's new epoch, and returns the version that did. It can be repeated.
// Forfeits says that the shard is restarted without a vault.
func (c *Catalog) RecordRestore(ctx context.Context, actor string, shard int, epoch shipping.Epoch, forfeits bool) (uint64, error) {
	entry := restoreEntry(ShardGroup(shard), epoch, forfeits)
	if ctx.Value(orderKey{}) == nil {
		return c.commit(ctx, actor, entry)
	}
	entry.Id = nil // so that the order's retry can find it
	version, err := c.obey(ctx, actor, c.View(), entry)
	if err == nil && c.View().Epoch(shard) != epoch { // another try of this order came first, with an epoch of its own
		return 0, errOvertaken("the ledger's shards")
	}
	return version, err
}

// Restore makes the catalog's own restore its next change.
func (m *machine) Restore(epoch shipping.Epoch, _ []byte) {
	m.decideRestore(restoreEntry(Group, epoch, false), Release040)
}

func (m *machine) decideRestore(entry *catalogpb.Entry, release Release) {
	// Every replay must give the same entry, so it has no clock to read. It takes the time of the change before it.
	entry.Actor, entry.Release, entry.UnixMillis = ClusterActor, uint32(release), m.catalog.config.Founding.UnixMillis
	if last := m.store.Get(entryKey(m.view.Version)); last != nil {
		entry.UnixMillis = decodeEntry(last).UnixMillis
	}
	m.decide(entry)
}

// A Replayer is a replica of the catalog that belongs to no node. It follows a log from the vault.
type Replayer struct{ *machine }

// NewReplayer opens one on a store. It panics with a replica.Failure at an entry from a later release.
func NewReplayer(founding *catalogpb.Entry, store kv.Store) Replayer {
	closed := newCatalog(Config{Founding: founding, Release: ThisRelease, Stop: func(error) {}}, entryLog{}.with(encode(founding)))
	closed.view.Store(closed.FirstView())
	closed.ctx, closed.stop = context.WithCancel(context.Background())
	closed.stop() // a closed copy accepts no entry
	return Replayer{closed.Machine(store).(*machine)}
}

// View returns the catalog as far as it has been replayed.
func (r Replayer) View() *View { return r.view }

// Learn continues the node's copy with a history from the vault. It stops short of the restores at
// that history's end, which take effect only once a node has founded the group that they name.
// It returns the version that it stopped at, and the version of each of those restores.
func (c *localCopy) Learn(from Replayer) (version uint64, restores map[shipping.Epoch]uint64) {
	entries, restores := storedEntries(from.store), map[shipping.Epoch]uint64{}
	for len(entries) > 0 {
		last := decodeEntry(entries[len(entries)-1]).GetRestore()
		if last == nil || replica.GroupID(last.Group) != Group {
			break
		}
		restores[shipping.Epoch(last.Epoch)] = uint64(1 + len(entries))
		entries = entries[:len(entries)-1]
	}
	c.accept(entries)
	return uint64(1 + len(entries)), restores
}
