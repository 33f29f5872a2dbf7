package operations

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ration/client"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// browserLimit is well within the 825 days that Apple accepts from a private authority.
const browserLimit = 398 * 24 * time.Hour

// served makes a new connection to a node, and returns its certificate if that verifies.
func served(cluster *clustertest.Cluster, id int, roots *x509.CertPool) (*x509.Certificate, error) {
	address := strings.TrimPrefix(cluster.Node(id).URL, "https://")
	connection, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	return connection.ConnectionState().PeerCertificates[0], nil
}

func wantFresh(t *testing.T, cluster *clustertest.Cluster, id int, roots *x509.CertPool) {
	t.Helper()
	certificate, err := served(cluster, id, roots)
	must(t, err)
	from, until := certificate.NotBefore, certificate.NotAfter
	if until.Sub(from) >= browserLimit || until.Before(time.Now().AddDate(1, 0, 0)) {
		t.Errorf("node %d has a certificate from %s to %s", id, from, until)
	}
}

func awaitEnd(t *testing.T, cluster *clustertest.Cluster, id int, until time.Time) {
	t.Helper()
	clustertest.Await(t, func() error {
		certificate, err := served(cluster, id, cluster.Roots())
		if refused, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			certificate, err = refused.UnverifiedCertificates[0], nil
		}
		if err == nil && certificate.NotAfter.Unix() != until.Unix() {
			err = fmt.Errorf("node %d's certificate ends at %s", id, certificate.NotAfter)
		}
		return err
	})
}

// operatorsCopy returns a folder as an operator has it, whose files are not those of the nodes.
func operatorsCopy(t *testing.T, cluster *clustertest.Cluster) string {
	dir := t.TempDir()
	must(t, os.CopyFS(filepath.Join(dir, "config"), os.DirFS(filepath.Join(cluster.Dir, "config"))))
	secrets, err := os.ReadFile(filepath.Join(cluster.Dir, "secrets.json"))
	must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "secrets.json"), secrets, 0o600)))
	return dir
}

// readAuthority returns the clients' authority, and all else that is in a folder's secrets.
func readAuthority(t *testing.T, dir string) (authority tls.Certificate, secrets map[string]any) {
	var known struct {
		ClientAuthority struct{ CertificatePEM, KeyPEM []byte }
	}
	text, err := os.ReadFile(filepath.Join(dir, "secrets.json"))
	must(t, errors.Join(err, json.Unmarshal(text, &known), json.Unmarshal(text, &secrets)))
	authority, err = tls.X509KeyPair(known.ClientAuthority.CertificatePEM, known.ClientAuthority.KeyPEM)
	must(t, err)
	return authority, secrets
}

// redate returns, as PEM, a copy of a certificate with other dates.
func redate(t *testing.T, pair, authority tls.Certificate, from, until time.Time) []byte {
	pair.Leaf.NotBefore, pair.Leaf.NotAfter = from, until
	key := pair.PrivateKey.(*ecdsa.PrivateKey).Public()
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, authority.Leaf, key, authority.PrivateKey)
	must(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

// installCertificate changes the dates in a node's file, and waits until it serves that.
func installCertificate(t *testing.T, cluster *clustertest.Cluster, id int, from, until time.Time) {
	authority, _ := readAuthority(t, cluster.Dir)
	path := filepath.Join(cluster.ConfigDir(id), "tls.pem")
	own, err := tls.LoadX509KeyPair(path, filepath.Join(cluster.ConfigDir(id), "tls-key.pem"))
	must(t, err)
	must(t, os.WriteFile(path, redate(t, own, authority, from, until), 0o600))
	awaitEnd(t, cluster, id, until)
}

func TestOneCommandRenewsCertificatesUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true})
	for id := 1; id <= 3; id++ {
		wantFresh(t, cluster, id, cluster.Roots())
	}

	// Release 0.1.0 gave ten years to the authority and to each node.
	made := time.Now().AddDate(-9, 0, 0)
	ends := made.AddDate(10, 0, 0)
	for id := 1; id <= 3; id++ {
		installCertificate(t, cluster, id, made, ends)
	}
	dir := operatorsCopy(t, cluster)
	authority, secrets := readAuthority(t, dir)
	oldAuthority, oldRoots := redate(t, authority, authority, made, ends), x509.NewCertPool()
	oldRoots.AppendCertsFromPEM(oldAuthority)
	secrets["ClientAuthority"].(map[string]any)["CertificatePEM"] = oldAuthority
	text, err := json.Marshal(secrets)
	must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "secrets.json"), text, 0o600)))

	underLoad(t, cluster, func() {
		cluster.Kill(3)
		said, err := cluster.Command("cluster", "renew", "--dir", dir).CombinedOutput()
		if err != nil || !strings.Contains(string(said), "when it returns") ||
			!strings.Contains(string(said), "By then") {
			t.Fatalf("%v: %s", err, said)
		}
		wantFresh(t, cluster, 1, oldRoots)
		wantFresh(t, cluster, 2, oldRoots)
		cluster.Restart(3)
		cluster.AwaitHealthy()
		wantFresh(t, cluster, 3, oldRoots)
	})

	newRoots := x509.NewCertPool()
	text, err = os.ReadFile(filepath.Join(dir, "client-ca.pem"))
	must(t, err)
	newRoots.AppendCertsFromPEM(text)
	certificate, err := served(cluster, 1, newRoots)
	must(t, err)
	later := x509.VerifyOptions{Roots: newRoots, CurrentTime: ends.AddDate(0, 0, 1)}
	if _, err := certificate.Verify(later); err != nil {
		t.Error("after the old authority's end:", err)
	}
}

