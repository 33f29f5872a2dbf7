package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUnsafeConfigurationsAreRefused(t *testing.T) {
	const rest = "data_dir: data\npeer_listen: 127.0.0.1:2\n"
	for text, want := range map[string]string{
		rest + "listen: 127.0.0.1:1":                                "",
		rest + "listen: '[::1]:1'":                                  "",
		rest + "listen: :1\ntls_certificate: a\ntls_key: b":         "",
		rest + "listen: :1":                                         "loopback only",
		rest + "listen: 0.0.0.0:1":                                  "loopback only",
		rest + "listen: example.org:1":                              "loopback only",
		rest + "listen: :1\ntls_certificate: a":                     "both",
		rest + "listen: 127.0.0.1:1\nmark_file: data/mark":          "outside data_dir",
		rest + "listen: 127.0.0.1:1\ncatalog_stale_after: 1s":       "at least",
		rest + "listen: 127.0.0.1:1\nreplace_afer: 1h":              "replace_afer",
		"data_dir: .\npeer_listen: :2\nlisten: 127.0.0.1:1":         "outside data_dir",
		"data_dir: data\npeer_listen: 127.0.0.1:2\nlisten: no-port": "HOST:PORT",
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, ConfigFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadConfig(dir); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
