package core

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"ration/internal/cluster/replica/raftlog"
)

// storage is a replica's raft.Storage.
type storage struct {
	*raftlog.Group
	replica *replica
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return s.HardState(), s.replica.members, nil
}

func (s storage) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	entries, err := s.Group.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(Failure{err})
	}
	return entries, err
}

// Snapshot has no data: sendSnapshot streams that.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: s.replica.position()}, nil
}

// raftLogger keeps Raft's assertions and drops its commentary, which would be
// several lines for each group on each attempt at an election.
type raftLogger struct{}

func (raftLogger) Debug(...any)                   {}
func (raftLogger) Debugf(string, ...any)          {}
func (raftLogger) Info(...any)                    {}
func (raftLogger) Infof(string, ...any)           {}
func (raftLogger) Warning(...any)                 {}
func (raftLogger) Warningf(string, ...any)        {}
func (raftLogger) Error(...any)                   {}
func (raftLogger) Errorf(string, ...any)          {}
func (raftLogger) Fatal(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                 { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any) { panic(fmt.Sprintf(format, v...)) }
