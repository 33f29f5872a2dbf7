package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/vault"
)

// vaultOffer asks a node whether it finds a vault with this ID at these URLs.
type vaultOffer struct {
	URL, ID   string
	OtherURLs []string `json:",omitempty"`
}

func offerOf(urls []string, id string) vaultOffer { return vaultOffer{urls[0], id, urls[1:]} }

func (o vaultOffer) urls() []string { return append([]string{o.URL}, o.OtherURLs...) }

// AttachVault probes and labels one store or three, and records them as the cluster's vault if every node that
// is up finds them there. It changes nothing if that vault is attached already.
func (n *node) AttachVault(ctx context.Context, actor string, urls []string, allowance catalog.Allowance) error {
	config, err := vault.NewConfig(urls...)
	if err != nil {
		return apitypes.Errorf(http.StatusBadRequest, "bad_vault", "%v", err)
	}
	err = n.attachVault(ctx, actor, config.URLs(), allowance)
	if attached := n.vault.attached(); attached != nil && slices.Equal(attached.URLs, config.URLs()) {
		return nil
	}
	return err
}

func (n *node) attachVault(ctx context.Context, actor string, urls []string, allowance catalog.Allowance) error {
	view := n.catalog.View()
	err := view.CheckAttach()
	if err == nil && len(urls) > 1 {
		err = catalog.CheckThreeStores(view)
	}
	if err != nil {
		return err
	}
	id, err := n.claimVault(ctx, urls)
	if err == nil {
		err = n.offerVault(ctx, offerOf(urls, id))
	}
	if err != nil {
		return refuseVault("the vault was not attached", err)
	}
	return n.catalog.AttachVault(ctx, actor, catalog.Attachment(urls[0], id, allowance, urls[1:]...))
}

// SetVaultStores labels the new or empty ones of three stores, and records them if every node that is up finds all three.
func (n *node) SetVaultStores(ctx context.Context, actor string, urls []string) error {
	view := n.catalog.View()
	if view.Vault == nil {
		return catalog.ErrNoVault
	}
	config, err := vault.NewConfig(urls...)
	if err != nil {
		return apitypes.Errorf(http.StatusBadRequest, "bad_vault", "%v", err)
	}
	urls = config.InOrderOf(view.Vault.URLs).URLs()
	if err := cmp.Or(catalog.CheckThreeStores(view), view.Vault.CheckStores(urls)); err != nil {
		return err
	}
	enrolling, cancel := context.WithTimeout(ctx, vault.ProbeTimeout)
	defer cancel()
	store, err := n.openOffered(offerOf(urls, view.Vault.ID))
	if err == nil {
		err = store.Enrol(enrolling, func(store int) bool { return !slices.Contains(view.Vault.URLs, urls[store]) })
	}
	if err == nil {
		err = n.offerVault(ctx, offerOf(urls, view.Vault.ID))
	}
	if err != nil {
		return refuseVault("the vault's stores were not changed", err)
	}
	return catalog.SetVaultStores(ctx, n.catalog, actor, urls)
}

var errCannotTryVault = errors.New("cannot try the vault yet, since it is starting or waits for its disk")

// refuseVault lets the client try again if the cause will pass.
func refuseVault(outcome string, cause error) error {
	if errors.Is(cause, errCannotTryVault) {
		return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable, "%s: %v", outcome, cause)
	}
	return apitypes.Errorf(http.StatusBadRequest, "bad_vault", "%s: %v", outcome, cause)
}

// AwaitVault needs a vault to be attached.
func (n *node) AwaitVault(ctx context.Context) error {
	return n.ledger.AwaitVault(ctx, n.vault.attached())
}

// CheckVaultPlace refuses a folder that would be lost or rolled back with a node's own, or that holds one.
// It passes over the stores that the vault has already.
func CheckVaultPlace(config vault.Config, present []string, nodeFolders ...string) error {
	for _, place := range config.Places() {
		if place.Folder() == "" || slices.Contains(present, place.URL) {
			continue
		}
		for _, folder := range nodeFolders {
			switch own, store := vault.Resolve(folder), vault.Resolve(place.Folder()); {
			case within(own, store):
				return fmt.Errorf("a vault in %s would be lost or rolled back with the nodes: choose a folder on other storage", folder)
			case within(store, own):
				return fmt.Errorf("%s holds the nodes' folder %s, so it would be lost with them: choose a folder on other storage", place.Folder(), folder)
			}
		}
	}
	return nil
}

// openOffered opens a vault that is not attached yet, with this node's keys.
func (n *node) openOffered(offer vaultOffer) (*vault.Vault, error) {
	config, err := ReadVaultConfig(n.vault.dir)
	urls := offer.urls()
	if attached := n.vault.attached(); attached != nil && len(urls) > 1 { // this node may know a store that stays by another URL
		for store, url := range attached.URLs {
			if urls[store] == url {
				urls[store] = n.vault.current().config.Slots()[store].URL
			}
		}
	}
	var present []string
	if n.vault.attached() != nil {
		present = n.vault.current().config.URLs()
	}
	config = withOfferedKeys(n.vault.dir, config.At(urls...))
	config.ID = offer.ID
	if err := errors.Join(err, CheckVaultPlace(config, present, n.config.DataDir, n.vault.dir)); err != nil {
		return nil, err
	}
	return vault.Open(config, n.vault.keyring)
}

func (n *node) claimVault(ctx context.Context, urls []string) (id string, err error) {
	ctx, cancel := context.WithTimeout(ctx, vault.ProbeTimeout)
	defer cancel()
	store, err := n.openOffered(offerOf(urls, ""))
	if err != nil {
		return "", err
	}
	if id, err = store.Claim(ctx); err != nil {
		return "", err
	}
	for _, err := range store.List(ctx, "groups/") {
		if err == nil {
			err = errors.New("it holds a later ledger of this cluster than the nodes do: restore from it instead")
		}
		return "", err
	}
	return id, nil
}

// offerVault finds out, for example, a folder that is on this node's own disk, or a node that lacks the keys.
func (n *node) offerVault(ctx context.Context, offer vaultOffer) error {
	request, err := json.Marshal(offer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, vault.ProbeTimeout)
	defer cancel()
	var calls errgroup.Group
	for id := range n.catalog.View().Peers() {
		calls.Go(func() error {
			_, err := n.transport.Call(ctx, id, transport.Vault, request)
			if errors.Is(err, transport.NotServed(id, transport.Vault)) {
				return fmt.Errorf("node %d %w", id, errCannotTryVault)
			}
			if err != nil && !errors.Is(err, transport.ErrUnreachable) {
				return fmt.Errorf("every node must reach it, and node %d does not: %w", id, err)
			}
			return nil
		})
	}
	return calls.Wait()
}

func (n *node) serveVaultOffer(ctx context.Context, _ transport.NodeID, request []byte) ([]byte, error) {
	var offer vaultOffer
	if err := json.Unmarshal(request, &offer); err != nil {
		return nil, err
	}
	store, err := n.openOffered(offer)
	if err == nil {
		attached := n.vault.attached()
		err = store.TryAll(ctx, func(store int) bool { return attached == nil || !slices.Contains(attached.URLs, offer.urls()[store]) })
	}
	return nil, err
}
