package atlas

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A reader hands out the objects of a definition, and keeps the first fault. After a fault every field reads as a harmless value.
type reader struct {
	objects []*object
	err     error
}

// An object is a JSON object that knows which of its fields were read. A field that is null or "" is absent, as in ATLAS.
// The methods take a nil object as one with no fields.
type object struct {
	reader *reader
	path   string
	fields map[string]any
	read   map[string]bool
}

func (r *reader) open(path string, fields map[string]any) *object {
	const longestPath = 1000 // which is some 15 criteria within each other
	o := &object{r, path, fields, map[string]bool{}}
	if len(path) > longestPath {
		o.refuse("", "lies within too many other criteria and groups")
		o.fields = nil
	}
	r.objects = append(r.objects, o)
	return o
}

func (r *reader) refuseUnread() {
	for _, o := range r.objects {
		for _, name := range o.names() {
			if !o.read[name] {
				o.refuse(name, "is not a field that Ration knows")
			}
		}
	}
}

func (o *object) pathOf(name string) string { return strings.Trim(o.path+"."+name, ".") }

func (o *object) refuse(name, format string, args ...any) {
	if o.reader.err == nil {
		o.reader.err = fmt.Errorf("%.300s %s", o.pathOf(name), fmt.Sprintf(format, args...))
	}
}

// names lists the fields that are present.
func (o *object) names() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.fields)), func(name string) bool { return o.fields[name] == nil || o.fields[name] == "" })
}

func (o *object) get(name string) any {
	if o == nil || o.fields[name] == "" {
		return nil
	}
	o.read[name] = true
	return o.fields[name]
}

// has takes an empty list as absent too.
func (o *object) has(name string) bool {
	list, isList := o.get(name).([]any)
	return o.get(name) != nil && (!isList || len(list) > 0)
}

// skip is for fields that only describe.
func (o *object) skip(names ...string) {
	for _, name := range names {
		o.get(name)
	}
}

func field[T any](o *object, name, wanted string) T {
	value, ok := o.get(name).(T)
	if !ok && o.get(name) != nil {
		o.refuse(name, "must be %s", wanted)
	}
	return value
}

func (o *object) flag(name string) bool { return field[bool](o, name, "true or false") }

func (o *object) text(name string) string { return field[string](o, name, "text") }

// object returns nil if the field is absent. Each call starts a new record of what is read, so call it once.
func (o *object) object(name string) *object {
	if fields := field[map[string]any](o, name, "an object"); fields != nil {
		return o.reader.open(o.pathOf(name), fields)
	}
	return nil
}

// required is object for a field that must be there. It never returns nil.
func (o *object) required(name string) *object {
	if found := o.object(name); found != nil {
		return found
	}
	o.refuse(name, "is missing")
	return o.reader.open(o.pathOf(name), nil)
}

func (o *object) list(name string) (objects []*object) {
	for i, item := range field[[]any](o, name, "a list") {
		at := fmt.Sprintf("%s[%d]", name, i)
		fields, ok := item.(map[string]any)
		if !ok {
			o.refuse(at, "must be an object")
		}
		objects = append(objects, o.reader.open(o.pathOf(at), fields))
	}
	return objects
}

// choice returns one of some words, whatever the case of its letters. An absent field is the first.
func (o *object) choice(name string, words ...string) string {
	given := cmp.Or(o.text(name), words[0])
	at := slices.IndexFunc(words, func(word string) bool { return strings.EqualFold(word, given) })
	if at < 0 {
		o.refuse(name, "is %.40q, and must be one of %s", given, strings.Join(words, ", "))
	}
	return words[max(at, 0)]
}

// number also takes one in quotes, as older versions of ATLAS wrote them. An absent field is 0.
func (o *object) number(name string) float64 {
	if text, quoted := o.get(name).(string); quoted {
		if number, err := strconv.ParseFloat(text, 64); err == nil && !math.IsNaN(number) && !math.IsInf(number, 0) {
			return number
		}
	}
	return field[float64](o, name, "a number")
}

func (o *object) integer(name string, least, most int64) int64 {
	number := o.number(name)
	if number != math.Trunc(number) || number < float64(least) || number > float64(most) {
		o.refuse(name, "must be a whole number from %d to %d", least, most)
		return least
	}
	return int64(number)
}

// mostDays keeps a date plus some days within what a database can hold.
const mostDays = 1_000_000

func (o *object) days(name string) int64 { return o.integer(name, -mostDays, mostDays) }

func (o *object) id(name string) int64 { return o.integer(name, -1<<53, 1<<53) }

// date returns a constant of SQL, or "" if the field is absent.
func (o *object) date(name string) string {
	if !o.has(name) {
		return ""
	}
	date, err := time.Parse("2006-1-2", o.text(name))
	if err != nil {
		o.refuse(name, "must be a date such as 2026-12-31")
	}
	return dateConstant(date.Format(time.DateOnly))
}
