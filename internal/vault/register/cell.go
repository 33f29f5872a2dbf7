package register

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"

	"ration/internal/format"
)

// Stores is how many stores hold a register, and Majority how many of them must agree.
const Stores, Majority = 3, 2

// A Ballot is one writer's right to propose values. It is drawn afresh each time, so no two writers share one.
type Ballot struct{ Round, Nonce uint64 }

func (b Ballot) compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Round, other.Round), cmp.Compare(b.Nonce, other.Nonce))
}

func (b Ballot) orLater(other Ballot) Ballot {
	if b.compare(other) < 0 {
		return other
	}
	return b
}

// A Tag names one value of a register. The zero Tag is that of a register which has never been written.
type Tag uint64

// A Proposal offers a value for a slot. Slots count a register's values from 1, and nobody
// proposes for a slot before the one below it is chosen. A ballot proposes only once for each.
type Proposal struct {
	Slot   uint64
	Ballot Ballot
	Tag    Tag
}

// compare puts the slot first, so the longer history wins even against a ballot that was misled by an old store.
func (p Proposal) compare(other Proposal) int {
	return cmp.Or(cmp.Compare(p.Slot, other.Slot), p.Ballot.compare(other.Ballot))
}

// A Value is a Proposal with its content.
type Value struct {
	Proposal
	Data []byte
}

// A Mark says how far one store's cell has got. It never falls, unless the store is rolled back.
type Mark struct {
	// Life rises when the store is given up for lost. What it promised in an earlier life no longer counts.
	Life uint64
	// Writes counts the cell's writes in this life.
	Writes uint64
}

func (m Mark) isBelow(other Mark) bool {
	return cmp.Or(cmp.Compare(m.Life, other.Life), cmp.Compare(m.Writes, other.Writes)) < 0
}

// WritesOfCopy begins the count of a cell that was copied to its store, so that it is not taken for a new one.
const WritesOfCopy = 2

// isNew reports whether a cell was written where there was none. Its writer may have seen none before the
// store was emptied, and another's cell may have come and gone meanwhile. So only the store's label can vouch for it.
func (m Mark) isNew() bool { return m.Writes == 1 }

// Marks has a Mark for each store.
type Marks [Stores]Mark

func (m Marks) join(others Marks) Marks {
	for store, other := range others {
		if m[store].isBelow(other) {
			m[store] = other
		}
	}
	return m
}

// A Cell is what one store has of a register: the state of a Paxos acceptor.
type Cell struct {
	// Promised is at least the Value's ballot. The cell accepts no proposal of a lower one.
	Promised Ballot
	Value
	// Marks has the store's own Mark, and the least that each other store must show.
	Marks Marks
}

// IsBefore reports whether a cell is an earlier state of the same store's than another.
func (c Cell) IsBefore(other Cell, store int) bool { return c.Marks[store].isBelow(other.Marks[store]) }

// holds reports whether the cell has accepted a proposal, or a later one that could only follow once that was chosen.
func (c Cell) holds(p Proposal) bool { return c.Ballot == p.Ballot && c.Slot >= p.Slot }

// A stored cell begins with the magic, whose first byte begins no protobuf message and no JSON.
// So a process that takes the store for a whole vault can neither read the file nor go on from it.
const (
	magic      = "\x00cell"
	cellFormat = 1
)

type header struct {
	Format   uint8
	Promised Ballot
	Accepted Proposal
	Marks    Marks
}

// ErrNoCell means that a file is not one that Cell.Encode wrote.
var ErrNoCell = errors.New("the file is no part of a register")

// Encode returns the stored form.
func (c Cell) Encode() []byte {
	encoded, _ := binary.Append([]byte(magic), binary.BigEndian, header{cellFormat, c.Promised, c.Proposal, c.Marks}) // its size is fixed
	return append(encoded, c.Data...)
}

// Decode reads what Encode wrote. The cell's Data is part of file.
func Decode(file []byte) (Cell, error) {
	rest, isCell := bytes.CutPrefix(file, []byte(magic))
	if isCell && len(rest) > 0 && rest[0] > cellFormat {
		return Cell{}, format.Newer("a record in the vault", uint64(rest[0]), cellFormat)
	}
	var h header
	length, err := binary.Decode(rest, binary.BigEndian, &h)
	if !isCell || err != nil {
		return Cell{}, ErrNoCell
	}
	return Cell{h.Promised, Value{h.Accepted, rest[length:]}, h.Marks}, nil
}
