package segmentstore

import (
	"bytes"
	"log/slog"
	"testing"
)

func TestAPowerCutDamagesNoCopy(t *testing.T) {
	var log bytes.Buffer
	simulate(t, 20, 2, func(c *cluster) {
		c.fill()
		var synced []func()
		for _, id := range c.ids() {
			for _, held := range those(c.node(id).store.localFiles.list(), func(held *fileCopy) bool { return held.synced.Load() }) {
				synced = append(synced, func() {
					if _, err := c.node(id).store.localFiles.read(held.key); err != nil {
						c.t.Errorf("node %d lost a synced copy: %v", id, err)
					}
				})
			}
		}
		c.cutAllPower()
		for _, check := range synced {
			check()
		}
		c.settle()
		c.scanEverywhere(c.view(), allDays)
		for _, id := range c.ids() {
			c.stop(id) // so that nothing more is logged
		}
		if bytes.Contains(log.Bytes(), []byte("is unreadable")) || bytes.Contains(log.Bytes(), []byte("level=ERROR")) {
			c.t.Errorf("no copy should be damaged, and the log is\n%.500s", &log)
		}
	}, func(c *cluster) { c.logger = slog.New(slog.NewTextHandler(&log, nil)) })
}

func TestACopyThatWasTornBeforeTheStartIsNoErrorThoughItIsThenSynced(t *testing.T) {
	for wasSound, level := range map[bool]string{false: "level=WARN", true: "level=ERROR"} {
		var log bytes.Buffer
		held := newCopy(key{}, 0)
		s := &localFiles{logger: slog.New(slog.NewTextHandler(&log, nil)), copies: map[key]*fileCopy{held.key: held}}
		if held.synced.Store(true); wasSound {
			held.checked.Store(&check{})
		}
		if _ = s.noteDamage(held, errDamaged); !bytes.Contains(log.Bytes(), []byte(level)) {
			t.Errorf("the log should have %s, and is %s", level, &log)
		}
	}
}
