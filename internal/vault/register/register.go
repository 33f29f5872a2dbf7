// Package register makes one file that changes by compare-and-swap out of three stores, of which any two suffice.
//
// It is Paxos, with a slot for each value in turn. Each store has a Cell, which is an acceptor. A writer takes a ballot
// once, and keeps it while its swaps succeed. So each of them is one conditional write to the faster two stores.
//
// Paxos assumes that an acceptor forgets nothing, and a store may be emptied or rolled back. So each cell also says how far
// the other two are known to have got. A store that shows less is not believed until Revive has given it a new life.
//
// The package has no clock, goroutine or I/O. journal/three-stores.md has the argument, and ledger/vaultmodel the model.
package register

import (
	"errors"
	"sync"
)

var (
	// ErrChanged means that a register, or a File, is not as a Swap expected.
	ErrChanged = errors.New("the file in the vault has changed")
	// ErrOld means that a store has less than it is known to have had.
	ErrOld = errors.New("it has lost writes, so it was rolled back")
)

// A File is one store's cell. A write that fails may have happened, or may yet.
type File interface {
	// Read returns the cell, and the version by which to swap it. A store that never had one gives an empty cell in its present life.
	Read() (_ Cell, version string, _ error)
	// Recall is Read from memory. It may be out of date.
	Recall() (_ Cell, version string, isKnown bool)
	// Swap fails with ErrChanged unless the cell still has that version.
	Swap(version string, next Cell) error
	// Vouch fails unless the store has not been emptied since it began a life.
	Vouch(life uint64) error
}

// Manner says how a round is run.
type Manner struct {
	// Leads says that the round is under this process's own ballot. Such rounds should take turns at each store.
	Leads bool
	Wait  Wait
}

// A Wait says how long to wait for the last store, which may know that one of the others is old.
type Wait int

// A process waits longest when it knows nothing yet, and a little when it takes a ballot.
const (
	NoWait Wait = iota
	ShortWait
	LongWait
)

// A Reply is one store's cell after a round.
type Reply struct {
	Store int
	Cell  Cell
}

// Env is the world as one operation sees it.
type Env interface {
	// Ask calls visit for each store that is believed, in any order or at once. It fails unless a majority succeeds.
	// It may return as soon as one has, and let the last visit run on.
	Ask(manner Manner, visit func(store int, file File) (Cell, error)) ([]Reply, error)
	// IsUnanimous reports whether Ask also fails without the third store, unless an operator has given that up.
	// A value then counts as chosen only once every store that replies holds it.
	IsUnanimous() bool
	// Pause follows so many lost contests with another writer.
	Pause(losses int) error
	Random() uint64
}

// A Register is one process's memory of a register. Losing it costs only time. It is safe for concurrent use.
type Register struct {
	mutex sync.Mutex
	marks Marks  // the least that each store must show
	round uint64 // the highest that was seen promised
	// lastRead is the tag that the last Read returned, if hasRead.
	lastRead Tag
	hasRead  bool
	// lead is a chosen value's slot and tag, with a ballot that a majority has promised and that has proposed nothing
	// for the next slot. Whoever proposes takes it away first, since a second proposal would break Paxos.
	lead *lead
}

type lead struct {
	Proposal
	isUnanimous bool // it was taken in an Env that is
}

func (r *Register) floor() Marks {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.marks
}

func (r *Register) learn(cell Cell) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.marks, r.round = r.marks.join(cell.Marks), max(r.round, cell.Promised.Round)
}

// Demand makes this process believe a store only from some life on, and its writes pass that on.
func (r *Register) Demand(store int, life uint64) {
	var demand Cell
	demand.Marks[store].Life = life
	r.learn(demand)
}

