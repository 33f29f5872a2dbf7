package vaultmodel

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

type model[S comparable] interface {
	start() S
	next(s S, step func(what string, who int, to S))
	broken(S) string // the property that the state breaks, if any
	goal(S) bool     // some state must meet it, or the case proves nothing
}

var all = flag.Bool("all", false, "also search the cases with many states")

// mostStates ends a search that -all was not given for.
const mostStates = 130_000

// search goes breadth first, so a trace is a shortest one. The verdict is empty if it gave up.
func search[S comparable](m model[S]) (verdict string, states int, trace []string) {
	queue, parent := []S{m.start()}, []int32{0}
	seen := map[S]struct{}{queue[0]: {}}
	verdict = "vacuous"
	for i := 0; i < len(queue); i++ {
		if why := m.broken(queue[i]); why != "" {
			for ; i > 0; i = int(parent[i]) {
				var label string
				m.next(queue[parent[i]], func(what string, who int, to S) {
					if to == queue[i] && label == "" {
						label = fmt.Sprint(who, ":", what)
					}
				})
				trace = append(trace, label)
			}
			slices.Reverse(trace)
			return why, len(queue), trace
		}
		if len(queue) > mostStates && !*all {
			return "", len(queue), nil
		}
		if m.goal(queue[i]) {
			verdict = "safe"
		}
		m.next(queue[i], func(_ string, _ int, to S) {
			if _, ok := seen[to]; !ok {
				seen[to] = struct{}{}
				queue, parent = append(queue, to), append(parent, int32(i))
			}
		})
	}
	return verdict, len(queue), nil
}

func check[S comparable](t *testing.T, name, want string, m model[S]) {
	t.Run(name, func(t *testing.T) {
		got, states, trace := search(m)
		if got == "" {
			t.Skip("it needs -all")
		}
		if t.Logf("%s after %d states: %s", got, states, strings.Join(trace, ", ")); got != want {
			t.Errorf("want %s", want)
		}
	})
}
