package pgwire

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/query/syntax"
)

const (
	serverVersion = "18.0"
	// maxNameBytes is PostgreSQL's limit on a name.
	maxNameBytes  = 63
	maxValueBytes = 255 // of a setting
)

// setting is something that SHOW knows.
type setting struct {
	initial string
	// accepts is nil for a setting that cannot be changed.
	accepts func(value string) bool
}

func anything(string) bool { return true }

func oneOf(values ...string) func(string) bool {
	return func(value string) bool { return slices.Contains(values, strings.ToLower(value)) }
}

func isAmount(value string) bool {
	amount, err := strconv.ParseFloat(value, 64)
	return err == nil && amount >= 0 && json.Valid([]byte(value))
}

func isCount(value string) bool {
	_, err := strconv.ParseUint(value, 10, 63)
	return err == nil
}

// endOfRange reads a date. Anything else leaves that end to the query.
func endOfRange(value string) (end day.Day) {
	if end.UnmarshalText([]byte(value)) != nil {
		return apitypes.FromWhere
	}
	return end
}

func isDate(value string) bool { return endOfRange(value) != apitypes.FromWhere }

// timeoutOf reads such as 500, which is in milliseconds, 30s and 2min.
func timeoutOf(value string) (time.Duration, error) {
	if isAmount(value) {
		value += "ms"
	}
	return time.ParseDuration(strings.TrimSuffix(strings.ReplaceAll(value, " ", ""), "in"))
}

func isTimeout(value string) bool {
	timeout, err := timeoutOf(value)
	return err == nil && timeout >= 0
}

var (
	isOn  = oneOf("on", "true", "yes", "1")
	isOff = oneOf("off", "false", "no", "0")

	costSettings  = []string{"ration.rho", "ration.epsilon", "ration.error"}
	knownSettings = withPostgresSettings(map[string]setting{
		"ration.rho": {"", isAmount}, "ration.epsilon": {"", isAmount}, "ration.error": {"", isAmount}, "ration.patience": {"", isAmount},
		"ration.min_group_size": {"0", isCount}, "ration.max_rows_per_day": {"0", isCount}, "ration.max_days": {"0", isCount}, "ration.max_groups": {"0", isCount},
		"ration.from": {"", isDate}, "ration.to": {"", isDate}, "ration.project": {"", anything},
		"ration.intervals":  {"off", func(value string) bool { return isOn(value) || isOff(value) }},
		"ration.daily":      {"off", func(value string) bool { return isOn(value) || isOff(value) }},
		"ration.reuse":      {"on", func(value string) bool { return isOn(value) || isOff(value) }},
		"statement_timeout": {"0", isTimeout},

		"client_encoding":             {"UTF8", oneOf("utf8", "utf-8", "'utf-8'", "unicode", "sql_ascii")},
		"datestyle":                   {"ISO, MDY", oneOf("iso, mdy", "iso, dmy", "iso, ymd")},
		"standard_conforming_strings": {"on", isOn},

		"timezone":    {"UTC", anything}, // see zone.go
		"search_path": {publicNamespace, func(value string) bool { _, ok := pathOf(value); return ok }},
	})
	reportedSettings = [...]string{"server_version", "server_encoding", "client_encoding", "DateStyle", "TimeZone", "integer_datetimes", "standard_conforming_strings"}
)

// values holds the settings that differ from their initial values.
type values map[string]string

// with returns a changed copy. A query has one cost, so setting one clears the other two.
func (v values) with(name, value string) values {
	changed := values{}
	maps.Copy(changed, v)
	if value != "" && slices.Contains(costSettings, name) {
		maps.DeleteFunc(changed, func(other, _ string) bool { return slices.Contains(costSettings, other) })
	}
	changed[strings.Clone(name)] = strings.Clone(value) // or they would keep their whole message in memory
	return changed
}

// settings are a session's: as it connected, as SET has left them, and after a SET LOCAL until the transaction ends.
type settings struct{ connected, lasting, local values }

func (v values) get(name string) string {
	if value, ok := v[name]; ok {
		return value
	}
	return knownSettings[name].initial
}

func (s *settings) current() values {
	if s.local != nil {
		return s.local
	}
	return s.lasting
}

func (s *settings) get(name string) string { return s.current().get(name) }

func (s *settings) all() map[string]string {
	all := map[string]string{}
	for name := range knownSettings {
		all[name] = s.get(name)
	}
	return all
}

func (s *settings) put(name, value string, local bool) {
	if local || s.local != nil {
		s.local = s.current().with(name, value)
	}
	if !local {
		s.lasting = s.lasting.with(name, value)
	}
}

func (s *settings) set(name, value string, local bool) error {
	known, ok := knownSettings[name]
	if name == "application_name" {
		value = strings.ToValidUTF8(value[:min(len(value), maxNameBytes)], "")
	} else if name == "datestyle" {
		value = dateStyleOf(value, s.get(name))
	} else if strings.HasPrefix(value, ".") {
		value = "0" + value
	}
	switch {
	case !ok:
		return errNoSetting(name)
	case known.accepts == nil || len(value) > maxValueBytes || !known.accepts(value):
		return refuse(stateBadValue, "%s cannot be set to %.80q", name, value)
	}
	s.put(name, value, local)
	return nil
}

