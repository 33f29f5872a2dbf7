package simulation

import (
	"encoding/binary"
	"hash/crc64"

	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
)

// machine is a ledger replica that shows the model all that it applies.
// It keeps a hash of its entries in its store, so an entry that is skipped or
// repeated across a restart or a snapshot is noticed.
type machine struct {
	core.Machine
	process *process
	group   core.GroupID
	shard   int
	store   kv.Store
	history uint64
	applied uint64
	leading bool
}

var (
	historyKey   = []byte{0xff}
	historyTable = crc64.MakeTable(crc64.ECMA)
)

func (p *process) newMachine(group core.GroupID, store kv.Store) core.Machine {
	m := &machine{process: p, group: group, shard: shardOf(group), store: store}
	if saved := store.Get(historyKey); saved != nil {
		m.history = binary.BigEndian.Uint64(saved)
		if p.replicas != nil {
			p.count("recovery: snapshot installed")
		}
	}
	m.Machine = p.client.Machine(group.Base(), store)
	if p.vault == nil {
		return m
	}
	return core.Ship(m, gated{m.Machine.(gatedVetoer), p.model}, store.(core.Store), group, shippingEnv{p, group}, p.vault.sizes)
}

func (m *machine) Apply(term, index uint64, data []byte) {
	before := m.history
	m.history = crc64.Update(before^term<<32^index, historyTable, data)
	if m.process.timing == nil {
		m.process.model.applied(m.process.id, m.shard, term, index, data, before, m.history)
	} else {
		m.process.spend(entryWork)
	}
	m.Machine.Apply(term, index, data)
	m.applied = index
	m.noteLeading()
}

func (m *machine) Savepoint() {
	m.Machine.Savepoint()
	m.store.Set(historyKey, binary.BigEndian.AppendUint64(nil, m.history))
}

func (m *machine) Lead(term uint64) {
	m.process.model.led(m.process.id, m.shard, term)
	m.Machine.Lead(term)
	m.leading = true
	m.noteLeading()
}

func (m *machine) Follow() {
	m.leading = false
	m.Machine.Follow()
}

func (m *machine) noteLeading() {
	if log := m.process.model.logs[m.shard]; m.leading {
		log.ledIndex = max(log.ledIndex, m.applied)
	}
}
