package shipping

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A leader that ends in the middle of a snapshot leaves its parts behind, and those can fill the vault before any trimming is due.
// So a leader deletes each unfinished snapshot that has stood still while it has led, once its writer can never name it.
// journal/resuming-uploads.md argues why that is safe.

// sweepPatience is far longer than a leader that is not paused takes to learn that it was deposed or fenced.
const sweepPatience = 10 * time.Second

// sweeps is what a leader knows of other snapshots than its own.
type sweeps struct {
	inherited uint64 // the index of the last entry before the leader's term
	// isUnrivalled says that every voter has followed the leader, and so has ended any term of its own.
	isUnrivalled bool
	givenUp      []string // the stems of the snapshots that the leader has ended unfinished
	sweeping     chore
	isSwept      bool // the last listing left nothing to do
	// strays has the numbers of the parts that the last listing showed, by their stem and in order.
	strays   map[string][]int
	listedAt time.Duration // the leader's led
}

// Unrivalled tells a leader that every voter of its group has answered it in its term.
func (s *Shipper) Unrivalled() { s.leader.isUnrivalled = true }

// Regroup takes the index of an entry that has left one of the group's nodes without its vote.
func (s *Shipper) Regroup(index uint64) { s.history.Regrouped = index }

func (l *leader) hasFencedOthers() bool { return l.known.GetHead().GetIndex() > l.inherited }

// orphans returns a test of whether a snapshot's writer is known by now to have dropped it, or to be fenced.
func (l *leader) orphans() func(stem string) bool {
	isFenced, isUnrivalled, givenUp := l.hasFencedOthers(), l.isUnrivalled, slices.Clone(l.givenUp)
	head, regrouped := l.known.GetHead().GetIndex(), l.history.Regrouped
	return func(stem string) bool {
		return isFenced || slices.Contains(givenUp, stem) || isUnrivalled && max(head, l.Group.indexOf(stem)) > regrouped
	}
}

// sweep begins once a record has fenced all earlier leaders, or if the leader can't ship, as in a full vault.
func (l *leader) sweep() {
	isDue := l.failed || !l.isSwept && l.hasFencedOthers()
	if !isDue || !l.isFree(l.sweeping) || l.strays != nil && l.led-l.listedAt < sweepPatience {
		return
	}
	var own []string
	if l.draft != nil {
		own = append(own, l.Group.stemOf(l.draft.snapshot))
	}
	if l.sending != nil {
		own = append(own, l.Group.stemOf(l.sending.snapshot))
	}
	earlier, isOrphan, record, epoch, isSwept := l.strays, l.orphans(), *l.known, l.history.Epoch, true
	var strays map[string][]int
	l.sweeping.running = true
	l.call(func(files Files) error {
		names, err := files.List(l.Group.snapshotFolder())
		strays = partsByStem(names)
		for _, stem := range slices.Sorted(maps.Keys(strays)) {
			switch {
			case err != nil:
			case slices.Contains(own, stem) || record.mayNeed(stem):
				delete(strays, stem)
			case isOrphan(stem) && len(earlier[stem]) > 0 && slices.Max(earlier[stem]) == slices.Max(strays[stem]):
				err = l.deleteIfAbandoned(files, epoch, stem, strays[stem])
			default:
				isSwept = false
			}
		}
		return err
	}, func(err error) { // a failure shows no outage, since no reply waits for a sweep
		if l.sweeping.running = false; err != nil {
			l.sweeping.failedAt = l.now
			return
		}
		l.strays, l.listedAt, l.isSwept = strays, l.led, isSwept
		l.givenUp = slices.DeleteFunc(l.givenUp, func(stem string) bool { return earlier[stem] != nil && strays[stem] == nil })
	})
}

// mayNeed reports whether some parts are of a record's snapshot, or of an older one. Only trimming knows which of those are reused.
func (r Reading) mayNeed(stem string) bool {
	return stem == r.Group.stemOf(r.GetSnapshot()) || r.Group.indexOf(stem) < r.GetSnapshot().GetAt().GetIndex()
}

func (g Group) indexOf(stem string) uint64 {
	index, _ := indexIn(strings.TrimPrefix(stem, g.snapshotFolder()))
	return index
}

func partsByStem(names []string) map[string][]int {
	parts := map[string][]int{}
	for _, name := range names {
		stem := name[:strings.LastIndex(name, "-")+1]
		if number, err := strconv.Atoi(name[len(stem):]); err == nil {
			parts[stem] = append(parts[stem], number)
		}
	}
	for _, numbers := range parts {
		slices.Sort(numbers)
	}
	return parts
}

// deleteIfAbandoned deletes the highest part last, since only that one shows that a snapshot is unfinished.
func (c *Config) deleteIfAbandoned(files Files, epoch uint64, stem string, numbers []int) error {
	record, err := Read(files, c.Group)
	if err != nil || record.GetEpoch() > epoch || record.mayNeed(stem) {
		return err
	}
	var names []string
	for _, number := range numbers {
		names = append(names, stem+strconv.Itoa(number))
	}
	highest := new(Part)
	if err := fetch(files, names[len(names)-1], highest); errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	if !highest.IsInner && highest.sizeBytes() < c.Sizes.File {
		return nil
	}
	return deleteAll(files, names)
}
