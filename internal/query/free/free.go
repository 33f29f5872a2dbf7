// Package free works out a plan's answer from answers that have been released, so that it costs nothing. It sees no exact number and draws no noise.
//
// An excerpt comes from one answer that shows every group (whole.go, excerpt.go). A blend comes from the noisy cells of shared tables,
// which are bought for each day: shared_table.go describes one, shared_question.go what a plan needs of it, and shared_blend.go the answer.
package free

import (
	"ration/internal/query"
	"ration/internal/query/answer"
	"ration/internal/schema"
)

// selectPlan is a plan whose answer is one SELECT over its Scan. No other can be worked out.
type selectPlan struct {
	*query.Plan
	result *answer.Select
	table  *schema.Schema
}

// selectOf returns nil for any other plan.
func selectOf(plan *query.Plan) *selectPlan {
	result, isSelect := plan.Form().(*answer.Select)
	if !isSelect {
		return nil
	}
	return &selectPlan{plan, result, plan.Table()}
}
