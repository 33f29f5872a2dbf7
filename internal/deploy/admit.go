package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/server/node"
	"ration/internal/server/restore"
	"ration/internal/vault"
)

// An Admitted node's configuration folder opens the vault.
type Admitted struct {
	ID     transport.NodeID `json:"id"`
	Config string           `json:"config"`
	IsNew  bool             `json:"new"`
}

// AdmitToVault brings a cluster's folder of any age up to date with its vault. Every node that is a member
// there gets a configuration folder, unless it has one, and the vault's key is sealed to each.
func (f *Folder) AdmitToVault(ctx context.Context) (admitted []Admitted, _ error) {
	found, err := f.findVault(ctx)
	if err != nil {
		return nil, err
	}
	view := found.view
	var holders []vault.Holder
	for _, member := range view.NodesIn(catalog.Active, catalog.Draining, catalog.Lost) {
		dir, isNew := f.ConfigDir(member.ID), !f.HasNode(member.ID)
		if isNew {
			if err := f.addMember(member, view.Peers()); err != nil {
				return nil, err
			}
		}
		holder, err := node.HolderOf(dir)
		if err != nil {
			return nil, err
		}
		if holder.Node != uint32(member.ID) {
			return nil, fmt.Errorf("%s is the folder of node %d", dir, holder.Node)
		}
		holders, admitted = append(holders, holder), append(admitted, Admitted{member.ID, dir, isNew})
	}
	return admitted, found.store.Admit(ctx, found.ring, holders)
}

// A readVault is a vault with its keys and its catalog.
type readVault struct {
	store *vault.Vault
	ring  vault.Ring
	view  *catalog.View
}

// findVault reads the vault as a member's folder names it, or else as any folder does. That of a removed node
// may have keys or a URL that have since been replaced, and only the vault can say which nodes are removed.
func (f *Folder) findVault(ctx context.Context) (found *readVault, _ error) {
	ids, failure := f.nodes()
	tried := map[vault.Config]*readVault{}
	for _, id := range ids {
		config, err := node.ReadVaultConfig(f.ConfigDir(id))
		if _, isTried := tried[config]; !isTried && config.URL != "" {
			tried[config], err = f.readVault(ctx, config)
		}
		if err != nil {
			failure = errors.Join(failure, fmt.Errorf("with the %s of node %d: %w", node.VaultFile, id, err))
		}
		read := tried[config]
		if found = cmp.Or(read, found); read != nil && read.view.Peers()[id] != "" {
			break
		}
	}
	if found == nil {
		return nil, cmp.Or(failure, fmt.Errorf(`%s names no vault: put its URL in each node's %s, as "url: URL"`, f.Dir, node.VaultFile))
	}
	return found, nil
}

func (f *Folder) readVault(ctx context.Context, config vault.Config) (*readVault, error) {
	store, err := f.openVault(config)
	if err != nil {
		return nil, err
	}
	// The catalog that is read afterwards has every removal that came before this ring.
	ring, err := store.SyncKeys(ctx)
	if err != nil {
		return nil, err
	}
	restorer := restore.Restorer{Store: store, Founding: new(catalogpb.Entry)}
	if err := proto.Unmarshal(f.secrets.Founding, restorer.Founding); err != nil {
		return nil, err
	}
	view, _, err := restorer.Plan(ctx, nil)
	if err != nil {
		return nil, err
	}
	return &readVault{store, ring, view}, nil
}

func (f *Folder) addMember(member catalog.Node, peers map[transport.NodeID]string) error {
	address, urlErr := url.Parse(member.URL)
	host, peerPort, err := net.SplitHostPort(member.PeerAddress)
	if err := errors.Join(urlErr, err); err != nil {
		return err
	}
	site := Site{Host: host, Zone: member.Zone}
	site.Port, _ = strconv.Atoi(address.Port()) // Validate refuses 0
	site.PeerPort, _ = strconv.Atoi(peerPort)
	if err := site.Validate(); err != nil {
		return err
	}
	return f.AddNode(member.ID, site, peers)
}
