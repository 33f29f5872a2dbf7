package vault

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ration/internal/vault/register"
)

// labelName is the file that makes a store the vault of one cluster. It holds the vault's random
// ID, encrypted like any other file, so only that cluster can read it. In one of three stores it is a storeLabel.
const labelName = "label"

// unfilledName is a file that lies in a vault from before it is labelled a second time, until the catalog has noted that it must be filled.
const unfilledName = "unfilled"

var (
	// ErrNone means that the cluster has no vault.
	ErrNone = errors.New("no vault is attached")
	// ErrNoLabel means that a store has never been made a vault, or has been emptied.
	ErrNoLabel = errors.New("the store holds no vault: check its URL, and that nobody has emptied it")
	// ErrForeign means that a store is not this cluster's vault.
	ErrForeign = errors.New("another cluster uses this vault: give each cluster a folder or prefix of its own")
	// ErrKeepsVersions means that a bucket cannot be a vault, since nothing would ever leave it.
	ErrKeepsVersions = errors.New("this bucket keeps old versions of its files, so each job would leave one, and erased rows would stay: " +
		"suspend its versioning, or use a bucket without it")
)

var (
	errOtherVault = errors.New("this is not the vault that the cluster attached: check its URL")
	errOneOfThree = errors.New("this store is one of a vault's three: give all three, as a running node's vault.yaml does")
)

// Vault is one cluster's encrypted Store. Its calls fail unless the last Check found the cluster's
// label, so a wrong or emptied store is an outage, and never looks like a vault with no files.
type Vault struct {
	Store
	// stores has each store under the first key, which is for the files that tell nothing. These and the next lack the check of the label.
	stores []encrypted
	alone  *soleStore
	three  *trio // nil unless the Config has three stores
	// isThree is set for good once the labels show that three is the vault, which they do not while it grows from one.
	isThree  atomic.Bool
	keyring  *Keyring
	id       string // from Config
	labelled atomic.Bool
	unfilled atomic.Bool
	// storedGeneration is that of the ring which the vault was last seen to have.
	storedGeneration atomic.Int64
	knowsRing        Lease
	ringWriting      ringWriting
}

