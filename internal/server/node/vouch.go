package node

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"ration/internal/cluster/transport"
	"ration/internal/server/repair"
)

// Vouch lets the running node of a configuration folder vote in the groups where it waits for peers after a boot.
// With forAll, it passes that word on to every node that it can reach.
func Vouch(ctx context.Context, configDir string, forAll bool) (outcome repair.Vouched, err error) {
	own, err := findLocalNode(configDir)
	if err != nil {
		return outcome, err
	}
	reply, err := transport.GiveWord(ctx, own.credentials, own.id, own.address, forAll)
	if err != nil {
		return outcome, fmt.Errorf("node %d did not take the word, which counts only while it runs on its disk, with this release: start it, and try again (%w)", own.id, err)
	}
	return outcome, json.Unmarshal(reply, &outcome)
}

// confirmWait is that of replica.Config. Even a machine that is never rolled back gives its peers a moment to be heard.
func (c Config) confirmWait() time.Duration {
	if c.NeverRolledBack {
		return 5 * time.Second
	}
	return 0
}
