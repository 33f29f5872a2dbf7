package syntax

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAViewSeesNoneOfItsReadersNames(t *testing.T) {
	views := Among([]View{{"health", "inner_one", "SELECT * FROM visits"}, {"health", "outer_one", "SELECT * FROM inner_one, labs"}})
	statement, err := ParseWith("WITH visits AS (SELECT 1), inner_one AS (SELECT 2) SELECT 1 FROM outer_one a, public.outer_one b, inner_one", views)
	if err != nil {
		t.Fatal(err)
	}
	var tables []string
	for _, source := range statement.Tables {
		tables = append(tables, source.Dataset+"."+source.Table)
	}
	if !slices.Equal(tables, []string{"health.visits", "health.labs"}) || !slices.Equal(statement.NamedViews, []string{"outer_one"}) || len(statement.With) != 4 {
		t.Errorf("it reads %v, names %v, and has %d WITH queries", tables, statement.NamedViews, len(statement.With))
	}
}

func TestADigestCoversTheViews(t *testing.T) {
	digest := func(definition string) [32]byte {
		statement, err := ParseWith("SELECT COUNT(*) FROM v", Among([]View{{"health", "v", definition}}))
		if err != nil {
			t.Fatal(err)
		}
		return statement.Digest
	}
	if first := digest("SELECT 1 FROM visits"); first != digest("select 1\nfrom VISITS") || first == digest("SELECT 2 FROM visits") {
		t.Error("the digest does not follow the view's words")
	}
}

func TestRefusalsOfViews(t *testing.T) {
	list := []View{{"a", "twice", "SELECT 1"}, {"b", "twice", "SELECT 1"}, {"a", "loop", "SELECT * FROM loop"}, {"a", "cut", "SELECT 1\nFROM t WHERE"}}
	for i := range 2 * MaxDepth {
		list = append(list, View{"a", fmt.Sprint("deep", i), fmt.Sprint("SELECT * FROM deep", i+1)})
		list = append(list, View{"a", fmt.Sprint("long", i), fmt.Sprint("SELECT * FROM long", i+1, strings.Repeat(" ", MaxBytes/2))})
	}
	for name, want := range map[string]string{
		"twice": "name one, as in FROM a.twice", "loop": "in the view loop, at line 1, column 15", "cut": "in the view cut, at the end", "deep0": "deep", "long0": "bytes in all",
	} {
		_, err := ParseWith("SELECT 1 FROM "+name, Among(list))
		if fault, ok := errors.AsType[*Error](err); !ok || !strings.Contains(fault.Message, want) {
			t.Errorf("%s got %v, and not %q", name, err, want)
		}
	}
}

func TestOnlyTheFirstWordMakesADefinition(t *testing.T) {
	for sql, want := range map[string]bool{"/* a */ Create\tVIEW": true, "drop": true, "SELECT 'create'": false, "created": false, "/* create": false, "": false} {
		if IsDefinition(sql) != want {
			t.Errorf("%q: not %v", sql, want)
		}
	}
}

// A job keeps one definition for each name, so it could not be parsed again.
func TestANameIsNotBothATableAndAView(t *testing.T) {
	own, shared := View{"d", "labs", "SELECT * FROM visits"}, View{"d", "tested", "SELECT * FROM labs"}
	views := Views(func(reader View, dataset, name string) []View {
		if reader == shared {
			return nil
		}
		return Among([]View{own, shared}).Find(dataset, name)
	})
	if tree, err := ParseWith("SELECT * FROM tested", views); err != nil || tree.Tables[0].Table != "labs" {
		t.Errorf("got %v", err)
	}
	if _, err := ParseWith("SELECT * FROM tested, labs", views); err == nil {
		t.Error("one name had two meanings")
	}
}

func TestAViewThatIsNamedTwiceIsDroppedOnce(t *testing.T) {
	d, err := ParseDefinition("DROP VIEW b, a, B, public.b")
	if err != nil || len(d.Names) != 2 || len(d.Offsets) != 2 {
		t.Errorf("got %+v, with %v", d, err)
	}
}
