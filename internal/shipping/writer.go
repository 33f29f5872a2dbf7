package shipping

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
)

// Most of an old group's state never changes. So a snapshot is cut at the same keys as the one before it, and names
// that one's file for each part that is the same. journal/reusing-parts.md argues why trimming is still safe.

// partsPerStep bounds how long a writer goes on after its leader has given up.
const partsPerStep = 16

// A snapshotWriter uploads a state, and counts the parts in its snapshot. Only close may be called during a step.
type snapshotWriter struct {
	group          Group
	snapshot, base *Snapshot // the base may be nil
	partBytes      int

	reusable map[string]string // the names of the base's parts, by their hashes; nil until they have been read
	cuts     [][]byte          // the last key of each of the base's parts
	list     []*ListedPart
	unsent   []byte // the next part, once it has been read
	// isRead says that the last part has been read, and isWritten that the vault has listed all.
	isRead, isWritten bool
	// isBroken says that no further step can succeed.
	isBroken bool

	mutex sync.Mutex
	state Export // nil once it is closed
	next  func() (*Part, bool)
	stop  func()
}

// step writes a few more parts. After an error, the next step carries on.
func (w *snapshotWriter) step(files Files) error {
	if err := w.readBase(files); err != nil {
		return err
	}
	for range partsPerStep {
		if w.unsent == nil && w.isRead {
			return w.confirm(files)
		}
		if w.unsent == nil {
			if err := w.read(); err != nil {
				w.isBroken = true
				return err
			}
		}
		if w.unsent == nil {
			continue
		}
		if err := files.Put(w.group.partName(w.snapshot, w.snapshot.Parts), w.unsent); err != nil {
			return err
		}
		w.snapshot.Parts, w.unsent = w.snapshot.Parts+1, nil
	}
	return nil
}

// readBase finds the parts that may be reused. A base whose list is lost has none, and nor has one that is reported as damaged.
func (w *snapshotWriter) readBase(files Files) error {
	if w.base == nil || w.reusable != nil {
		return nil
	}
	list, err := listOf(files, w.group, w.base)
	if err != nil && !errors.Is(err, ErrLacksFiles) && !errors.Is(err, ErrDamaged) {
		return err
	}
	listed, err := files.List(w.group.snapshotFolder())
	if err != nil {
		return err
	}
	if w.reusable = map[string]string{}; slices.ContainsFunc(listed, w.base.isReportedBy) {
		return nil
	}
	for i, part := range list {
		if _, isListed := slices.BinarySearch(listed, w.group.snapshotFolder()+part.Name); isListed {
			w.reusable[string(part.Sha256)] = part.Name
		}
		if i < len(list)-1 { // the last part takes any new keys after it
			w.cuts = append(w.cuts, part.LastKey)
		}
	}
	return nil
}

var errGivenUp = errors.New("the snapshot was given up")

// read takes the next part from the state, and leaves it in unsent unless the base has it.
func (w *snapshotWriter) read() error {
	part, err := w.nextPart()
	if err != nil {
		return err
	}
	if w.isRead = !part.IsInner; w.isRead {
		part.List = w.list
	}
	w.unsent = append([]byte{}, encode(part)...)
	if w.snapshot.Bytes += uint64(len(w.unsent)); w.isRead {
		return nil
	}
	hash := sha256.Sum256(w.unsent)
	name, isReused := w.reusable[string(hash[:])]
	if isReused {
		w.snapshot.Base, w.unsent = w.base.Id, nil
	} else {
		name = strings.TrimPrefix(w.group.partName(w.snapshot, w.snapshot.Parts), w.group.snapshotFolder())
	}
	w.list = append(w.list, &ListedPart{Name: name, LastKey: part.Keys[len(part.Keys)-1], Sha256: hash[:]})
	return nil
}

func (w *snapshotWriter) nextPart() (*Part, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.state == nil {
		return nil, errGivenUp
	}
	if w.next == nil {
		w.next, w.stop = iter.Pull(cut(w.state.Pairs(), w.cuts, w.partBytes))
	}
	part, _ := w.next()
	if part.IsInner {
		return part, nil
	}
	return part, w.closeState()
}

// cut yields the parts of a state. One ends at each of some keys, and one that reaches partBytes is halved.
// The last is not inner, and is empty unless it is the only one.
func cut(pairs iter.Seq2[[]byte, []byte], cuts [][]byte, partBytes int) iter.Seq[*Part] {
	return func(yield func(*Part) bool) {
		rest, restBytes, isOnly := new(Part), 0, true
		take := func(leastBytes int) bool {
			count := 0
			for wanted := restBytes - leastBytes; count < len(rest.Keys) && restBytes > wanted; count++ {
				restBytes -= len(rest.Keys[count]) + len(rest.Values[count])
			}
			part := &Part{Keys: rest.Keys[:count], Values: rest.Values[:count], IsInner: true}
			rest, isOnly = &Part{Keys: slices.Clone(rest.Keys[count:]), Values: slices.Clone(rest.Values[count:])}, false
			return yield(part)
		}
		for key, value := range pairs {
			if key[0] == ownPrefix {
				continue
			}
			for ; len(cuts) > 0 && bytes.Compare(cuts[0], key) < 0; cuts = cuts[1:] {
				if restBytes > 0 && !take(restBytes) {
					return
				}
			}
			rest.Keys, rest.Values = append(rest.Keys, slices.Clone(key)), append(rest.Values, slices.Clone(value))
			for restBytes += len(key) + len(value); restBytes >= partBytes; {
				if !take(partBytes / 2) {
					return
				}
			}
		}
		if isOnly || restBytes == 0 || take(restBytes) {
			yield(rest)
		}
	}
}

func (p *Part) sizeBytes() (size int) {
	for i, key := range p.Keys {
		size += len(key) + len(p.Values[i])
	}
	return size
}

// confirm fails if another leader has taken the snapshot for abandoned, or the vault has lost a part.
func (w *snapshotWriter) confirm(files Files) error {
	listed, err := files.List(w.group.snapshotFolder())
	if err == nil {
		_, err = partsAmong(files, listed, w.group, w.snapshot)
	}
	w.isWritten, w.isBroken = err == nil, errors.Is(err, ErrLacksFiles) || errors.Is(err, ErrDamaged)
	return err
}

func (w *snapshotWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.closeState() // nothing more is read
}

func (w *snapshotWriter) closeState() error {
	state := w.state
	if state == nil {
		return nil
	}
	if w.state = nil; w.stop != nil {
		w.stop()
	}
	return state.Close()
}
