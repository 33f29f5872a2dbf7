package catalog

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
)

// Group is the Raft group that decides the catalog.
const Group replica.GroupID = 0

// The key prefixes of stored format 1.
const (
	entryPrefix   = 'e' // version → Entry
	outcomePrefix = 'o' // proposal ID → Outcome
	publishedKey  = 'p' // the last version that is known to be in the vault
)

// machine is one replica of the catalog's group. It folds a View of its own,
// since the node's copy may have run ahead by hearing from peers.
type machine struct {
	catalog   *Catalog
	store     kv.Store
	view      *View
	chain     chain
	changed   subjects
	guarded   guardedSettings
	whole     fileLists // of the entries that are not thin
	published uint64    // as at publishedKey
	// differs is true if the node's copy is of another history. Either may be the lost one,
	// until this replica leads.
	differs bool

	// Only while leading:
	queue     []*catalogpb.Entry
	proposers map[string]transport.NodeID // by proposal ID; queued or in the log
	turnedAt  time.Time
	// probe is the ID of a barrier that must commit before the replica vouches for the node's copy.
	probe string
	gate
}

// Machine returns the state machine of a replica of Group.
func (c *Catalog) Machine(store kv.Store) replica.Machine {
	m := &machine{catalog: c, store: store, view: new(View), changed: subjects{}, guarded: guardedSettings{}}
	m.published, _ = binary.Uvarint(store.Get([]byte{publishedKey}))
	// The node's copy needs only the entries that it lacks, and the last that both have.
	var entries [][]byte
	replay := func(encoded []byte) {
		entry := decodeEntry(encoded)
		m.mustUnderstand(entry)
		m.advance(entry, len(encoded), m.view.replay(entry))
		if entry.Version > m.publishable() {
			return
		}
		if c.log().isOld(entry.Version) {
			entries = entries[:0]
		}
		entries = append(entries, slices.Clone(encoded))
	}
	replay(encode(c.config.Founding))
	for _, encoded := range store.Range([]byte{entryPrefix}, []byte{entryPrefix + 1}) {
		replay(encoded)
	}
	shared := min(m.publishable(), c.View().Version)
	m.differs = c.log().chain.contradicts(shared, m.chain.at(shared)) || c.accept(entries)
	return m
}

// storedEntries returns a replica's entries, from version 2.
func storedEntries(store kv.Store) (entries [][]byte) {
	for _, value := range store.Range([]byte{entryPrefix}, []byte{entryPrefix + 1}) {
		entries = append(entries, slices.Clone(value))
	}
	return entries
}

// mustUnderstand stops the node at an entry of a later release. Skipping it would let
// this replica differ from the others.
func (m *machine) mustUnderstand(entry *catalogpb.Entry) {
	if err := m.catalog.config.Release.understands(entry); err != nil {
		m.catalog.config.Stop(err)
		panic(replica.Failure{Err: err})
	}
}

func entryKey(version uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{entryPrefix}, version)
}

func outcomeKey(id []byte) []byte { return append([]byte{outcomePrefix}, id...) }

func (m *machine) Apply(_, index uint64, data []byte) {
	for _, entry := range decode(data, new(catalogpb.Batch)).Proposals {
		outcome := m.outcome(entry)
		if string(entry.Id) == m.probe {
			m.probe = ""
		}
		if _, awaited := m.proposers[string(entry.Id)]; awaited && m.mustBeShipped(entry) {
			m.held = append(m.held, heldOutcome{index, m.view.Version, entry.Id, outcome})
		} else {
			m.tell(entry.Id, outcome)
		}
	}
	m.thin()
}

// tell sends a proposal's outcome to its proposer, if this replica leads and one is waiting.
func (m *machine) tell(id, outcome []byte) {
	if proposer, waiting := m.proposers[string(id)]; waiting {
		delete(m.proposers, string(id))
		m.catalog.config.Network.Send(proposer, transport.Catalog, outcome)
	}
}

// outcome decides each proposal once. Refusals are kept too, so that a late copy cannot
// succeed after its proposer was told that it had failed.
func (m *machine) outcome(entry *catalogpb.Entry) []byte {
	if entry.GetBarrier() != nil {
		m.publish(entry.GetBarrier().Publishes)
		return encode(m.passBarrier(entry))
	}
	outcome := m.store.Get(outcomeKey(entry.Id))
	if refusal := m.view.refusalOfActor(entry); outcome == nil && refusal != nil {
		// It is not kept: no late copy can succeed, and the same change with a valid token should.
		return encode(&catalogpb.Outcome{Id: entry.Id, Code: refusal.Code, Message: refusal.Message})
	}
	if outcome == nil {
		decided := m.decide(entry)
		outcome = encode(decided)
		if decided.Code != CodeOvertaken { // the same load may succeed after a new trial
			m.store.Set(outcomeKey(entry.Id), outcome)
		}
	}
	return outcome
}

