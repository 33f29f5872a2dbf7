package install

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"ration/internal/cluster/transport"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
	"ration/internal/vault/vaulttest"
)

// A podCluster is three pods with a vault behind TLS, set up as docs/install.md says.
type podCluster struct {
	pods   []pod
	urls   []string
	prober *http.Client

	program     string   // ration on the operator's own machine
	environment []string // the operator's
}

func testImageInPods(t *testing.T, file string) {
	skipUnlessRoot(t)
	c := newPodCluster(t, unpackImage(t, file))
	if count := strings.Count(read(t, c.pods[0].root, "etc/ssl/certs/ca-certificates.crt"), "BEGIN CERTIFICATE"); count < 50 {
		t.Errorf("the image has only %d public authorities", count)
	}
	// Each step starts every pod anew, and stops it afterwards.
	step := func(name string, test func(t *testing.T)) {
		if !t.Run(name, func(t *testing.T) {
			for _, pod := range c.pods {
				pod.start(t)
			}
			test(t)
		}) {
			t.FailNow()
		}
	}
	step("NewPodsWaitForTheOrderToFound", func(t *testing.T) {
		c.awaitProbes(t, http.StatusServiceUnavailable, "data_dir is empty")
		for _, pod := range c.pods {
			run(t, pod.command("disk", "new", "--found", "--config", "/etc/ration"))
		}
		c.awaitProbes(t, http.StatusOK, "")
		c.ration(t, "status", "--wait", clustertest.Patience.String())
		c.ration(t, "user", "add", "ada", "--role", "analyst")
	})
	step("ARestartNeedsNoOrder", c.expectAda)
	step("ALostTokenIsReplacedDespiteTheReadOnlySecret", func(t *testing.T) {
		c.ration(t, "status", "--wait", clustertest.Patience.String())
		var admin struct{ Token string }
		clustertest.Must(t, json.Unmarshal([]byte(run(t, c.pods[0].command("user", "recover", "--config", "/etc/ration", "--json"))), &admin))
		c.environment = append(c.environment, "RATION_TOKEN="+admin.Token)
		c.expectAda(t)
	})
	for _, pod := range c.pods {
		stored, _ := filepath.Glob(filepath.Join(pod.root, "var/lib/ration*/*")) // the pattern is well formed
		for _, path := range stored {
			clustertest.Must(t, os.RemoveAll(path))
		}
	}
	step("PodsThatLostTheirVolumesWaitForARestore", func(t *testing.T) {
		c.awaitProbes(t, http.StatusServiceUnavailable, "data_dir is empty")
		run(t, c.pods[0].command("restore", "--config", "/etc/ration", "--all", "--yes"))
		c.expectAda(t)
	})
}

func newPodCluster(t *testing.T, from image) *podCluster {
	bucket := httptest.NewTLSServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: vaulttest.MinIO(t)}))
	t.Cleanup(bucket.Close)
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: bucket.Certificate().Raw})
	writeAuthority := func(folder string) string {
		path := filepath.Join(folder, "vault-ca.pem")
		clustertest.Must(t, os.WriteFile(path, authority, 0o600))
		return path
	}

	const nodes = 3
	home, port := t.TempDir(), clustertest.FreePort(t, nodes)
	run(t, exec.Command("tar", "-xf", from.layer, "-C", home))
	c := &podCluster{program: filepath.Join(home, from.Config.Entrypoint[0])}
	c.environment = append([]string{"SSL_CERT_FILE=" + writeAuthority(home)}, vaulttest.Environment...)
	dir := filepath.Join(home, "cluster")
	args := []string{"init", "--dir", dir, "--vault", strings.Replace(vaulttest.URL(bucket.Listener.Addr().String(), "ration"), "http:", "https:", 1)}
	for i := range nodes {
		args = append(args, fmt.Sprintf("127.0.0.1:%d@zone%d", port+2*i, i))
	}
	c.ration(t, args...)
	folder, err := deploy.Open(dir)
	clustertest.Must(t, err)

	for id := transport.NodeID(1); id <= nodes; id++ {
		secret := folder.ConfigDir(id)
		config, err := node.ReadConfig(secret)
		clustertest.Must(t, err)
		config.MarkFile = "/var/lib/ration-mark/mark"
		config.OrderFile = "" // init leaves an order for a loopback address, and none for a pod's name
		clustertest.Must(t, deploy.WriteConfig(secret, config))
		writeAuthority(secret)
		c.pods, c.urls = append(c.pods, newPod(t, from, secret)), append(c.urls, config.URL)
	}

	clientAuthority, roots := filepath.Join(dir, deploy.ClientAuthorityFile), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(read(t, clientAuthority)))
	c.prober = &http.Client{Timeout: clustertest.Patience, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	c.environment = []string{"RATION_URL=" + strings.Join(c.urls, ","), "RATION_CA=" + clientAuthority, "RATION_TOKEN=" + folder.AdminToken()}
	return c
}

// ration runs a command on the operator's machine.
func (c *podCluster) ration(t *testing.T, args ...string) string {
	t.Helper()
	command := exec.Command(c.program, args...)
	command.Env = c.environment
	return run(t, command)
}

// awaitProbes waits until every pod's readiness probe gets a status, and a reply that contains text.
func (c *podCluster) awaitProbes(t *testing.T, status int, text string) {
	t.Helper()
	for i, pod := range c.pods {
		clustertest.Await(t, func() error {
			reply, err := c.prober.Get(c.urls[i] + pod.Containers[0].Readiness.Get.Path)
			if err != nil {
				return err
			}
			defer reply.Body.Close()
			body, err := io.ReadAll(reply.Body)
			if reply.StatusCode != status || !strings.Contains(string(body), text) {
				return fmt.Errorf("%s replies %s: %s", c.urls[i], reply.Status, body)
			}
			return err
		})
	}
}

// expectAda waits until the cluster is healthy, and checks that it is still the one with the user ada.
func (c *podCluster) expectAda(t *testing.T) {
	c.awaitProbes(t, http.StatusOK, "")
	c.ration(t, "status", "--wait", clustertest.Patience.String())
	if users := c.ration(t, "user", "list"); !strings.Contains(users, "ada") {
		t.Fatalf("the user ada is lost:\n%s", users)
	}
}
