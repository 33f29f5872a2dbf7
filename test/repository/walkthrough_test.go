package repository

import (
	"path"
	"regexp"
	"strings"
	"testing"
)

// namedFunction matches "`Type.method` in [text](../file.go)", with or without the type.
var namedFunction = regexp.MustCompile("`(?:(\\w+)\\.)?(\\w+)`\\s+in\\s+\\[[^]]+\\]\\(([^)]+\\.go)\\)")

func TestTheArchitecturePageNamesRealFunctions(t *testing.T) {
	mentions := namedFunction.FindAllStringSubmatch(read(t, "docs/architecture.md"), -1)
	if len(mentions) == 0 {
		t.Fatal("the page names no function")
	}
	for _, mention := range mentions {
		receiver, name, file := mention[1], mention[2], path.Join("docs", mention[3])
		declaration := `(?m)^func (\(.*?\) )?` + name + `\(`
		if receiver != "" {
			declaration = `(?m)^func \(\w+ \*?` + receiver + `(\[.*?\])?\) ` + name + `\(`
		}
		if !regexp.MustCompile(declaration).MatchString(read(t, file)) {
			t.Errorf("docs/architecture.md says that %s is in %s", strings.TrimPrefix(receiver+"."+name, "."), file)
		}
	}
}
