package pgcatalog

import (
	"cmp"
	"hash/fnv"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"ration/internal/query/expr"
	"ration/internal/query/syntax"
)

// PostgreSQL's own numbers for these objects, and two for the session's.
const (
	ownerOID, catalogOID, publicOID   = 10, 11, 2200
	heapOID, btreeOID, tablespaceOID  = 2, 403, 1663
	collationOID                      = 100
	arrayInOID, arrayReceiveOID, utf8 = 750, 2400, 6
	databaseOID, userOID              = 16384, 16385
)

// owner is the role that owns all but the user's views. No user of Ration's appears but the session's own.
const owner = "ration"

// A database gives OIDs to the Facts.
type database struct {
	*Facts
	namespaces map[string]uint32
	objects    []*object
	byOID      map[uint32]*object // also by that of its index and its constraint
	byName     map[string][]*object
	rows       map[*table][][]expr.Value
}

// An object is a Relation with its OID. The next two are those of its key's index and constraint.
type object struct {
	*Relation
	oid uint32
}

func (o *object) index() uint32      { return o.oid + 1 }
func (o *object) constraint() uint32 { return o.oid + 2 }
func (o *object) isView() bool       { return o.Definition != "" }
func (o *object) keyName() string    { return o.Name + "_pkey" }

func newDatabase(facts *Facts) *database {
	d := &database{
		Facts: facts, namespaces: map[string]uint32{CatalogSchema: catalogOID, "public": publicOID},
		byOID: map[uint32]*object{}, byName: map[string][]*object{}, rows: map[*table][][]expr.Value{},
	}
	// An OID follows from a name, so it stays from one query to the next, and shows nothing of what is hidden.
	taken := map[uint32]bool{}
	number := func(name string) uint32 {
		const first, count, step = 1 << 20, 1 << 28, 4
		hash := fnv.New32a()
		hash.Write([]byte(name))
		oid := first + hash.Sum32()%count*step
		for taken[oid] {
			oid += step
		}
		taken[oid] = true
		return oid
	}
	for i := range facts.Relations {
		o := &object{Relation: &facts.Relations[i]}
		if o.oid = number(o.Dataset + "." + o.Name); d.namespaces[o.Namespace] == 0 {
			d.namespaces[o.Namespace] = number(o.Namespace)
		}
		d.objects, d.byName[o.Name], d.byOID[o.oid] = append(d.objects, o), append(d.byName[o.Name], o), o
		if o.Key != nil {
			d.byOID[o.index()], d.byOID[o.constraint()] = o, o
		}
	}
	return d
}

func (d *database) roles() map[string]uint32 {
	roles := map[string]uint32{d.User: userOID}
	roles[owner] = ownerOID
	return roles
}

func (d *database) ownerOf(o *object) string {
	if o.isView() {
		return d.User
	}
	return owner
}

var procedures = map[string]uint32{"array_in": arrayInOID, "array_recv": arrayReceiveOID}

// names returns the objects of one of the types that are shown as names, other than relations.
func (d *database) names(kind uint32) map[string]uint32 {
	switch kind {
	case regnamespace:
		return d.namespaces
	case regrole:
		return d.roles()
	case regtype:
		return typesByName()
	}
	return procedures
}

var plainName = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

func quoted(name string) string {
	if plainName.MatchString(name) && !syntax.IsReserved(name) {
		return name
	}
	return syntax.Token{Kind: syntax.QuotedNameToken, Text: name}.String()
}

// nameOf shows an OID as a value of such a type as regclass.
func (d *database) nameOf(oid, kind uint32) string {
	switch o := d.byOID[oid]; {
	case oid == 0:
		return "-"
	case kind == regtype:
		return cmp.Or(types()[oid].written, strconv.Itoa(int(oid)))
	case kind == regclass && o != nil:
		name := quoted(o.Name)
		if oid == o.index() {
			name = quoted(o.keyName())
		}
		if o.IsOnPath {
			return name
		}
		return quoted(o.Namespace) + "." + name
	case kind == regclass:
		for _, t := range tables() {
			if t.oid == oid {
				return t.name
			}
		}
	default:
		for name, own := range d.names(kind) {
			if own == oid {
				return name
			}
		}
	}
	return strconv.Itoa(int(oid))
}

// oidOf is the reverse of nameOf. It returns NULL for an unknown name.
func (d *database) oidOf(written string, kind uint32) expr.Value {
	tokens, _ := syntax.Tokens(written) // a malformed name is an unknown one
	namespace, name := "", strings.ToLower(written)
	if len(tokens) == 3 && tokens[1].Is(".") {
		namespace, name = tokens[0].Text, tokens[2].Text
	} else if len(tokens) == 1 {
		name = tokens[0].Text
	}
	oid := d.names(kind)[name]
	if kind == regclass {
		isMeant := func(o *object) bool {
			return namespace == "" && o.IsOnPath || namespace == o.Namespace || namespace == o.Dataset
		}
		indexed := d.byName[strings.TrimSuffix(name, "_pkey")]
		if t := tableNamed(namespace, name); t != nil {
			oid = t.oid
		} else if at := slices.IndexFunc(d.byName[name], isMeant); at >= 0 {
			oid = d.byName[name][at].oid
		} else if at = slices.IndexFunc(indexed, isMeant); at >= 0 && indexed[at].Key != nil {
			oid = indexed[at].index()
		} else {
			oid = 0
		}
	}
	if oid == 0 {
		return expr.Null
	}
	return valueOf(oid)
}

func (o *object) keyText() string {
	var names []string
	for _, name := range o.Key {
		names = append(names, quoted(name))
	}
	return "(" + strings.Join(names, ", ") + ")"
}

func (o *object) indexDefinition(table string) string {
	return "CREATE UNIQUE INDEX " + quoted(o.keyName()) + " ON " + table + " USING btree " + o.keyText()
}

func (o *object) fullName() string { return quoted(o.Namespace) + "." + quoted(o.Name) }

// position counts from 1.
func (o *object) position(column string) int {
	return 1 + slices.IndexFunc(o.Columns, func(c Column) bool { return c.Name == column })
}
