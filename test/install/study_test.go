package install

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"ration/internal/cluster/transport"
	"ration/internal/deploy"
	"ration/internal/server/node"
	"ration/internal/testing/clustertest"
)

// A site is three nodes with a vault, and a user's shell. All of them run one installed program, outside the checkout.
type site struct {
	home        string
	environment []string
}

// startSite takes the steps of docs/operator.md for separate machines, on loopback.
func startSite(t *testing.T, program string) site {
	const nodes = 3
	s := site{home: t.TempDir(), environment: []string{"PATH=" + filepath.Dir(program) + ":/usr/bin:/bin"}}
	dir, port := filepath.Join(s.home, "cluster"), clustertest.FreePort(t, nodes)
	args, urls := []string{"init", "--json", "--dir", dir, "--vault", "file://" + t.TempDir()}, []string{}
	for i := range nodes {
		args = append(args, fmt.Sprintf("127.0.0.1:%d@zone%d", port+2*i, i))
		urls = append(urls, fmt.Sprintf("https://127.0.0.1:%d", port+2*i))
	}
	var founded struct {
		Token string `json:"admin_token"`
	}
	clustertest.Must(t, json.Unmarshal([]byte(run(t, s.command(program, args...))), &founded))
	folder, err := deploy.Open(dir)
	clustertest.Must(t, err)
	for id := transport.NodeID(1); id <= nodes; id++ {
		config, err := node.ReadConfig(folder.ConfigDir(id))
		clustertest.Must(t, err)
		config.DataDir = t.TempDir() // in place of this machine's /var/lib/ration
		clustertest.Must(t, deploy.WriteConfig(folder.ConfigDir(id), config))
		runBeside(t, s.command(program, "node", "--config", folder.ConfigDir(id)))
	}
	s.environment = append(s.environment, "RATION_URL="+strings.Join(urls, ","), "RATION_TOKEN="+founded.Token,
		"RATION_CA="+filepath.Join(dir, deploy.ClientAuthorityFile))
	run(t, s.command(program, "status", "--wait", clustertest.Patience.String()))
	return s
}

func (s site) command(program string, args ...string) *exec.Cmd {
	command := exec.Command(program, args...)
	command.Dir, command.Env = s.home, s.environment
	return command
}

// runStudy runs the examples of a manual's page on OMOP, from a folder of tables to an adjusted effect. It then audits the ledger.
func (s site) runStudy(t *testing.T, manual string) {
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(t, manual, "docs/omop.md"), -1) {
		script.WriteString(block[1])
	}
	script.WriteString("ration audit receipts omop > receipts\nration audit export omop --out export\nration audit verify export --answers receipts\n")
	output := run(t, s.command("bash", "-euo", "pipefail", "-c", script.String()))
	for _, shown := range []string{`3\. included +2[45]\d{3} ± `, `true +540 +[34]\d{3} ± `, `(?m)^had_outcome .* [01]\.\d+ (\[|±)`} {
		if !regexp.MustCompile(shown).MatchString(output) {
			t.Errorf("the study shows nothing like %s:\n%s", shown, output)
		}
	}
}