// Open returns the vault of the cluster whose keys are given. It reads and writes nothing.
func Open(config Config, keyring *Keyring) (*Vault, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	var stores []Store
	for index, place := range config.Places() {
		store, err := openStore(place, index)
		if err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return newVault(stores, config.ID, keyring), nil
}

func newVault(stores []Store, id string, keyring *Keyring) *Vault {
	v, first := &Vault{id: id, keyring: keyring}, firstKey(keyring.first)
	var members [register.Stores]*member
	for index, store := range stores {
		v.stores = append(v.stores, encrypted{store, first})
		members[index] = &member{index, store, v.stores[index], id}
	}
	if len(v.stores) == register.Stores {
		v.three = &trio{roster: newRoster(members), keyring: keyring, files: encrypted{keys: v}, common: encrypted{keys: first}}
	}
	v.Store, v.alone = Finder(v.checked), &soleStore{Store: encrypted{v.stores[0].Store, v}, check: v.confirmAlone}
	return v
}

func (v *Vault) usesThree() bool {
	if v.three != nil && !v.isThree.Load() {
		if now := v.three.now(); now.lacksMajority() == nil {
			v.isThree.Store(true)
		}
	}
	return v.isThree.Load()
}

// common is the vault for the files that stay under the first key.
func (v *Vault) common() Store {
	if v.usesThree() {
		return v.three
	}
	return v.stores[0]
}

// tryStore fails unless a store, which need not exist if it is a folder, can be part of a vault.
func tryStore(ctx context.Context, store encrypted) error {
	if folder, ok := store.Store.(*folder); ok {
		if err := folder.prepare(); err != nil {
			return err
		}
	}
	if err := Probe(ctx, store); err != nil {
		return err
	}
	if bucket, ok := store.Store.(*s3Store); ok && bucket.keepsVersions.Load() {
		return ErrKeepsVersions
	}
	return nil
}

// Claim probes the stores, labels them as this cluster's vault unless they are one, and returns its ID.
// Only a person's order may lead to it, since it makes a new vault wherever it finds none.
func (v *Vault) Claim(ctx context.Context) (id string, err error) {
	if v.three != nil {
		err = v.three.found(ctx, v.id)
	} else {
		err = v.foundAlone(ctx)
	}
	if err != nil {
		return "", err
	}
	if id, err = v.Check(ctx); err == nil && v.keyring.generation() > 0 {
		_, err = v.SyncKeys(ctx)
	}
	return id, err
}

func (v *Vault) foundAlone(ctx context.Context) error {
	if v.id == "" {
		if err := checkVacant(ctx, v.stores[0]); err != nil {
			return err
		}
	}
	if err := tryStore(ctx, v.stores[0]); err != nil {
		return err
	}
	if v.id != "" {
		_, err := v.Check(ctx)
		if err == ErrNoLabel {
			err = v.stores[0].Put(ctx, unfilledName, nil)
		}
		if err != nil {
			return err
		}
	}
	if _, err := swapSurely(ctx, v.stores[0], labelName, Absent, cmp.Or(v.id, rand.Text())); !errors.Is(err, ErrDamaged) {
		return err
	}
	return nil
}

// Check reads the labels, and returns the vault's ID.
func (v *Vault) Check(ctx context.Context) (id string, err error) {
	if v.three != nil {
		id, err = v.checkThree(ctx)
	} else if id, err = v.checkAlone(ctx); err != nil && id == "" && err != ErrNoLabel && err != ErrForeign {
		return "", err // which says nothing of the label
	}
	if err == nil && (!v.labelled.Load() || v.unfilled.Load()) {
		unfilled, err := IsUnfilled(ctx, v.common())
		if err != nil {
			return "", err
		}
		v.unfilled.Store(unfilled)
	}
	if v.labelled.Store(err == nil); err != nil {
		v.storedGeneration.Store(0)
	}
	return id, err
}

func (v *Vault) checkAlone(ctx context.Context) (id string, _ error) {
	began := time.Now()
	label, _, err := readLabel(ctx, v.stores[0], v.id)
	if err == nil && !label.isAlone {
		err = errOneOfThree
	} else if err == nil {
		v.alone.isWhole.renew(began)
	}
	return label.Vault, err
}

func (v *Vault) confirmAlone(ctx context.Context) error {
	_, err := v.checkAlone(ctx)
	return err
}

func (v *Vault) checkThree(ctx context.Context) (id string, _ error) {
	now, err := v.three.check(ctx, 0)
	if v.id == "" && now.isHalfGrown() { // the site may have been lost just then
		_ = v.three.shareRecords(ctx) // one store is enough
		now, err = v.three.check(ctx, 0)
	}
	if err != nil {
		return "", err
	}
	if now.isAlone() {
		return now.seen[0].label.Vault, nil
	}
	v.isThree.Store(true)
	return now.soundLabel().Vault, nil
}

// TryAll fails unless every store has this vault's label, and passes a Probe. While the first is the whole vault, only the new ones must.
func (v *Vault) TryAll(ctx context.Context, isNew func(store int) bool) error {
	if _, err := v.Check(ctx); err != nil {
		return err
	}
	if v.three == nil {
		return Probe(ctx, v)
	}
	return v.three.eachStore(func(m *member) error {
		if !v.usesThree() && m.index > 0 && !isNew(m.index) {
			return nil
		}
		if seen := v.three.look(ctx, m); seen.err != nil {
			return seen.err
		}
		return Probe(ctx, m.common)
	})
}

// Enrol labels those of three stores that are new or empty, so that CatchUp fills them. It needs two others that are sound, or a
// vault of one in the first place. Only a person's order may lead to it, since a folder's storage may only be unmounted.
func (v *Vault) Enrol(ctx context.Context, isNew func(store int) bool) error {
	return v.three.enrolNew(ctx, isNew)
}

// Stores returns the state of each of three stores as of the last Check, or nil for a vault of one.
func (v *Vault) Stores() []StoreState {
	if v.three == nil {
		return nil
	}
	return v.three.states()
}

// IsSound reports whether no store is known to need a catch-up.
func (v *Vault) IsSound() bool {
	return !slices.ContainsFunc(v.Stores(), func(state StoreState) bool { return state.Condition != Sound })
}

// Survey is Stores after each store has answered, or has been silent for too long.
func (v *Vault) Survey(ctx context.Context) []StoreState {
	if v.three != nil {
		_, _ = v.three.checkAll(ctx) // a store that has not answered is down
	}
	return v.Stores()
}

// Publish tells the other processes of a store that has missed a write of this one, or that this one has found old.
func (v *Vault) Publish(ctx context.Context) error {
	if !v.usesThree() {
		return nil
	}
	return v.three.publish(ctx)
}

// Compare has each of three stores count as behind until it has the others' files. It is for when a writer may have died.
// It leaves out the answers from before a moment, since that writer can hardly have been writing those. The zero time leaves out none.
func (v *Vault) Compare(since time.Time) {
	for store := range v.Stores() {
		v.three.missed[store].add(spanSince(since))
	}
}

// Narrow lets this process say in the labels which answers a store has missed. No process of release 0.6.0 may run any more.
func (v *Vault) Narrow() {
	if v.three != nil {
		v.three.narrows.Store(true)
	}
}

// Settle returns nil once each write of this process has reached all stores, or the labels say who lacks it.
// Nothing may begin a write meanwhile, or call Publish.
func (v *Vault) Settle(ctx context.Context) error {
	for store := range v.Stores() {
		for !v.three.orders[store].isIdle() {
			select {
			case <-time.After(leastLabelInterval):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	err := v.Publish(ctx)
	for store := range v.Stores() {
		if v.three.missed[store].exist() {
			return cmp.Or(err, ErrStoreBehind)
		}
	}
	return nil
}

// CatchUp brings the stores that are behind or lost up to date, and grows a vault of one.
// It may take hours. One process should do it, though several do no harm.
func (v *Vault) CatchUp(ctx context.Context, nodes Care) (hasWorked bool, _ error) {
	if v.three == nil {
		return false, nil
	}
	hasWorked, err := v.three.catchUp(ctx, nodes)
	if hasWorked { // a store may have missed NoteFilling, which must then be repeated
		if unfilled, _ := IsUnfilled(Thorough(ctx), v.common()); unfilled {
			v.unfilled.Store(true)
		}
	}
	return hasWorked, err
}

// MayStillWrite is that of a Link.
func (v *Vault) MayStillWrite(before time.Time) bool {
	for store := range v.stores {
		if v.three != nil && v.three.stragglers[store].anyBefore(before) {
			return true
		}
	}
	return false
}

// IsUnfilled reports whether a vault was made anew, and nobody has undertaken to fill it.
func IsUnfilled(ctx context.Context, store Store) (bool, error) {
	_, _, err := store.Get(ctx, unfilledName)
	if err != nil && !IsLost(err) {
		return false, err
	}
	return !errors.Is(err, ErrNotFound), nil
}

// Unfilled is IsUnfilled as of the last Check.
func (v *Vault) Unfilled() bool { return v.unfilled.Load() }

// NoteFilling ends Unfilled.
func (v *Vault) NoteFilling(ctx context.Context) error {
	err := v.Delete(ctx, unfilledName)
	if err == nil {
		v.unfilled.Store(false)
	}
	return err
}

func (v *Vault) checked(ctx context.Context) (_ Store, err error) {
	if !v.labelled.Load() || v.hasJustGrown() {
		_, err = v.Check(ctx)
	}
	switch {
	case v.usesThree():
		return v.three, err
	case v.three != nil && careOf(ctx) == everywhere: // the other two are being given copies
		return nil, ErrStoreBehind
	case v.three != nil && isNeeded(ctx, 1) && isNeeded(ctx, 2): // only they can tell that the first is no backup
		if now := v.three.now(); now.hasFailed(1) && now.hasFailed(2) {
			return nil, cmp.Or[error](err, NeededStoreError{2, now.unreachable(1)})
		}
	}
	return v.alone, err
}

func (v *Vault) hasJustGrown() bool {
	if v.three == nil || v.usesThree() {
		return false
	}
	v.three.refresh(labelInterval / 4)
	now := v.three.now()
	return !now.isAlone()
}