// Read returns the value of the last Swap that had succeeded when it began, or a later one. Its Data must not be changed.
// It takes no ballot, and so disturbs no writer, unless one was cut short.
func (r *Register) Read(env Env) (Value, error) {
	r.mutex.Lock()
	reading := request{step: unchanged, onlyReads: true}
	if !r.hasRead {
		reading.Wait = LongWait
	}
	r.mutex.Unlock()
	value, isChosen, err := r.look(env, reading)
	for losses := 1; err == nil && !isChosen; losses++ {
		// A writer is at work, or was cut short. Many readers that took ballots at once would let nobody finish.
		if err = pause(env, losses); err == nil {
			value, isChosen, err = r.look(env, request{step: unchanged, onlyReads: true})
		}
		if err == nil && !isChosen && losses >= patientLooks {
			value, isChosen, err = r.takeLead(env)
		}
	}
	if err != nil {
		return Value{}, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastRead, r.hasRead = value.Tag, true
	return value, nil
}

// patientLooks is how often a reader looks again before it takes a ballot.
const patientLooks = 2

// look finds the newest proposal, and helps it along unless a promise forbids that.
func (r *Register) look(env Env, reading request) (_ Value, isChosen bool, _ error) {
	replies, err := r.ask(env, reading)
	if err != nil {
		return Value{}, false, err
	}
	value := replies.newest()
	if isChosen = replies.haveChosen(env, value.Proposal); !isChosen { // it may be, by a store that has not answered
		isChosen, err = r.offer(env, value, false)
	}
	return value, isChosen, err
}

// Spread is Read, and then gives the value to any store that lags.
func (r *Register) Spread(env Env) error {
	value, err := r.Read(env)
	if err == nil {
		_, err = r.offer(env, value, false)
	}
	return err
}

// Swap writes a value only if the register still has the old one. After any other error than ErrChanged it may yet take effect.
func (r *Register) Swap(env Env, old Tag, data []byte) (Tag, error) {
	tag := Tag(env.Random() | 1)
	for losses := 0; ; {
		lead, wasRead := r.claim(env, old)
		if lead != nil {
			next := Value{Proposal{lead.Slot + 1, lead.Ballot, tag}, data}
			if isChosen, err := r.offer(env, next, true); err != nil {
				return 0, err
			} else if isChosen {
				r.keep(env, next.Proposal)
				return tag, nil
			}
			losses++
		}
		present, isKnown, err := Value{Proposal: Proposal{Tag: old}}, true, pause(env, losses)
		if err == nil && (!wasRead || losses > 0) { // a writer that cannot win disturbs nobody
			present, err = r.Read(env)
		}
		if err == nil && present.Tag == old {
			present, isKnown, err = r.takeLead(env)
		}
		switch {
		case err != nil:
			return 0, err
		case !isKnown:
			losses++
		case present.Tag == tag: // another process has finished this swap
			return tag, nil
		case present.Tag != old:
			return 0, ErrChanged
		}
	}
}

func pause(env Env, losses int) error {
	switch {
	case losses == 0:
		return nil
	case losses > mostRounds:
		return errContended
	}
	return env.Pause(losses)
}

// claim takes the lead away if it is at a value, and enough stores have promised it.
func (r *Register) claim(env Env, tag Tag) (claimed *lead, wasRead bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.lead != nil && r.lead.Tag == tag && (r.lead.isUnanimous || !env.IsUnanimous()) {
		claimed, r.lead = r.lead, nil
	}
	return claimed, r.hasRead && r.lastRead == tag
}

func (r *Register) keep(env Env, chosen Proposal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lead = &lead{chosen, env.IsUnanimous()}
}

// takeLead is the first phase of Paxos. It returns the present value, unless a higher ballot has come between.
func (r *Register) takeLead(env Env) (_ Value, leads bool, _ error) {
	r.mutex.Lock()
	ballot := Ballot{r.round + 1, env.Random()}
	r.mutex.Unlock()
	replies, err := r.ask(env, request{Manner: Manner{Leads: true, Wait: ShortWait}, step: func(cell Cell) (Cell, bool) {
		isHigher := ballot.compare(cell.Promised) > 0
		cell.Promised = ballot
		return cell, isHigher
	}})
	if err != nil || replies.count(func(cell Cell) bool { return cell.Promised == ballot }) < len(replies) {
		return Value{}, false, err
	}
	value := replies.newest()
	if leads = replies.haveChosen(env, value.Proposal); !leads {
		value.Ballot = ballot
		leads, err = r.offer(env, value, true)
	}
	if leads {
		r.keep(env, Proposal{value.Slot, ballot, value.Tag})
	}
	return value, leads, err
}

// offer is the second phase of Paxos. Anybody may repeat another's proposal, as a network may repeat a message.
func (r *Register) offer(env Env, value Value, isOwn bool) (isChosen bool, _ error) {
	replies, err := r.ask(env, request{Manner: Manner{Leads: isOwn}, step: func(cell Cell) (Cell, bool) {
		accepts := value.Ballot.compare(cell.Promised) >= 0 && value.compare(cell.Proposal) > 0
		cell.Promised, cell.Value = value.Ballot, value
		return cell, accepts
	}})
	return replies.haveChosen(env, value.Proposal), err
}

// ErrSuperseded means that a store has been given a later life than the one in hand.
var ErrSuperseded = errors.New("another process is catching the store up")

// Revive returns the cell with which a lost store begins a new life, from both other stores. Env must not ask the lost one.
// No other call may be given the same life, and the cell must not replace one that has this life or a later.
//
// Both others first note the life. A writer that the lost store had answered then either reached one of them
// earlier, so that the cell has its promise or value, or learns from it that the answer is void.
func (r *Register) Revive(env Env, lost int, life uint64) (Cell, error) {
	r.Demand(lost, life)
	for range mostRounds {
		replies, err := r.ask(env, request{step: func(cell Cell) (Cell, bool) { return cell, cell.Marks[lost].Life < life }})
		if err != nil {
			return Cell{}, err
		}
		revived := Cell{Value: replies.newest()}
		for _, reply := range replies {
			revived.Promised, revived.Marks = revived.Promised.orLater(reply.Cell.Promised), revived.Marks.join(reply.Cell.Marks)
		}
		if revived.Marks[lost] != (Mark{Life: life}) {
			return Cell{}, ErrSuperseded
		}
		// A copy of a proposal counts as a vote for it, which the store must not give against a promise.
		if replies.haveChosen(env, revived.Proposal) || revived.Promised == revived.Ballot {
			revived.Marks[lost].Writes = WritesOfCopy
			return revived, nil
		}
		if _, err := r.Read(env); err != nil {
			return Cell{}, err
		}
	}
	return Cell{}, errContended
}
