// Package replica runs a node's share of the cluster's Raft groups.
package replica

import (
	"log/slog"

	"ration/internal/replica/core"
	"ration/internal/transport"
)

type (
	NodeID         = core.NodeID
	GroupID        = core.GroupID
	Placement      = core.Placement
	Machine        = core.Machine
	MachineFactory = core.MachineFactory
	Status         = core.Status
	Member         = core.Member
)

// Config is what a Host needs.
type Config struct {
	Dir       string
	MarkFile  string
	Founding  Placement
	Transport *transport.Transport
	Machine   MachineFactory
	Logger    *slog.Logger
}

// Host runs a node's replicas and routes messages to the groups' leaders.
type Host struct{}

func New(config Config) *Host                      { return &Host{} }
func (h *Host) Start() error                       { panic("replica: not built yet") }
func (h *Host) Send(group GroupID, payload []byte) {}
func (h *Host) OnLeader(watcher func(GroupID))     {}
func (h *Host) Leader(group GroupID) NodeID        { return 0 }
func (h *Host) Reachable(group GroupID) bool       { return false }
func (h *Host) SetPlacement(placement Placement)   {}
func (h *Host) Status() []Status                   { return nil }
func (h *Host) Err() error                         { return nil }
func (h *Host) Close()                             {}
