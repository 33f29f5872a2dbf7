package node

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
	"ration/internal/server/restore"
	"ration/internal/vault"
)

// OpenRestorer opens the vault that a node's configuration folder names.
func OpenRestorer(dir string) (restore.Restorer, error) {
	identity, err := readIdentity(dir)
	if err != nil {
		return restore.Restorer{}, err
	}
	store, err := OpenVault(dir)
	if err != nil {
		return restore.Restorer{}, err
	}
	restorer, err := newRestorer(dir, vault.Patient(store), identity) // a command has no loop that would try again
	restorer.Stores = store.Survey
	return restorer, err
}

// claimantAt names the node that runs from a configuration folder on this machine, until the machine boots.
// An old cluster may still reach the vault, and must not take an order that was meant for the new one.
func claimantAt(dir string) []byte {
	// What fails here fails alike for the node and the command. At worst no node takes the order.
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	dir, _ = filepath.Abs(dir)
	dir, _ = filepath.EvalSymlinks(dir)
	return fmt.Appendf(nil, "%q %q %q", host, boot, dir)
}

// AwaitRunning fails unless something on this machine soon listens where the node of a configuration folder does.
func AwaitRunning(dir string) error {
	config, err := ReadConfig(dir)
	if err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < survivorWait; time.Sleep(restoreInterval) {
		if connection, err := net.DialTimeout("tcp", config.PeerListen, time.Second); err == nil {
			return connection.Close()
		}
	}
	return fmt.Errorf("nothing was changed: run this on the machine of a running node, with that node's configuration folder. The node of %s is not running here", dir)
}

// CheckHasDisk fails if the node of a configuration folder waits for its disk, as it goes on doing unless every group is restored.
func CheckHasDisk(dir string) error {
	d, err := readDisks(dir)
	if err != nil {
		return err
	}
	defer d.release()
	if missing, _ := d.survey(); missing != nil && d.config.Disks != TemporaryDisks { // the node itself reports any other fault
		return fmt.Errorf(`nothing was changed: the node of %s waits for its disk. Mount that, or run "ration disk new", or use another node`, dir)
	}
	return nil
}

func newRestorer(dir string, store vault.Store, identity Identity) (restore.Restorer, error) {
	restorer := restore.Restorer{Store: store, Founding: new(catalogpb.Entry), Claimant: claimantAt(dir)}
	if err := proto.Unmarshal(identity.Founding, restorer.Founding); err != nil {
		return restorer, fmt.Errorf("%s is damaged: %w", IdentityFile, err)
	}
	return restorer, nil
}
