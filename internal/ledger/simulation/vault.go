package simulation

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"ration/internal/cluster/replica/core"
	"ration/internal/shipping"
)

// vault stands in for the store outside the cluster. It is a shipping.Files that never fails.
type vault struct {
	files  map[string]vaultFile
	writes int
	sizes  shipping.Sizes
	three  *threeStores // nil for a vault of one store

	// The faults in force, which may overlap.
	outages, flaky, slow int
	latency              time.Duration // added to every call
}

type vaultFile struct {
	data []byte
	tag  string
}

var errVault = errors.New("the simulated vault failed")

func (v *vault) Get(name string) ([]byte, string, error) {
	if v.hasRegister(name) {
		return v.three.callBy(nil, name).get()
	}
	return v.files[name].data, v.files[name].tag, nil
}

func (v *vault) Put(name string, data []byte) error {
	v.writes++
	v.files[name] = vaultFile{data, strconv.Itoa(v.writes)}
	return nil
}

func (v *vault) Swap(name, old string, data []byte) (string, error) {
	if v.hasRegister(name) {
		return v.three.callBy(nil, name).swap(old, data)
	}
	if v.files[name].tag != old {
		return "", errVault
	}
	err := v.Put(name, data)
	return v.files[name].tag, err
}

func (v *vault) List(prefix string) ([]string, error) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.files)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func (v *vault) Delete(name string) error {
	delete(v.files, name)
	return nil
}

// vaultLink is the vault as one node reaches it, with its faults.
type vaultLink struct{ *node }

func (l vaultLink) isDown() bool { return l.vault.outages+l.vaultCuts > 0 }

func (l vaultLink) Get(name string) ([]byte, string, error) {
	if l.vault.hasRegister(name) {
		return l.vault.three.callBy(l.node, name).get()
	}
	if l.isDown() || l.vault.flaky > 0 && l.chance(0.2) {
		return nil, "", errVault
	}
	return l.vault.Get(name)
}

func (l vaultLink) List(prefix string) ([]string, error) {
	if l.isDown() {
		return nil, errVault
	}
	return l.vault.List(prefix)
}

func (l vaultLink) Put(name string, data []byte) error {
	return l.write(func() error { return l.vault.Put(name, data) })
}

func (l vaultLink) Delete(name string) error {
	return l.write(func() error { return l.vault.Delete(name) })
}

func (l vaultLink) Swap(name, old string, data []byte) (string, error) {
	if l.vault.hasRegister(name) {
		return l.vault.three.callBy(l.node, name).swap(old, data)
	}
	err := l.write(func() error {
		_, err := l.vault.Swap(name, old, data)
		return err
	})
	return l.vault.files[name].tag, err
}

func (l vaultLink) write(apply func() error) error {
	switch {
	case l.isDown():
	case l.vault.flaky == 0 || l.chance(0.6):
		return apply()
	case l.chance(0.5):
		if apply() == nil {
			l.count("vault: a write lands, and its reply is lost")
		}
	default:
		l.after(l.between(0, pick(l.random, 300*time.Millisecond, 5*time.Second)), func() {
			if apply() == nil {
				l.count("vault: a write lands late")
			}
		})
	}
	return errVault
}

// shippingEnv is the shipping.Env of one replica.
type shippingEnv struct {
	*process
	group core.GroupID
}

func (e shippingEnv) HasVault() bool { return e.latest().Vault != nil }
func (shippingEnv) IsUpgraded() bool { return true }
func (e shippingEnv) Wake()          { e.replicas.AskForTurn(e.group) }
func (e shippingEnv) Random() uint64 { return e.drawID() }

// Do runs the work even if the process has ended meanwhile, as a request that is on its way would.
func (e shippingEnv) Do(work func(shipping.Files), done func()) {
	if e.timing != nil {
		e.timeCall(work, done)
		return
	}
	link, slowest := vaultLink{e.node}, 20*time.Millisecond
	if e.vault.slow > 0 || link.isDown() {
		slowest = 900 * time.Millisecond
	}
	e.after(e.between(0, slowest)+e.between(e.vault.latency*9/10, e.vault.latency), func() {
		work(link)
		e.later(e.between(0, slowest), done)
	})
}

func (e shippingEnv) Report(status shipping.Status) {
	if status.Fenced && e.model.disaster == nil {
		failf("node %d is fenced though nothing was lost: %s", e.id, status.Fault)
	}
}
