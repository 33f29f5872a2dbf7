package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/privacy"
	"ration/internal/schema"
)

const openAPIPath = "/v1/openapi.json"

// Stand-ins for the types whose JSON form differs from their Go form.
type (
	dateSchema     string
	numberSchema   float64
	intervalSchema [2]endSchema
	endSchema      string
)

func (dateSchema) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{Type: huma.TypeString, Format: "date"}
}

func (numberSchema) Schema(huma.Registry) *huma.Schema { return &huma.Schema{Type: huma.TypeNumber} }

func (endSchema) Schema(huma.Registry) *huma.Schema {
	return &huma.Schema{AnyOf: []*huma.Schema{{Type: huma.TypeString}, {Type: huma.TypeNumber, Nullable: true}}}
}

// schemaName keeps the types of different packages apart.
func schemaName(t reflect.Type, hint string) string {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	name := cmp.Or(huma.DefaultSchemaNamer(t, hint), "Empty")
	pkg := t.PkgPath()[strings.LastIndexByte(t.PkgPath(), '/')+1:]
	if pkg == "apitypes" || pkg == "httpapi" || pkg == "" || strings.EqualFold(pkg, name) {
		return name
	}
	return strings.ToUpper(pkg[:1]) + pkg[1:] + name
}

func newOpenAPI() *huma.OpenAPI {
	registry := huma.NewMapRegistry("#/components/schemas/", schemaName)
	registry.RegisterTypeAlias(reflect.TypeFor[day.Day](), reflect.TypeFor[dateSchema]())
	registry.RegisterTypeAlias(reflect.TypeFor[privacy.Rho](), reflect.TypeFor[numberSchema]())
	registry.RegisterTypeAlias(reflect.TypeFor[json.Number](), reflect.TypeFor[numberSchema]())
	registry.RegisterTypeAlias(reflect.TypeFor[apitypes.Interval](), reflect.TypeFor[intervalSchema]())
	registry.RegisterTypeAlias(reflect.TypeFor[schema.Dataset](), reflect.TypeFor[schema.Packed]())
	return &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info: &huma.Info{
			Title:       "Ration",
			Version:     "1",
			Description: "Noisy statistics over sensitive records, each charged exactly once. Any node serves any request.",
		},
		Components: &huma.Components{
			Schemas:         registry,
			SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}},
		},
	}
}

var wildcard = regexp.MustCompile(`\{(\w+)\}`)

// document adds a route to the OpenAPI document.
func (s *Server) document(r route) {
	operation := &huma.Operation{
		OperationID: r.name,
		Method:      r.method,
		Path:        r.path,
		Summary:     r.summary,
		Responses: map[string]*huma.Response{
			"200":     {Description: "Success.", Content: s.content(r.response)},
			"default": {Description: "4xx: refused. 429 and 503: unavailable, so retry.", Content: s.content(apitypes.Failure{})},
		},
	}
	if r.roles != public {
		operation.Security = []map[string][]string{{"token": {}}}
		operation.Description = "Roles: " + strings.Join(r.roles.Names(), ", ") + "."
	}
	for status, description := range r.otherStatuses {
		operation.Responses[strconv.Itoa(status)] = &huma.Response{Description: description, Content: s.content(r.response)}
	}
	for _, match := range wildcard.FindAllStringSubmatch(r.path, -1) {
		operation.Parameters = append(operation.Parameters, &huma.Param{Name: match[1], In: "path", Required: true, Schema: s.schemaOf("")})
	}
	for _, p := range r.query {
		operation.Parameters = append(operation.Parameters, &huma.Param{Name: p.name, In: "query", Description: p.doc, Schema: s.schemaOf(p.example)})
	}
	if r.request != nil {
		operation.RequestBody = &huma.RequestBody{Required: !r.bodyIsOptional, Content: s.content(r.request)}
	}
	s.openAPI.AddOperation(operation)
}

func (s *Server) content(body any) map[string]*huma.MediaType {
	switch body := body.(type) {
	case nil:
		return nil
	case mediaType:
		return map[string]*huma.MediaType{string(body): {}}
	default:
		return map[string]*huma.MediaType{"application/json": {Schema: s.schemaOf(body)}}
	}
}

func (s *Server) schemaOf(value any) *huma.Schema {
	return s.openAPI.Components.Schemas.Schema(reflect.TypeOf(value), true, "")
}

func (s *Server) addOpenAPIRoute() {
	document := sync.OnceValue(func() apitypes.Reply { return apitypes.NewReply(http.StatusOK, s.openAPI) })
	s.handle(route{
		name: "getOpenAPI", method: http.MethodGet, path: openAPIPath, roles: catalog.AllRoles, witness: nobody,
		summary: "Get this document", response: mediaType("application/json"),
	}, func(c *call) error { return c.reply(document()) })
}
