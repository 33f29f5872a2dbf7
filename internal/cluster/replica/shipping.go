package replica

import (
	"slices"
	"sync"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/kv"
	"ration/internal/shipping"
)

// newMachine builds a group's machine, and ships its log if it can wait for a vault.
func (s *session) newMachine(group GroupID, store kv.Store) Machine {
	machine := s.host.config.Machine(group.Base(), store)
	gated, isGated := machine.(shipping.Gated)
	if !isGated || s.host.config.Vault == nil {
		return machine
	}
	env := &shippingEnv{session: s, group: group, opened: time.Now()}
	s.shippers.Store(group, env)
	return core.Ship(machine, gated, store.(core.Store), group, env, shipping.Sizes{})
}

// shippingEnv is the shipping.Env of one replica.
type shippingEnv struct {
	session *session
	group   GroupID
	opened  time.Time

	mutex  sync.Mutex
	status shipping.Status
}

func (e *shippingEnv) HasVault() bool { return e.session.host.config.HasVault() }
func (e *shippingEnv) Wake()          { e.session.node.AskForTurn(e.group) }
func (e *shippingEnv) Random() uint64 { return random() }

// startingTime is long enough for a machine's network to come up, and for a first connection to the vault.
const startingTime = 10 * time.Second

func (e *shippingEnv) Starting() bool { return time.Since(e.opened) < startingTime }

func (e *shippingEnv) Booted() bool { return e.session.hasVaultAnswered(e.group) }

func (e *shippingEnv) LacksVault() bool {
	lacks := e.session.host.config.LacksVault
	return lacks != nil && lacks()
}

func (e *shippingEnv) IsUpgraded() bool {
	isUpgraded := e.session.host.config.IsUpgraded
	return isUpgraded != nil && isUpgraded()
}

func (e *shippingEnv) Do(work func(shipping.Files), done func()) {
	e.session.tasks.Go(func() {
		work(e.session.host.config.Vault(e.session.ctx))
		done()
	})
}

func (e *shippingEnv) Report(status shipping.Status) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if status.Fenced && !e.status.Fenced {
		e.session.host.config.Logger.Error("the vault has fenced a group, which decides nothing more", "group", status.Group, "why", status.Fault)
	}
	if status.Outage && !e.status.Outage {
		e.session.host.config.Logger.Warn("a group has waited too long for the vault, so an outage begins", "group", status.Group)
	}
	e.status = status
}

// Shipping says how far the logs of this node's replicas have been shipped, in the order of their groups.
func (h *Host) Shipping() (statuses []shipping.Status) {
	s := h.session.Load()
	if s == nil {
		return nil
	}
	for _, replica := range h.Status() {
		if found, ships := s.shippers.Load(h.present(replica.Group)); ships {
			env := found.(*shippingEnv)
			env.mutex.Lock()
			statuses = append(statuses, env.status)
			env.mutex.Unlock()
		}
	}
	return statuses
}

// vaultHead is core.Config.VaultHead. Its first call for a group starts to read the record.
func (s *session) vaultHead(group GroupID) (index, term uint64, known bool) {
	if s.host.config.Vault == nil || !s.host.config.HasVault() {
		return 0, 0, false
	}
	found, asked := s.vaultHeads.LoadOrStore(group, (*shipping.Position)(nil))
	if !asked {
		s.tasks.Go(func() { s.readVaultHead(group) })
	}
	head := found.(*shipping.Position)
	return head.GetIndex(), head.GetTerm(), head != nil
}

// AwaitsVault reports whether a replica does not vote, and the vault has yet to answer it.
func (h *Host) AwaitsVault() bool {
	s := h.session.Load()
	return s != nil && slices.ContainsFunc(s.node.Status(), func(r Status) bool { return r.Abstaining && s.awaitsVault(r.Group) })
}

// awaitsVault is core.Config.AwaitsVault.
func (s *session) awaitsVault(group GroupID) bool {
	s.vaultHead(group) // which starts the reading
	return s.host.config.Vault != nil && s.host.config.HasVault() && !s.hasVaultAnswered(group)
}

// hasVaultAnswered is true only for a replica that was unconfirmed, since no other asks.
func (s *session) hasVaultAnswered(group GroupID) bool {
	_, hasAnswered := s.vaultAnswers.Load(group)
	return hasAnswered
}

func (s *session) readVaultHead(group GroupID) {
	for {
		record, err := shipping.Read(s.host.config.Vault(s.ctx), shipping.Group(group.Base())) // the status reports an outage
		hasHead := record.GetHead() != nil && group.In(shipping.Epoch(record.Epoch)) == group
		if hasHead {
			s.vaultHeads.Store(group, record.Head)
		}
		if err == nil {
			s.vaultAnswers.Store(group, nil)
		}
		if hasHead {
			return
		}
		select {
		case <-time.After(time.Second):
		case <-s.ctx.Done():
			return
		}
	}
}