func (m *machine) decide(entry *catalogpb.Entry) *catalogpb.Outcome {
	if entry.Change == nil {
		m.mustUnderstand(entry)
	}
	steps := []*catalogpb.Entry{entry}
	err := cmp.Or(m.changed.check(entry, m.view), m.guarded.check(entry, m.view), m.view.checkSameDataset(entry), m.checkNotRefused(entry))
	if sequence := entry.GetSequence(); sequence != nil {
		if steps = sequence.Steps; entry.GetSeen() != m.view.Version {
			err = refuse(CodeConflict, "the catalog has changed since these steps were tried")
		}
	}
	if err == nil {
		err = m.append(steps)
	}
	if err != nil {
		return &catalogpb.Outcome{Id: entry.Id, Code: err.(*Error).Code, Message: err.Error()}
	}
	return &catalogpb.Outcome{Id: entry.Id, Version: m.view.Version}
}

// append logs entries until one is refused. The node's copy gets them together, so it shows no view between them.
func (m *machine) append(entries []*catalogpb.Entry) (err error) {
	var published [][]byte
	for _, entry := range entries {
		var next *View
		if next, err = m.view.Apply(entry); err != nil {
			break
		}
		m.mustUnderstand(entry) // a release that was refused is no reason to stop
		entry.Version = next.Version
		encoded := encode(entry)
		m.advance(entry, len(encoded), next)
		if m.store.Set(entryKey(entry.Version), encoded); entry.Version <= m.publishable() {
			published = append(published, encoded)
		}
	}
	if published != nil {
		m.differs = m.differs || m.catalog.accept(published)
	}
	return err
}

// advance moves on to the view that an entry has led to.
func (m *machine) advance(entry *catalogpb.Entry, sizeBytes int, next *View) {
	revoked := m.view.userRevokedBy(entry)
	m.view, m.chain = next, m.chain.with(entry.Id)
	m.changed.note(entry)
	m.guarded.note(entry)
	m.whole.note(next, entry, sizeBytes)
	if revoked != nil && next.Version > m.publishable() {
		for _, token := range revoked.Tokens {
			m.catalog.bars.add(token.hash, revoked.RevokedAt)
		}
	}
}

func (m *machine) Savepoint() {}

func (m *machine) Lead(uint64) { m.proposers = map[string]transport.NodeID{} }

func (m *machine) Follow() { m.queue, m.proposers, m.turnedAt, m.gate = nil, nil, time.Time{}, gate{} }

func (m *machine) Receive(from transport.NodeID, payload []byte) {
	entry := new(catalogpb.Entry)
	if proto.Unmarshal(payload, entry) != nil || entry.Change == nil {
		return // from a newer version of Ration, and this replica could not apply it
	}
	if _, proposed := m.proposers[string(entry.Id)]; !proposed {
		m.queue = append(m.queue, entry)
	}
	m.proposers[string(entry.Id)] = from
}

func (m *machine) Turn(now time.Time) []byte {
	if m.differs {
		m.catalog.noteFork()
		return nil
	}
	m.vouch(now)
	m.turnAwayInOutage()
	m.queue = append(m.lostChanges(), m.queue...)
	if len(m.queue) == 0 {
		return nil
	}
	batch := &catalogpb.Batch{Proposals: m.queue}
	m.queue = nil
	return encode(batch)
}

// vouch confirms the node's copy, since a leader has applied every committed entry. Raft deposes
// one that hears from no majority, but it counts ticks and not time. So after a pause the
// leader first shows that it can still commit.
func (m *machine) vouch(now time.Time) {
	if now.Sub(m.turnedAt) > pauseLength {
		m.probe = rand.Text()
		barrier := &catalogpb.Entry_Barrier{Barrier: new(catalogpb.Barrier)}
		m.queue = append(m.queue, &catalogpb.Entry{Id: []byte(m.probe), Change: barrier})
	}
	m.turnedAt = now
	if m.probe == "" {
		m.catalog.confirm(now)
	}
}

// replay applies an entry that the group has accepted before.
func (v *View) replay(entry *catalogpb.Entry) *View {
	next, err := v.Apply(entry)
	if err != nil {
		panic("catalog: a committed entry does not apply: " + err.Error())
	}
	return next
}

func decodeEntry(data []byte) *catalogpb.Entry { return decode(data, new(catalogpb.Entry)) }

// decode unmarshals what this package encoded and a checksum has covered since.
func decode[M proto.Message](data []byte, message M) M {
	if err := proto.Unmarshal(data, message); err != nil {
		panic(err)
	}
	return message
}
