package limits

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

// body describes what a route takes.
type body struct {
	limit int
	// sound is a small body that gets as far as it safely can. Each of its fields is stretched in turn.
	sound string
	// worst names the stretches that are tried without -all.
	worst []string
}

const (
	kiB, miB  = 1 << 10, 1 << 20
	mostText  = 256*kiB - 2
	days      = `"from":"` + firstDay + `","to":"` + lastDay + `"`
	soundJob  = `{"sql":"SELECT COUNT(*) FROM visit_occurrence","rho":0.001,` + days + `}`
	soundUnit = `"cap":{"rho":1},"unlock":"immediate","unit":{"column":"id","rows_per_day":1,"protect":"day"},"day":{"column":"day","zone":"UTC"}`
	soundData = `{"name":"plain",` + soundUnit + `,"columns":[{"name":"c","type":"category","values":["a"]}]}`
)

// bodies has every route that takes one.
var bodies = map[string]body{
	"submitJob":             {256 * kiB, soundJob, []string{"then[many]", "project"}},
	"quoteJob":              {256 * kiB, soundJob, []string{"sql"}},
	"dryRunJob":             {256 * kiB, soundJob, []string{"sql"}},
	"compileAtlas":          {8 * miB, `{}`, []string{"definition"}},
	"createDataset":         {8 * miB, soundData, []string{"name", "columns[].values[many]"}},
	"updateDataset":         {8 * miB, soundData, []string{"columns[].map{many}"}},
	"setAccess":             {miB, `{"users":["user0"],"table":"death"}`, []string{"groups[many]"}},
	"changePolicy":          {8 * miB, `{}`, []string{"limits{many}"}},
	"changeSharing":         {8 * miB, `{}`, []string{"forbid[many]"}},
	"unlockEarly":           {8 * miB, `{"fraction":0.1,` + days + `}`, nil},
	"expectSources":         {8 * miB, `{"names":["a"],"table":"measurement",` + days + `}`, []string{"names[many]"}},
	"declareIDs":            {8 * miB, `{"names":["a"],"ids":"shared"}`, []string{"names[many]"}},
	"beginLoad":             {8 * miB, `{"id_rules":2,"sends_all_rows":true,"table":"measurement",` + days + `}`, []string{"table"}},
	"uploadDays":            {limit: 200 * miB},
	"tryLoad":               {32 * miB, `{}`, []string{"clamps[].cuts[many]"}},
	"commitLoad":            {32 * miB, `{}`, []string{"parts[]"}},
	"acceptHeldLoad":        {kiB, `{}`, nil},
	"erasePatients":         {32 * miB, `{"patients":[1],"load":"TICKET"}`, []string{"load"}},
	"tryErasure":            {32 * miB, `{"patients":[1],"load":"TICKET"}`, []string{"patients[many]"}},
	"retireDays":            {32 * miB, `{}`, nil},
	"reclaimDays":           {32 * miB, `{` + days + `}`, nil},
	"payForLanes":           {8 * miB, `{"dry_run":true}`, nil},
	"uploadVocabularyPiece": {limit: 16 * miB},
	"spreadVocabulary":      {8 * miB, `{"bytes":1,"concepts":1,"pieces":["a"]}`, []string{"pieces[many]"}},
	"createProject":         {8 * miB, `{"name":"study","approval":"a","dataset":"omop","members":["user0"],"rho":1,"ends":"2099-01-01T00:00:00Z",` + days + `}`, []string{"approval"}},
	"changeMembers":         {8 * miB, `{}`, []string{"add[many]"}},
	"addUser":               {8 * miB, `{"name":"new","roles":["analyst"]}`, []string{"roles[]"}},
	"changeUser":            {64 * kiB, `{}`, []string{"groups[many]"}},
	"addToken":              {8 * miB, `{}`, nil},
	"setSignOn":             {miB, `{"issuer":"ISSUER","client_id":"ration","roles":{"analyst":["a"]}}`, []string{"client_id"}},
	"finishSignOn":          {16 * kiB, `{}`, []string{"code"}},
	"addNode":               {8 * miB, `{}`, []string{"zone"}},
	"setNodeState":          {8 * miB, `{"state":"active"}`, []string{"state"}},
	"renewCertificate":      {8 * miB, `{}`, nil},
	"raiseReplicas":         {8 * miB, `{}`, nil},
	"restartShard":          {8 * miB, `{"dry_run":true}`, nil},
	"rotateReceiptKey":      {8 * miB, `{}`, []string{"id"}},
	"attachVault":           {8 * miB, `{}`, []string{"url"}},
	"setAllowance":          {8 * miB, `{}`, nil},
	"setVaultStores":        {8 * miB, `{}`, nil},
	"rebuildVault":          {8 * miB, `{}`, nil},
}

