// Package audittest runs both audit verifiers for tests.
package audittest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"ration/internal/audit"
)

// Verifiers returns the command of each verifier. The second is left out if there is no Python.
func Verifiers(binary string, args ...string) []*exec.Cmd {
	commands := []*exec.Cmd{exec.Command(binary, slices.Concat([]string{"audit", "verify"}, args)...)}
	if _, err := exec.LookPath("python3"); err == nil {
		module, _ := exec.Command("go", "env", "GOMOD").Output() // Python then names the missing file
		script := filepath.Join(filepath.Dir(string(module)), "verifier", "verify.py")
		commands = append(commands, exec.Command("python3", slices.Concat([]string{script}, args)...))
	}
	return commands
}

// Verify returns what each verifier that rejects an export says.
func Verify(binary string, args ...string) (err error) {
	for _, command := range Verifiers(binary, args...) {
		_, rejection := output(command)
		err = errors.Join(err, rejection)
	}
	return err
}

// Evidence returns the flag that gives a verifier some answers, or else the export's own key, since an empty file would be rejected.
func Evidence(export, answers string) []string {
	if file, err := os.Stat(answers); err == nil && file.Size() == 0 {
		key, _ := audit.FirstKey(export) // a verifier then says what is wrong with the export
		return []string{"--key", key}
	}
	return []string{"--answers", answers}
}

// A Cluster is one that serves.
type Cluster struct {
	Binary string
	Env    []string // which points a command at it, as an auditor
	// HasLostCharges says that a rollback took released charges out of the ledger's chain, which both verifiers must report.
	HasLostCharges bool
}

// Audit verifies each dataset's export against the cluster's own receipts. It writes those to dir.
func (c Cluster) Audit(dir string) error {
	listed, err := c.run("dataset", "list", "--json")
	if err != nil {
		return err
	}
	var list struct{ Datasets []struct{ Name string } }
	if err := json.Unmarshal(listed, &list); err != nil {
		return err
	}
	for _, dataset := range list.Datasets {
		name := dataset.Name
		export, path := filepath.Join(dir, name+".export"), filepath.Join(dir, name+".receipts")
		receipts, err := c.run("audit", "receipts", name)
		if err != nil {
			return err
		}
		if _, err := c.run("audit", "export", name, "--out", export); err != nil {
			return err
		}
		if err := os.WriteFile(path, receipts, 0o600); err != nil {
			return err
		}
		if err := c.verify(append(Evidence(export, path), export)); err != nil {
			return err
		}
	}
	return nil
}

func (c Cluster) verify(args []string) error {
	if !c.HasLostCharges {
		return Verify(c.Binary, args...)
	}
	for _, command := range Verifiers(c.Binary, args...) {
		if _, err := output(command); err == nil || !strings.Contains(err.Error(), audit.CodeMissingCharge) {
			return errors.Join(fmt.Errorf("%s does not report the lost charges", command.Args[0]), err)
		}
	}
	return nil
}

func (c Cluster) run(args ...string) ([]byte, error) {
	command := exec.Command(c.Binary, append(args, "--retry-for", "2m")...)
	command.Env = c.Env
	return output(command)
}

func output(command *exec.Cmd) ([]byte, error) {
	var complaints bytes.Buffer
	command.Stderr = &complaints
	said, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s%s", strings.Join(command.Args, " "), err, said, &complaints)
	}
	return said, nil
}
