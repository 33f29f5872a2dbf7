package replica

import (
	"time"

	"ration/internal/cluster/replica/raftlog"
)

// A machine that has booted may have been restored, with all that its node keeps beside the replicas.
// The log remembers whether the node has ruled that out, so that a restart of the process proves nothing.

func (s *session) noteBoot() {
	if reboot := s.log.Standing().GetReboot(); reboot != nil && !reboot.Checked {
		s.host.uncheckedBoot.Store(new(time.Now()))
	}
}

// UncheckedBoot returns a time since the machine's last boot, or nil once NoteBootChecked has been given such a time.
func (h *Host) UncheckedBoot() *time.Time { return h.uncheckedBoot.Load() }

// NoteBootChecked takes what UncheckedBoot returned before the check began.
func (h *Host) NoteBootChecked(boot *time.Time) {
	if s := h.session.Load(); s != nil && boot != nil && h.uncheckedBoot.CompareAndSwap(boot, nil) {
		s.log.Append(raftlog.Write{Done: func() {}, Amend: func(standing *raftlog.Standing) {
			if standing.Reboot != nil {
				standing.Reboot.Checked = true
			}
		}})
	}
}