// shape is a JSON schema of the OpenAPI document.
type shape struct {
	Ref                  string `json:"$ref"`
	Type                 any
	Properties           map[string]*shape
	Items                *shape
	AdditionalProperties json.RawMessage
}

type operation struct {
	method, path string
	OperationID  string
	Parameters   []struct {
		Name, In string
		Schema   shape
	}
	RequestBody *struct {
		Content map[string]struct{ Schema *shape }
	}
}

type document struct {
	Paths      map[string]map[string]operation
	Components struct{ Schemas map[string]*shape }
}

func (d document) operations() (operations []operation) {
	for path, methods := range d.Paths {
		for method, o := range methods {
			o.method, o.path = strings.ToUpper(method), path
			operations = append(operations, o)
		}
	}
	slices.SortFunc(operations, func(a, b operation) int { return cmp.Compare(a.OperationID, b.OperationID) })
	return operations
}

// A stretch returns a sound value with one part made as large as some bytes allow.
type stretch func(sound any, size int) any

func raw(text string) any { return json.RawMessage(text) }

const largestNumber = "2147483647"

// stretches returns those of a shape, by the path of the part.
func (d document) stretches(s *shape, depth int) map[string]stretch {
	const deepest = 5
	s, found := cmp.Or(d.Components.Schemas[s.Ref[strings.LastIndex(s.Ref, "/")+1:]], s), map[string]stretch{}
	inside := func(prefix string, inner *shape, wrap func(sound any, change func(any) any) any) {
		if depth == deepest {
			return
		}
		for name, next := range d.stretches(inner, depth+1) {
			found[prefix+name] = func(sound any, size int) any { return wrap(sound, func(part any) any { return next(part, size) }) }
		}
	}
	many := func(name, pattern string) {
		found[name] = func(_ any, size int) any {
			return raw(name[:1] + fill(size, ",", numbered(pattern)) + name[len(name)-1:])
		}
	}
	var values shape
	switch kind := fmt.Sprint(s.Type); {
	case s.Items != nil:
		many("[many]", smallest(s.Items))
		inside("[]", s.Items, func(sound any, change func(any) any) any {
			list, _ := sound.([]any)
			return []any{change(append(slices.Clip(list), nil)[0])}
		})
	case json.Unmarshal(s.AdditionalProperties, &values) == nil:
		many("{many}", `"k#":`+smallest(&values))
	case strings.Contains(kind, "string"): // Go quotes this character as four, and JSON then as five
		found[""] = func(_ any, size int) any { return raw(`"` + strings.Repeat("\x7f", size) + `"`) }
	case strings.Contains(kind, "integer"):
		found[""] = func(any, int) any { return raw(largestNumber) }
	case strings.Contains(kind, "number"):
		found[""] = func(_ any, size int) any { return raw("0." + strings.Repeat("1", size)) }
	}
	for name, field := range s.Properties {
		inside("."+name, field, func(sound any, change func(any) any) any {
			object, _ := sound.(map[string]any)
			changed := map[string]any{}
			maps.Copy(changed, object)
			changed[name] = change(object[name])
			return changed
		})
	}
	return found
}

// smallest returns a pattern of short values of a shape.
func smallest(s *shape) string {
	switch kind := fmt.Sprint(s.Type); {
	case s.Ref != "":
		return "{}"
	case s.Items != nil:
		return "[]"
	case strings.Contains(kind, "string"):
		return `"v#"`
	}
	return "1#"
}

// soundPath fills in a route's wildcards with things that exist, if the route leaves those usable.
func soundPath(o operation) string {
	dataset, id := "omop", "1"
	switch {
	case o.OperationID == "updateDataset":
		dataset = "plain"
	case o.OperationID == "deleteDataset":
		dataset = "absent"
	case strings.HasPrefix(o.path, "/v1/projects/"):
		dataset = "standing"
	case o.OperationID == "submitJob":
		id = client.NewID()
	}
	return strings.NewReplacer("{name}", dataset, "{id}", id, "{user}", "other", "{profile}", "heap", "{first}", firstDay,
		"{number}", "1", "{shard}", "0", "{hash}", "0", "{sha256}", "0").Replace(o.path)
}

