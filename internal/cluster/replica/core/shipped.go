package core

import (
	"time"

	"ration/internal/shipping"
)

// Ship returns a machine that runs another, and ships its log to the vault. Gated is that other
// machine, or the one that it wraps. The sizes may be zero.
func Ship(machine Machine, gated shipping.Gated, store Store, group GroupID, env shipping.Env, sizes shipping.Sizes) Machine {
	both := struct {
		Machine
		shipping.Gated
	}{machine, gated}
	vetoer, _ := gated.(shipping.Vetoer)
	return shipped{machine, shipping.New(shipping.Config{
		Group: shipping.Group(group.Base()), Machine: both, Vetoer: vetoer, Store: store, Env: env, Sizes: sizes,
		Export: func() shipping.Export { return store.Export() },
	})}
}

type shipped struct {
	machine Machine
	shipper *shipping.Shipper
}

func (s shipped) Apply(term, index uint64, data []byte) { s.shipper.Apply(term, index, data) }

func (s shipped) Savepoint() { s.shipper.Savepoint() }

func (s shipped) Lead(term uint64) {
	s.machine.Lead(term)
	s.shipper.Lead()
}

func (s shipped) Follow() {
	s.shipper.Follow()
	s.machine.Follow()
}

func (s shipped) Receive(from NodeID, payload []byte) {
	if !s.shipper.Fenced() {
		s.machine.Receive(from, payload)
	}
}

func (s shipped) Turn(now time.Time) []byte {
	if note := s.shipper.Turn(now); note != nil || s.shipper.Paused() {
		return note
	}
	return s.machine.Turn(now)
}

func (s shipped) Unrivalled() { s.shipper.Unrivalled() }

func (s shipped) Regroup(index uint64) { s.shipper.Regroup(index) }

func (s shipped) Abstains() bool {
	machine, mayAbstain := s.machine.(Abstainer)
	return s.shipper.Abstains() || mayAbstain && machine.Abstains()
}

func (s shipped) Stays() bool {
	machine, mayStay := s.machine.(Stayer)
	return s.shipper.Stays() || mayStay && machine.Stays()
}

// AskForTurn gives a group's machine a Turn soon, if this node leads the group.
func (n *Node) AskForTurn(group GroupID) {
	g := n.group(group)
	g.post(event{action: func() {
		if g.replica != nil {
			g.replica.turnDue = true
		}
	}})
}
