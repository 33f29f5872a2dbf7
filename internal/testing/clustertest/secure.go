package clustertest

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"

	"ration/internal/deploy"
	"ration/internal/server/node"
)

// initSecure writes the folder of a cluster for separate machines, all of which are this one.
func (c *Cluster) initSecure(options deploy.Options, spares int) {
	const defaultNodes = 3
	sites := make([]deploy.Site, cmp.Or(options.Nodes, defaultNodes))
	for i := range sites {
		sites[i] = deploy.Site{Host: "127.0.0.1", Port: options.Port + 2*i, PeerPort: options.Port + 2*i + 1, Spare: i >= len(sites)-spares}
	}
	var err error
	c.folder, err = deploy.Init(c.Dir, sites, options.Shape)
	Must(c.t, err)
	c.Authority = filepath.Join(c.Dir, deploy.ClientAuthorityFile)
	for id := 1; id <= len(sites); id++ {
		c.KeepDataInFolder(id)
	}
}

// KeepDataInFolder gives a node of a cluster with Options.TLS a data_dir that ends with the test.
func (c *Cluster) KeepDataInFolder(id int) {
	c.configure(id, func(config *node.Config) {
		config.DataDir = filepath.Join(c.Dir, "data", fmt.Sprint("node", id))
	})
}

// Roots returns what clients must trust, or nil if the cluster serves plain HTTP.
func (c *Cluster) Roots() *x509.CertPool {
	if c.Authority == "" {
		return nil
	}
	text, err := os.ReadFile(c.Authority)
	Must(c.t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	return roots
}
