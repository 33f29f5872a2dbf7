package repository

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

const mostMethods = 100

var receiver = regexp.MustCompile(`(?m)^func \((?:\w+ )?\*?(\w+)`)

func TestNoTypeHasTooManyMethods(t *testing.T) {
	methods := map[string]int{}
	for _, name := range filesIn(t, ".go", "client", "cmd", "internal") {
		if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".pb.go") {
			continue
		}
		for _, match := range receiver.FindAllStringSubmatch(read(t, name), -1) {
			methods[path.Dir(name)+"."+match[1]]++
		}
	}
	for name, count := range methods {
		if count > mostMethods {
			t.Errorf("%s has %d methods, and the limit is %d: give one of its jobs to a new type, with the fields that the job needs", name, count, mostMethods)
		}
	}
}
