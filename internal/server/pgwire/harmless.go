package pgwire

import (
	"maps"
	"strconv"
	"strings"
)

// fixedSettings are what tools ask about a server.
var fixedSettings = map[string]string{
	"server_version": serverVersion, "server_version_num": "180000", "server_encoding": "UTF8", "integer_datetimes": "on", "is_superuser": "off",
	"in_hot_standby": "off", "max_identifier_length": strconv.Itoa(maxNameBytes), "max_index_keys": "32", "max_function_args": "100", "block_size": "8192",
}

// harmlessSettings are what tools set, and no answer depends on. Ration takes no locks, writes no rows and has a planner of its own.
var harmlessSettings = map[string]string{
	"application_name": "", "extra_float_digits": "1", "intervalstyle": "postgres", "client_min_messages": "notice", "bytea_output": "hex", "xmloption": "content",
	"lc_messages": "C", "lc_monetary": "C", "lc_numeric": "C", "lc_time": "C", "escape_string_warning": "on", "backslash_quote": "safe_encoding",
	"transaction_isolation": "read committed", "transaction_read_only": "on", "transaction_deferrable": "off",
	"default_transaction_isolation": "read committed", "default_transaction_read_only": "on", "default_transaction_deferrable": "off",
	"lock_timeout": "0", "deadlock_timeout": "1s", "idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0", "transaction_timeout": "0",
	"tcp_keepalives_idle": "0", "tcp_keepalives_interval": "0", "tcp_keepalives_count": "0", "tcp_user_timeout": "0", "client_connection_check_interval": "0",
	"ssl_renegotiation_limit": "0", "synchronous_commit": "on", "check_function_bodies": "on", "row_security": "on", "synchronize_seqscans": "on",
	"default_tablespace": "", "default_table_access_method": "heap", "default_text_search_config": "pg_catalog.simple", "default_statistics_target": "100",
	"work_mem": "4MB", "maintenance_work_mem": "64MB", "temp_buffers": "8MB", "effective_cache_size": "4GB", "random_page_cost": "4", "seq_page_cost": "1",
	"jit": "off", "geqo": "on", "plan_cache_mode": "auto", "cursor_tuple_fraction": "0.1", "join_collapse_limit": "8", "from_collapse_limit": "8",
	"max_parallel_workers_per_gather": "0", "enable_seqscan": "on", "enable_indexscan": "on", "enable_bitmapscan": "on", "enable_nestloop": "on",
	"enable_hashjoin": "on", "enable_mergejoin": "on", "enable_hashagg": "on", "enable_sort": "on", "log_statement": "none", "log_min_duration_statement": "-1",
}

// withPostgresSettings adds both kinds to those that matter.
func withPostgresSettings(own map[string]setting) map[string]setting {
	all := map[string]setting{"role": {"none", oneOf("none")}, "session_authorization": {"", nil}}
	for name, value := range fixedSettings {
		all[name] = setting{value, nil}
	}
	for name, value := range harmlessSettings {
		all[name] = setting{value, anything}
	}
	maps.Copy(all, own)
	return all
}

var dateOrders = map[string]string{"MDY": "MDY", "US": "MDY", "NONEUROPEAN": "MDY", "DMY": "DMY", "EURO": "DMY", "EUROPEAN": "DMY", "YMD": "YMD"}

// dateStyleOf completes a value of DateStyle from the present one. The order means nothing here, since a date's year always comes first.
func dateStyleOf(value, present string) string {
	style, order, _ := strings.Cut(present, ", ")
	for word := range strings.FieldsFuncSeq(strings.ToUpper(value), func(c rune) bool { return strings.ContainsRune(", '", c) }) {
		if known, isOrder := dateOrders[word]; isOrder {
			order = known
		} else {
			style = word
		}
	}
	return style + ", " + order
}
