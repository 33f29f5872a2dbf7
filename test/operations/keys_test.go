package operations

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/internal/audit"
	"ration/internal/canonical"
	"ration/internal/day"
	"ration/internal/lab/synth"
	"ration/internal/schema"
	"ration/internal/server/node"
	"ration/internal/testing/audittest"
	"ration/internal/testing/clustertest"
)

func rotateKey(t *testing.T, cluster *clustertest.Cluster) (key client.ReceiptKey) {
	must(t, json.Unmarshal([]byte(cluster.Run("cluster", "rotate-key", "--json")), &key))
	return key
}

// verifyWithBoth requires both verifiers to report this problem, or none if it is empty.
func verifyWithBoth(t *testing.T, problem string, args ...string) {
	t.Helper()
	for _, command := range audittest.Verifiers(clustertest.Binary(t), append(args, "--json")...) {
		output, _ := command.Output() // the report says the same as the exit status
		var report struct {
			Valid    bool
			Problems []audit.Problem
		}
		must(t, json.NewDecoder(bytes.NewReader(output)).Decode(&report))
		if report.Valid != (problem == "") || problem != "" && report.Problems[0].Code != problem {
			t.Errorf("%s found %+v, want %q", command.Args[0], report.Problems, problem)
		}
	}
}

// signAgain returns a reply whose receipt has another key's signature.
func signAgain(t *testing.T, reply []byte, key ed25519.PrivateKey) []byte {
	var fields map[string]json.RawMessage
	must(t, json.Unmarshal(reply, &fields))
	signed := new(canonical.Reader).Read(fields["receipt"])
	old := signed.Get("signature").Text()
	signed.Remove("signature")
	forged := base64.StdEncoding.EncodeToString(ed25519.Sign(key, signed.Append(nil)))
	return bytes.Replace(reply, []byte(old), []byte(forged), 1)
}

func TestRotatingTheKeyShutsARemovedNodeOutAndChangesNoReply(t *testing.T) {
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 4, Shards: 3})
	path := func(name string) string { return filepath.Join(cluster.Dir, name) }
	first := day.Date(2026, 1, 1)
	request := func(id string) client.JobRequest {
		return client.JobRequest{
			SQL: "SELECT COUNT(*) FROM small", From: first, To: first + 39, Rho: "0.00001", Reuse: new(id == "reused"),
		}
	}
	replies := map[string][]byte{}
	submit := func(through *client.Client, id string) {
		reply, err := through.SubmitRaw(t.Context(), id, request(id), 0)
		if err != nil || reply.Status != 200 || replies[id] != nil && !bytes.Equal(replies[id], reply.Body) {
			t.Fatalf("job %s had %s\nand gets %s, %v", id, replies[id], reply.Body, err)
		}
		replies[id] = reply.Body
	}
	small := synth.Schema()
	small.Name, small.Unlock = "small", schema.Immediate
	cluster.LoadVisits(small, synth.Spec{From: first, Days: 40, Rows: 100})
	name := cluster.AwaitHealthy().Cluster
	submit(cluster.Admin, "before")
	cluster.Run("audit", "export", "small", "--out", path("old"))

	var second, third client.ReceiptKey
	underLoad(t, cluster, func() {
		cluster.Run("cluster", "drain", "1")
		if said := cluster.Run("cluster", "remove", "1"); !strings.Contains(said, "ration cluster rotate-key") {
			t.Errorf("removing a node says only %s", said)
		}
		awaitKeyRetired(t, cluster)
		second = rotateKey(t, cluster)
		submit(cluster.Admin, "reused")
		submit(cluster.Admin, "between")
		cluster.Kill(2)
		third = rotateKey(t, cluster)
		submit(cluster.Admin, "after")
	})
	cluster.Restart(2)
	cluster.Run("cluster", "add", "--dir", cluster.Dir)
	cluster.Restart(5)
	for id := 2; id <= 5; id++ {
		for job := range replies {
			submit(cluster.Through(id), job)
		}
	}
	if now := cluster.AwaitHealthy().Cluster; now != name || second.PublicKey == name || second == third {
		t.Errorf("the cluster was %s and is %s, with the keys %v and %v", name, now, second, third)
	}

	cluster.Run("audit", "export", "small", "--out", path("new"))
	answers := bytes.Join(slices.Collect(maps.Values(replies)), []byte("\n"))
	must(t, os.WriteFile(path("answers"), answers, 0o600))
	verifyWithBoth(t, "", path("old"), "--key", name)
	verifyWithBoth(t, audit.CodeWrongKey, path("old"), "--key", second.PublicKey)
	for _, key := range []string{name, third.PublicKey} {
		verifyWithBoth(t, "", path("new"), "--answers", path("answers"), "--earlier", path("old"), "--key", key)
	}

	var removed node.Identity
	text, err := os.ReadFile(filepath.Join(cluster.ConfigDir(1), node.IdentityFile))
	must(t, errors.Join(err, json.Unmarshal(text, &removed)))
	if !bytes.Equal(signAgain(t, replies["before"], removed.ReceiptKey), replies["before"]) {
		t.Error("the removed node's key did not sign the first job")
	}
	if bytes.Equal(signAgain(t, replies["reused"], removed.ReceiptKey), replies["reused"]) {
		t.Error("the removed node's key signed for a reuse after the rotation")
	}
	must(t, os.WriteFile(path("forged"), signAgain(t, replies["between"], removed.ReceiptKey), 0o600))
	verifyWithBoth(t, audit.CodeRetiredKey, path("new"), "--answers", path("forged"))
}

// awaitKeyRetired waits for the rotation that follows a removal by itself.
func awaitKeyRetired(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	clustertest.Await(t, func() error {
		var export bytes.Buffer
		err := cluster.Admin.ExportAudit(t.Context(), "small", &export)
		_, metrics := get(t, cluster.Node(3).URL+"/metrics", cluster.AdminToken)
		if !strings.Contains(export.String(), `"rotate_key"`) || !strings.Contains(metrics, "\nration_receipt_key_exposed 0\n") {
			return errors.Join(err, errors.New("the removed node's key is still in force"))
		}
		return nil
	})
}

// The catalog is on nodes 1 to 3, and the shard on 4 to 6.
func TestARotationFailsUntilEveryShardHasIt(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 6, Replicas: 3})
	cluster.Kill(5)
	cluster.Kill(6)
	var output []byte
	var err error
	clustertest.Await(t, func() error {
		output, err = cluster.Command("cluster", "rotate-key", "--url", cluster.Node(1).URL, "--retry-for", "0").CombinedOutput()
		if err != nil && !strings.Contains(string(output), "not yet in force on ledger shards [0]") {
			return fmt.Errorf("%w: %s", err, output) // as when the node or the catalog has stalled
		}
		return nil
	})
	if err == nil {
		t.Errorf("the rotation succeeded: %s", output)
	}
	cluster.Restart(5)
	cluster.AwaitServing(5)
	rotateKey(t, cluster)
}
