//go:build unix

package query_test

import (
	"ration/internal/query"
	"ration/internal/query/free"
	"ration/internal/schema"
)

func init() {
	query.MatchSharedTables = func(plan *query.Plan, dataset *schema.Dataset) {
		if question := free.QuestionOf(plan, dataset); question != nil {
			question.SharedTable()
		}
	}
}