func TestEachRouteTakesItsLargestInput(t *testing.T) {
	t.Parallel()
	s, provider := start(t), oidctest.Start(t)
	s.loadOMOP(20_000)
	var api document
	s.must(get("/v1/openapi.json"), &api)
	s.must(request{http.MethodPost, "/v1/users", []byte(`{"name":"other","roles":["analyst"]}`)}, nil)
	s.must(request{http.MethodPost, "/v1/datasets", []byte(soundData)}, nil)
	s.must(request{http.MethodPost, "/v1/projects", []byte(strings.Replace(bodies["createProject"].sound, "study", "standing", 1))}, nil)
	s.must(request{http.MethodPut, "/v1/sign-on", []byte(strings.Replace(bodies["setSignOn"].sound, "ISSUER", provider.URL, 1))}, nil)
	var ticket apitypes.LoadTicket
	s.must(request{http.MethodPost, "/v1/datasets/omop/loads", []byte(bodies["beginLoad"].sound)}, &ticket)
	for _, o := range api.operations() {
		t.Run(o.OperationID, func(t *testing.T) {
			described, isListed := bodies[o.OperationID]
			if isListed != (o.RequestBody != nil) {
				t.Fatal("bodies must have every route that takes one, and no other")
			}
			described.sound = strings.NewReplacer("ISSUER", provider.URL, "TICKET", ticket.ID).Replace(described.sound)
			if o.OperationID != "abandonLoad" {
				o.path = strings.Replace(o.path, "/loads/{id}", "/loads/"+ticket.ID, 1)
			}
			s := s.in(t)
			s.stretchParameters(o, described)
			if isListed {
				s.stretchBody(api, o, described)
			}
		})
	}
	s.restart()
}

// stretchParameters sends the longest names, and the widest range of days with the largest numbers.
func (s *site) stretchParameters(o operation, described body) {
	var widest []string
	long := strings.Repeat("%7F", 5000)
	for _, p := range o.Parameters {
		switch {
		case p.In == "path" && strings.Contains(o.path, "{"+p.Name+"}") && *all:
			named := o
			named.path = strings.Replace(o.path, "{"+p.Name+"}", long, 1)
			s.flood("long "+p.Name, func(int) request { return request{o.method, soundPath(named), []byte(described.sound)} })
		case strings.HasSuffix(p.Name, "from"):
			widest = append(widest, p.Name+"=0001-01-01")
		case strings.HasSuffix(p.Name, "to"):
			widest = append(widest, p.Name+"=9999-12-31")
		case p.Schema.Type == "integer" && p.Name != "seconds" && p.Name != "seen":
			widest = append(widest, p.Name+"="+largestNumber)
		case p.In == "query" && p.Schema.Type == "string" && *all:
			s.flood("long "+p.Name, func(int) request {
				return request{o.method, soundPath(o) + "?" + p.Name + "=" + long, []byte(described.sound)}
			})
		}
	}
	if o.RequestBody == nil || widest != nil {
		s.flood("widest", func(int) request {
			return request{o.method, soundPath(o) + "?" + strings.Join(widest, "&"), []byte(described.sound)}
		})
	}
}

var spaces = sync.OnceValue(func() []byte { return bytes.Repeat([]byte(" "), 200*miB+1) })

func (s *site) stretchBody(api document, o operation, described body) {
	past := s.insist(s.AdminToken, request{o.method, soundPath(o), spaces()[:described.limit+1]})
	if past.status != http.StatusRequestEntityTooLarge {
		s.t.Errorf("a byte past the limit got %d %.200s", past.status, past.start)
	}
	if described.sound == "" {
		s.flood("no rows", func(int) request { return request{o.method, soundPath(o), spaces()[:described.limit]} })
		return
	}
	var sound any
	clustertest.Must(s.t, json.Unmarshal([]byte(described.sound), &sound))
	stretches := api.stretches(o.RequestBody.Content["application/json"].Schema, 0)
	names := slices.Sorted(maps.Keys(stretches))
	for _, name := range short(described.worst, names) {
		name = strings.TrimPrefix(name, ".")
		const otherBytes = 400
		stretched := encode(stretches["."+name](sound, described.limit-len(described.sound)-otherBytes))
		if len(stretched) > described.limit {
			s.t.Fatalf("%s is past the limit", name)
		}
		s.flood(name, func(int) request { return request{o.method, soundPath(o), stretched} })
		if shorter := encode(stretches["."+name](sound, mostText)); len(shorter) < len(stretched) && !strings.Contains(name, "many") {
			s.flood(name+" as long as a text may be", func(int) request { return request{o.method, soundPath(o), shorter} })
		}
	}
}
