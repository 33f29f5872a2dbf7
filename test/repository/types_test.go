package repository

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"path"
	"strings"
	"testing"
)

const mostMethods = 100

// larger has the types that pass the limit through those that they embed. None may grow.
var larger = map[string]int{
	"client.Client":                           109,
	"internal/budget.Book":                    172,
	"internal/budget.terms":                   177,
	"internal/budget.wideTerms":               181,
	"internal/catalog.Catalog":                152,
	"internal/catalog.Dataset":                154,
	"internal/catalog.draft":                  140,
	"internal/cluster/replica/core.replica":   110,
	"internal/lanes.match":                    101,
	"internal/lanes/circuit.emitter":          103,
	"internal/ledger/leader.check":            231,
	"internal/ledger/leader.invitation":       225,
	"internal/ledger/leader.leader":           223,
	"internal/ledger/leader.pass":             233,
	"internal/ledger/simulation.folder":       211,
	"internal/ledger/simulation.host":         218,
	"internal/ledger/simulation.intentFiles":  186,
	"internal/ledger/simulation.meteredVault": 211,
	"internal/ledger/simulation.model":        214,
	"internal/ledger/simulation.node":         178,
	"internal/ledger/simulation.process":      208,
	"internal/ledger/simulation.projects":     183,
	"internal/ledger/simulation.request":      222,
	"internal/ledger/simulation.shippingEnv":  213,
	"internal/ledger/simulation.task":         216,
	"internal/ledger/simulation.upkeep":       167,
	"internal/ledger/simulation.vaultLink":    185,
	"internal/ledger/simulation.worker":       216,
	"internal/ledger/simulation.world":        164,
	"internal/ledger/state.Shard":             194,
	"internal/query.planner":                  150,
	"internal/query.storedRows":               155,
	"internal/query/lower.compiler":           158,
	"internal/query/lower.deriver":            114,
	"internal/query/lower.reckoning":          175,
	"internal/query/lower.refiner":            185,
	"internal/query/tree.binder":              102,
	"internal/query/tree.selectBinder":        130,
	"internal/query/tree.vocabularyScan":      111,
	"internal/server/node.restorer":           105,
	"internal/server/pgwire.session":          111,
	"internal/store/segmentstore.Store":       212,
	"internal/store/segmentstore.slabKeeper":  220,
}

// A declared type has methods of its own, and those of the types of its package that it embeds.
type declared struct {
	methods map[string]bool
	embeds  []string
}

type declarations map[string]*declared

func (all declarations) of(name string) *declared {
	if all[name] == nil {
		all[name] = &declared{methods: map[string]bool{}}
	}
	return all[name]
}

func (all declarations) add(dir string, node ast.Node) {
	switch node := node.(type) {
	case *ast.FuncDecl:
		if node.Recv != nil {
			all.of(typeName(dir, node.Recv.List[0].Type)).methods[node.Name.Name] = true
		}
	case *ast.TypeSpec:
		if structure, ok := node.Type.(*ast.StructType); ok {
			outer := all.of(typeName(dir, node.Name))
			for _, field := range structure.Fields.List {
				if field.Names == nil {
					outer.embeds = append(outer.embeds, typeName(dir, field.Type))
				}
			}
		}
	}
}

// methodsOf skips the types that it has seen, since two may embed each other.
func (all declarations) methodsOf(name string, seen map[string]bool) map[string]bool {
	methods := map[string]bool{}
	if own := all[name]; own != nil && !seen[name] {
		seen[name] = true
		maps.Copy(methods, own.methods)
		for _, inner := range own.embeds {
			maps.Copy(methods, all.methodsOf(inner, seen))
		}
	}
	return methods
}

// typeName is empty for another package's type, whose private methods are out of reach.
func typeName(dir string, e ast.Expr) string {
	switch e := e.(type) {
	case *ast.Ident:
		return dir + "." + e.Name
	case *ast.StarExpr:
		return typeName(dir, e.X)
	case *ast.IndexExpr:
		return typeName(dir, e.X)
	case *ast.IndexListExpr:
		return typeName(dir, e.X)
	}
	return ""
}

func TestNoTypeHasTooManyMethods(t *testing.T) {
	all := declarations{}
	for _, name := range filesIn(t, ".go", "client", "cmd", "internal") {
		if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".pb.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, read(t, name), parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			all.add(path.Dir(name), node)
		}
	}
	for name, own := range all {
		if len(own.methods) > mostMethods {
			t.Errorf("%s has %d methods of its own, and the limit is %d", name, len(own.methods), mostMethods)
		}
		if count, most := len(all.methodsOf(name, map[string]bool{})), max(mostMethods, larger[name]); count > most {
			t.Errorf("%s has %d methods with its embedded types', and its limit is %d: "+
				"give one of its jobs to a new type in a named field, with only what that job needs", name, count, most)
		}
	}
}
