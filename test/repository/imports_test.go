package repository

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const orderPage = "docs/contributor.md"

// A layer is a row of the table in orderPage, and covers the packages under its folder.
type layer struct {
	folder string
	pure   bool
}

func readLayers(t *testing.T) (layers []layer) {
	_, section, _ := strings.Cut(read(t, orderPage), "## Import order")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, row := range regexp.MustCompile("(?m)^\\| `(.+?)` \\| (Pure\\.)?").FindAllStringSubmatch(section, -1) {
		filesIn(t, ".go", row[1]) // fails at a row that names no package
		layers = append(layers, layer{folder: row[1], pure: row[2] != ""})
	}
	return layers
}

// rankOf returns the index of the nearest layer that covers a package, or -1.
func rankOf(layers []layer, folder string) int {
	for ; folder != "."; folder = path.Dir(folder) {
		if rank := slices.IndexFunc(layers, func(l layer) bool { return l.folder == folder }); rank >= 0 {
			return rank
		}
	}
	return -1
}

var (
	impureImport = regexp.MustCompile(`^(os|net|syscall|log)(/|$)`)
	clockCall    = regexp.MustCompile(`^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTicker|NewTimer)$`)
)

func TestImportsPointOneWay(t *testing.T) {
	layers := readLayers(t)
	for _, name := range filesIn(t, ".go", "cmd", "client", "internal") {
		rank := rankOf(layers, path.Dir(name))
		if rank < 0 {
			t.Fatalf("%s has no row in %s", path.Dir(name), orderPage)
		}
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, read(t, name), parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, spec := range file.Imports {
			imported := strings.Trim(spec.Path.Value, `"`)
			if folder, ours := strings.CutPrefix(imported, "ration/"); ours && rankOf(layers, folder) < rank {
				t.Errorf("%s imports %s, which is not below it in %s", name, folder, orderPage)
			}
			if layers[rank].pure && impureImport.MatchString(imported) {
				t.Errorf("%s must be pure, and imports %s", name, imported)
			}
		}
		for node := range ast.Preorder(file) {
			if selector, ok := node.(*ast.SelectorExpr); ok && layers[rank].pure && clockCall.MatchString(types.ExprString(selector)) {
				t.Errorf("%s must be pure, and uses %s", name, types.ExprString(selector))
			}
		}
	}
}

func TestThePlannerImportsNoEngine(t *testing.T) {
	engine := regexp.MustCompile(`"ration/internal/(planes|totals|lanes|segment)"`)
	for _, name := range filesIn(t, ".go", "internal/query") {
		if found := engine.FindString(read(t, name)); found != "" && !strings.HasSuffix(name, "_test.go") {
			t.Errorf("%s imports %s, and should ask internal/engine", name, found)
		}
	}
}
