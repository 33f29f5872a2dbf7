package segmentstore

import (
	"errors"
	"strings"
	"testing"
)

func TestAChangeThatNeedsLostFilesDoesNotBlameTheNumberOfNodes(t *testing.T) {
	simulate(t, 3, 3, func(c *cluster) {
		c.fill()
		c.emptyEveryDisk()
		s := c.node(1).store
		if err := s.ConfirmFiles(s.ctx, c.dataset().ID); !errors.Is(err, ErrUnavailable) || strings.Contains(err.Error(), "too few") || !strings.Contains(err.Error(), "lost") {
			c.t.Errorf("got %v", err)
		}
	})
}
