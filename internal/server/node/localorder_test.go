package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestAnOrderThatIsReadTooLateIsAnsweredAndNotObeyed(t *testing.T) {
	dir := t.TempDir()
	n := &node{vault: &vaultLink{dir: dir}, logger: slog.New(slog.DiscardHandler)}
	order, written := filepath.Join(dir, "test"+orderInfix+"A"), time.Now().Add(-2*orderLifetime)
	if err := os.WriteFile(order, []byte("true"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chtimes(order, written, written); err != nil {
		t.Fatal(err)
	}
	obeyOrders(n, "test", func(bool) error {
		t.Error("it was obeyed")
		return nil
	})
	if reply, err := os.ReadFile(filepath.Join(dir, "test"+replyInfix+"A")); !strings.Contains(string(reply), "nothing was changed") {
		t.Errorf("the command would read %q, %v", reply, err)
	}
}