func TestCertificatesThatHaveEndedAreRenewed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true, Nodes: 1})
	installCertificate(t, cluster, 1, time.Now().AddDate(-1, 0, 0), time.Now().Add(-time.Hour))
	if output, err := cluster.Command("status").CombinedOutput(); err == nil || !strings.Contains(string(output), "ration cluster renew") {
		t.Fatalf("an ended certificate gave %s", output)
	}
	cluster.Run("cluster", "renew", "--dir", operatorsCopy(t, cluster))
	wantFresh(t, cluster, 1, cluster.Roots())
}

func TestARenewalThatDoesNotFitANodeIsNotServed(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true, Nodes: 2})
	dir := operatorsCopy(t, cluster)
	path := func(node string) string { return filepath.Join(dir, "config", node, "tls.pem") }
	must(t, os.Rename(path("node1"), path("node2")))
	said, err := cluster.Command("cluster", "renew", "--dir", dir).CombinedOutput()
	if err == nil || strings.Count(string(said), "not renewed: ") != 3 { // each node, and the error
		t.Errorf("%v: %s", err, said)
	}
	wantFresh(t, cluster, 2, cluster.Roots())

	other := clustertest.Start(t, clustertest.Options{TLS: true, Nodes: 1})
	said, err = cluster.Command("cluster", "renew", "--dir", dir, "--url", other.Node(1).URL).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "authority") {
		t.Errorf("at a node of another authority: %v: %s", err, said)
	}
}

func TestAClockThatIsAheadLocksNobodyOut(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true, Nodes: 1})
	dir, from := operatorsCopy(t, cluster), time.Now().AddDate(0, 0, 2)
	authority, _ := readAuthority(t, dir)
	own, err := tls.LoadX509KeyPair(filepath.Join(cluster.ConfigDir(1), "tls.pem"), filepath.Join(cluster.ConfigDir(1), "tls-key.pem"))
	must(t, err)
	early, _ := pem.Decode(redate(t, own, authority, from, from.AddDate(1, 0, 0)))
	err = cluster.Admin.RenewCertificate(t.Context(), 1, client.Renewal{Certificate: early.Bytes, Authority: authority.Leaf.Raw})
	if err == nil || !strings.Contains(err.Error(), "clock") {
		t.Errorf("a certificate that has yet to begin gave %v", err)
	}
	wantFresh(t, cluster, 1, cluster.Roots())

	installCertificate(t, cluster, 1, from, from.AddDate(1, 0, 0))
	cluster.Run("cluster", "renew", "--dir", dir)
	wantFresh(t, cluster, 1, cluster.Roots())
}

func TestAMovedNodeGetsACertificateForItsNewName(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true, Nodes: 1})
	dir, backup := operatorsCopy(t, cluster), operatorsCopy(t, cluster)
	rename := func(configDir string) {
		config, err := node.ReadConfig(configDir)
		must(t, err)
		config.URL = "https://moved.example.org:7400"
		must(t, deploy.WriteConfig(configDir, config))
	}
	cluster.Stop(1)
	rename(cluster.ConfigDir(1))
	cluster.Restart(1)
	cluster.AwaitHealthy()
	if said, err := cluster.Command("cluster", "renew", "--dir", dir).CombinedOutput(); err == nil || !strings.Contains(string(said), "not valid for moved.example.org") {
		t.Errorf("%v: %s", err, said)
	}
	rename(filepath.Join(dir, "config", "node1"))
	cluster.Run("cluster", "renew", "--dir", dir)
	certificate, err := served(cluster, 1, cluster.Roots())
	must(t, err)
	must(t, certificate.VerifyHostname("moved.example.org"))

	if said, err := cluster.Command("cluster", "renew", "--dir", backup).CombinedOutput(); err == nil {
		t.Errorf("a folder from before the move gave %s", said)
	}
	certificate, err = served(cluster, 1, cluster.Roots())
	must(t, err)
	must(t, certificate.VerifyHostname("moved.example.org"))
}

func TestRenewingTrustsTheSystemsAuthorities(t *testing.T) {
	dir := t.TempDir()
	_, err := deploy.Init(dir, []deploy.Site{{Host: "127.0.0.1", Port: 1, PeerPort: 2}}, deploy.Shape{})
	must(t, err)
	other := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }))
	defer other.Close()
	roots := filepath.Join(dir, "system.pem")
	must(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: other.Certificate().Raw}), 0o600))

	command := exec.Command(clustertest.Binary(t), "cluster", "renew", "--dir", dir)
	command.Env = []string{"SSL_CERT_FILE=" + roots, "RATION_URL=" + other.URL, "RATION_TOKEN=any"}
	if output, _ := command.CombinedOutput(); !strings.Contains(string(output), "another cluster") {
		t.Errorf("the command did not get as far as the status: %s", output)
	}
}

func TestARenewalThatDoesNotFitLeavesTheLastInForce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{TLS: true, Nodes: 2})
	dir := operatorsCopy(t, cluster)
	installCertificate(t, cluster, 2, time.Now().AddDate(-1, 0, 0), time.Now().AddDate(0, 1, 0))
	cluster.Run("cluster", "renew", "--dir", dir)
	path := func(node string) string { return filepath.Join(dir, "config", node, "tls.pem") }
	must(t, os.Rename(path("node1"), path("node2")))
	if said, err := cluster.Command("cluster", "renew", "--dir", dir).CombinedOutput(); err == nil {
		t.Errorf("another node's key was renewed: %s", said)
	}
	wantFresh(t, cluster, 2, cluster.Roots())
}
