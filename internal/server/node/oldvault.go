package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/server/health"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// findLaterRecord names a node that had seen more of some group than the vault has now.
func findLaterRecord(ctx context.Context, restorer restore.Restorer, reports []health.Report) (string, error) {
	serials := map[shipping.Group]uint64{} // as read after the reports were made
	for i, said := range reports {
		for _, seen := range said.Shipping {
			if seen.Serial <= serials[seen.Group] {
				continue
			}
			record, err := restorer.Read(ctx, replica.GroupID(seen.Group))
			if serials[seen.Group] = record.GetSerial(); err != nil || seen.Serial > record.GetSerial() {
				return fmt.Sprintf("node %d has seen a later record of %s", i+1, catalog.GroupName(replica.GroupID(seen.Group))), err
			}
		}
	}
	return "", nil
}

// CheckVaultIsCurrent fails if a node that a command can reach knows the vault of a configuration folder to be old.
// The nodes would refuse a restore from that, but only after its order had stopped them for a while.
func CheckVaultIsCurrent(ctx context.Context, dir string, restorer restore.Restorer, view *catalog.View) error {
	identity, err := readIdentity(dir)
	if err != nil {
		return err
	}
	config, _ := ReadConfig(dir) // a drill needs none, and then uses the catalog's addresses
	asking, cancel := context.WithTimeout(ctx, survivorWait)
	defer cancel()
	reports := make([]health.Report, len(view.Nodes))
	var calls sync.WaitGroup
	for id, address := range view.Peers() {
		calls.Go(func() {
			if reply, err := transport.AskStatus(asking, identity.Credentials, id, cmp.Or(config.Peers[id], address)); err == nil {
				_ = json.Unmarshal(reply, &reports[id-1])
			}
		})
	}
	calls.Wait()
	restorer.Store = vault.Patient(restorer.Store)
	refusal, err := findLaterRecord(ctx, restorer, reports)
	if err == nil && refusal != "" {
		err = errors.New("nothing was changed: " + refusal + restore.OldVaultAdvice)
	}
	return err
}
