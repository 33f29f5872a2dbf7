package vaultmodel

// catalog models a patient who has rows on two days, of which loading may keep one.
type catalog struct{ bug string }

type catalogState struct {
	kept, shipped   [2]set // by epoch
	vault, answered set
	restored        bool
}

func (m catalog) start() (s catalogState) { return s }

func (m catalog) next(s catalogState, step func(string, int, catalogState)) {
	for epoch := range 2 {
		t := s
		do := func(what string) { step(what, epoch, t); t = s }
		if epoch == 1 && !s.restored {
			t.restored, t.kept[1], t.shipped[1] = true, s.vault, s.vault
			do("RESTORED")
			continue
		}
		for day := range 2 {
			if s.kept[epoch] == 0 {
				t.kept[epoch] = 1 << day
				do([...]string{"a load keeps Monday", "a load keeps Tuesday"}[day])
			}
		}
		if (epoch == 1) == s.restored || m.bug == "not fenced" {
			t.vault, t.shipped[epoch] = s.kept[epoch], s.kept[epoch]
			do("ships")
		}
		t.answered |= s.shipped[epoch]
		if m.bug == "confirm only" {
			t.answered |= s.kept[epoch]
		}
		do("a job reads the load")
	}
}

func (m catalog) broken(s catalogState) string {
	if s.answered.size() > 1 {
		return "kept twice"
	}
	return ""
}

func (m catalog) goal(s catalogState) bool { return s.restored && s.answered != 0 }
