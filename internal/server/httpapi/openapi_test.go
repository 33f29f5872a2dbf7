package httpapi

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheDocumentDescribesEveryRoute(t *testing.T) {
	f := newFixture(t)
	type property struct {
		Type   any
		Format string
	}
	document := succeed[struct {
		Paths      map[string]map[string]struct{ OperationID string }
		Components struct {
			Schemas map[string]struct {
				Properties map[string]property
				Required   []string
			}
		}
	}](f, "analyst", "GET "+openAPIPath, "")

	for _, r := range f.routes {
		if got := document.Paths[r.path][strings.ToLower(r.method)].OperationID; got != r.name {
			t.Errorf("%s %s is documented as %q", r.method, r.path, got)
		}
	}
	schemas := document.Components.Schemas
	text := string(f.ask("analyst", "GET "+openAPIPath, "").Body)
	for _, reference := range regexp.MustCompile(`#/components/schemas/(\w*)`).FindAllStringSubmatch(text, -1) {
		if _, defined := schemas[reference[1]]; !defined || reference[1] == "" {
			t.Errorf("%q is not a schema's name", reference[1])
		}
	}
	for name, want := range map[string]property{
		"JobRequest.from": {"string", "date"},
		"JobRequest.rho":  {"number", ""},
		"Job.from":        {"string", "date"},
		"Job.charged":     {"number", ""},
		"Block.cap":       {"number", ""},
	} {
		schema, field, _ := strings.Cut(name, ".")
		if got := schemas[schema].Properties[field]; got != want {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
	if !strings.Contains(text, `{"type":"string"},{"type":["number","null"]}]},"maxItems":2`) {
		t.Error("an interval's ends are not nullable")
	}
	if got := schemas["JobRequest"].Required; !slices.Equal(got, []string{"sql"}) {
		t.Errorf("a job requires %v", got)
	}
}
