package register

import (
	"errors"
	"slices"
)

// A round has each store take one step of Paxos. A store can only compare and swap a file, so the process does the
// step for it: it reads the cell, works out the next, and swaps that in, again and again until no other write comes between.

// A request is one round's work.
type request struct {
	// step returns the cell's next state, if it changes.
	step      func(Cell) (next Cell, changes bool)
	onlyReads bool
	Manner
}

func unchanged(cell Cell) (Cell, bool) { return cell, false }

// mostSwaps bounds one store's part in a round, and mostRounds the rounds of one operation.
const mostSwaps, mostRounds = 8, 8

var errContended = errors.New("other writers keep changing the record in the vault")

// visit is one store's part in a round.
func (r *Register) visit(store int, file File, q request) (_ Cell, err error) {
	var cell Cell
	var version string
	var isRecalled bool
	if q.Leads { // which saves the reading
		cell, version, isRecalled = file.Recall()
		isRecalled = isRecalled && !cell.Marks[store].isNew()
	}
	for range mostSwaps {
		least := r.floor()[store] // as of before the reading, so the store had got this far by then
		if !isRecalled {
			if cell, version, err = file.Read(); err == nil {
				err = vouchIfNew(file, cell.Marks[store])
			}
			if err != nil {
				return Cell{}, err
			}
			r.learn(cell)
		}
		next, changes := q.step(cell)
		switch isOld := cell.Marks[store].isBelow(least); {
		case isRecalled && (isOld || !changes): // only a swap would show that the cell is still so
		case isOld:
			return Cell{}, ErrOld
		case !changes:
			return cell, nil
		default:
			own := cell.Marks[store]
			next.Marks = next.Marks.join(r.floor())
			next.Marks[store] = Mark{own.Life, own.Writes + 1}
			if err = file.Swap(version, next); err == nil {
				err = vouchIfNew(file, next.Marks[store])
			}
			if err == nil {
				r.learn(next)
				return next, nil
			}
			if !errors.Is(err, ErrChanged) {
				return Cell{}, err
			}
		}
		isRecalled = false
	}
	return Cell{}, errContended
}

func vouchIfNew(file File, own Mark) error {
	if !own.isNew() {
		return nil
	}
	return file.Vouch(own.Life)
}

// cells are the replies to one round, from a majority at least.
type cells []Reply

// ask runs a round. If one reply shows that another may be from an old store, it asks again, and visit then finds out.
func (r *Register) ask(env Env, q request) (cells, error) {
	var wasHeard [Stores]bool
	for range mostRounds {
		replies, err := env.Ask(q.Manner, func(store int, file File) (Cell, error) { return r.visit(store, file, q) })
		if err != nil {
			return nil, err
		}
		// A reply may also be behind because a writer was quicker. So each store's word is checked once, or a busy writer would starve a reader.
		hasNewWitness := q.onlyReads && slices.ContainsFunc(replies, func(reply Reply) bool { return !wasHeard[reply.Store] })
		floor, isSuspect := r.floor(), false
		for _, reply := range replies {
			own, least := reply.Cell.Marks[reply.Store], floor[reply.Store]
			wasHeard[reply.Store], isSuspect = true, isSuspect || own.Life < least.Life || hasNewWitness && own.isBelow(least)
		}
		if !isSuspect {
			return replies, nil
		}
	}
	return nil, errContended
}

func (c cells) newest() Value {
	return slices.MaxFunc(c, func(a, b Reply) int { return a.Cell.compare(b.Cell.Proposal) }).Cell.Value
}

func (c cells) count(test func(Cell) bool) (count int) {
	for _, reply := range c {
		if test(reply.Cell) {
			count++
		}
	}
	return count
}

// haveChosen reports whether enough stores have accepted a proposal. Its slot can then have no other value.
func (c cells) haveChosen(env Env, p Proposal) bool {
	holders := c.count(func(cell Cell) bool { return cell.holds(p) })
	return holders >= Majority && (holders == len(c) || !env.IsUnanimous())
}