func (s *settings) reset(name string, local bool) error {
	if name == "all" {
		s.lasting, s.local = s.connected, nil
		return nil
	}
	if _, ok := knownSettings[name]; !ok {
		return errNoSetting(name)
	}
	s.put(name, s.connected.get(name), local)
	return nil
}

// reportSettings tells the client of those that have changed. A pool of connections knows a session's time zone only by that.
func (s *session) reportSettings() {
	for i, name := range reportedSettings {
		if value := s.settings.get(strings.ToLower(name)); s.reported[i] == nil || *s.reported[i] != value {
			s.reported[i] = &value
			s.send(&pgproto3.ParameterStatus{Name: name, Value: value})
		}
	}
}

func errNoSetting(name string) error {
	return refuse(stateNoObject, "there is no setting %.80q: SHOW ALL lists them, and a cost is ration.rho, ration.epsilon or ration.error", name)
}

// startOption matches one word of the options, in which a backslash keeps a space.
var startOption = regexp.MustCompile(`(?:\\.|\S)+`)

// start takes the settings of a startup message, and those in its options, such as "-c ration.rho=0.001".
// As in PostgreSQL, the options come first, and the last value of a setting holds.
func (s *settings) start(parameters map[string]string) error {
	var given [][2]string
	for _, option := range startOption.FindAllString(parameters["options"], -1) {
		if option != "-c" {
			name, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "--"), "-c"), "=")
			given = append(given, [2]string{strings.ReplaceAll(name, "-", "_"), strings.NewReplacer(`\\`, `\`, `\`, "").Replace(value)})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		given = append(given, [2]string{name, parameters[name]})
	}
	costs := map[string]bool{}
	for _, setting := range given {
		name, value := strings.ToLower(setting[0]), setting[1]
		if name == "user" || name == "database" || name == "options" {
			continue
		}
		if err := s.set(name, value, false); err != nil {
			return err
		}
		if slices.Contains(costSettings, name) {
			costs[name] = true
		}
	}
	if s.connected = s.lasting; len(costs) > 1 {
		return refuse(stateBadValue, "give only one of ration.rho, ration.epsilon and ration.error")
	}
	return nil
}

func settingName(name tokens) string {
	if _, ok := name.cut("transaction", "isolation", "level"); ok {
		return "transaction_isolation"
	} else if _, ok := name.cut("session", "authorization"); ok {
		return "session_authorization"
	}
	var joined strings.Builder
	for _, token := range name {
		joined.WriteString(strings.ToLower(token.Text))
	}
	return joined.String()
}

// phrases are the settings that SET takes with no equals sign.
var phrases = map[string]string{"time zone": "timezone", "schema": "search_path", "names": "client_encoding", "role": "role", "authorization": "session_authorization"}

func (s *session) setCommand(sql tokens) (command, error) {
	sql, _ = sql.cut("session")
	sql, local := sql.cut("local")
	if sql.at(0).Is("transaction") || sql.at(0).Is("characteristics") || sql.at(0).Is("constraints") {
		return action("SET", func() {}), nil
	}
	for words, name := range phrases {
		if value, ok := sql.cut(strings.Fields(words)...); ok && !value.at(0).Is("=") && !value.at(0).Is("to") {
			sql = append(tokens{word(name), word("to")}, value...)
		}
	}
	at := 1
	for sql.at(at).Is(".") {
		at += 2
	}
	if at >= len(sql)-1 || !sql[at].Is("=") && !sql[at].Is("to") {
		return command{}, refuse(stateSyntax, "write SET name = value, as in SET ration.rho = 0.001")
	}
	name, given := settingName(sql[:at]), sql[at+1:]
	value := given.String()
	if value == "default" || name == "timezone" && value == "local" {
		return s.resetCommand("SET", name, local), nil
	}
	if len(given[1:].afterCasts()) == 0 && given[0].Kind != syntax.ParameterToken {
		value = given[0].Text
	}
	if name == "search_path" {
		value = pathText(given)
	}
	return command{tag: "SET", run: func() ([]row, error) { return nil, s.settings.set(name, value, local) }}, nil
}

func (s *session) resetCommand(tag, name string, local bool) command {
	return command{tag: tag, run: func() ([]row, error) { return nil, s.settings.reset(name, local) }}
}

func (s *session) showCommand(sql tokens) (command, error) {
	name := settingName(sql)
	if name == "all" {
		all, _ := syntax.Tokens("SELECT name, setting, short_desc AS description FROM pg_settings") // which is well formed
		return s.commandOf(all)
	} else if _, ok := knownSettings[name]; !ok {
		return command{}, errNoSetting(name)
	}
	show := func() ([]row, error) { return []row{{[]byte(s.settings.get(name))}}, nil }
	return command{"SHOW", []column{{name, pgtype.TextOID}}, show}, nil
}
