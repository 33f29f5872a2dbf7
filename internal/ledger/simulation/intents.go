package simulation

import (
	"context"
	"errors"
	"time"

	"ration/internal/catalog"
	"ration/internal/ledger/client"
	"ration/internal/shipping"
)

// useIntents lets a process write intents, and sweep them far more often than a real node does.
func (p *process) useIntents() {
	if p.vault == nil || p.timing != nil || !p.hasOwnIDs {
		return
	}
	p.client.Intents.Vault = func(context.Context, int, time.Duration) (shipping.Files, func()) {
		return &intentFiles{vaultLink: vaultLink{p.node}}, func() {}
	}
	p.spawn(func(t *task) {
		for {
			if t.sleep(t.between(0, 20*time.Second)); t.client.Intents.Sweep(context.Background()) != nil {
				t.count("intents: a sweep fails")
			}
		}
	})
}

// intentFiles is the vault as a task calls it.
type intentFiles struct {
	vaultLink
	about        *jobID // nil in a sweep
	hasAllowance bool
}

// call waits before and after the vault acts, and tells the model of a job that an allowance lets go on without it.
func (f *intentFiles) call(act func() error) error {
	t, slowest := f.running, 20*time.Millisecond
	if f.vault.slow > 0 {
		slowest = 400 * time.Millisecond
	}
	t.sleep(f.between(0, slowest))
	err := act()
	if t.sleep(f.between(0, slowest)); err != nil && f.about != nil {
		f.about.lacksIntent = f.about.lacksIntent || f.hasAllowance
		f.count("intents: a job misses the vault")
		return errors.Join(client.ErrVaultIsOut, err)
	}
	return err
}

func (f *intentFiles) Put(name string, id []byte) error {
	f.about, f.hasAllowance = f.ids[numberIn(id)], f.view.Vault.Allowance != catalog.NoAllowance
	return f.call(func() error { return f.vaultLink.Put(name, id) })
}

func (f *intentFiles) List(prefix string) (names []string, err error) {
	err = f.call(func() (err error) {
		names, err = f.vaultLink.List(prefix)
		return err
	})
	return names, err
}

func (f *intentFiles) Delete(name string) error {
	f.count("intents: swept")
	return f.call(func() error { return f.vaultLink.Delete(name) })
}
