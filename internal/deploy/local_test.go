package deploy

import (
	"strings"
	"testing"
)

func TestARestartKeepsTheStoredSettings(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct {
		options Options
		want    string // the last node's URL, or part of the error
	}{
		{Options{Nodes: 2, Shape: Shape{Replicas: 3}}, "no more than the 2 nodes"},
		{Options{Port: 65533}, "two ports from 1 to 65535"},
		{Options{Nodes: 10, Port: 8500}, "http://127.0.0.1:8509"},
		{Options{}, "http://127.0.0.1:8509"},
		{Options{Nodes: 10, Port: 8500, Shape: Shape{Shards: 1, Replicas: 5}}, "http://127.0.0.1:8509"},
		{Options{Shape: Shape{Shards: 3}}, "was founded with"},
		{Options{Nodes: 3}, "has 10 nodes"},
		{Options{Port: 8600}, "http://127.0.0.1:8609"},
		{Options{}, "http://127.0.0.1:8609"},
	} {
		c.options.Dir = dir
		var got string
		if folder, err := OpenLocal(c.options); err != nil {
			got = err.Error()
		} else if processes, err := folder.Processes("ration"); err == nil {
			got = processes[len(processes)-1].URL
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%+v: got %q, want %q", c.options, got, c.want)
		}
	}
}
