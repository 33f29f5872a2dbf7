package httpapi

import (
	"net/http"
	"strconv"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (h *clusterRoutes) addRestartRoute(s *Server) {
	handleChange(s, route{
		name: "restartShard", method: http.MethodPost, path: "/v1/shards/{shard}/restart", roles: catalog.Operator, timeout: uploadTimeout,
		summary: "Start a frozen shard again without a vault, with its loaded days spent",
	}, func(c *call, request apitypes.RestartRequest) (apitypes.Restart, error) {
		shard, err := strconv.Atoi(c.request.PathValue("shard"))
		if err != nil {
			return apitypes.Restart{}, badRequest("bad_field", `a shard is named by its number, as "ration status" shows it`)
		}
		if view := h.catalog.View(); !request.DryRun && shard >= 0 && view.Epoch(shard) != 0 {
			isRecorded, err := h.catalog.CheckMadeSince(c.context(), view, view.Restored, "the ledger's shards")
			if isRecorded { // if the shard is frozen all the same, that takes a new order
				if done, err := h.cluster.RestartShard(c.context(), c.user.Name, shard, true); apitypes.HasCode(err, "shard_not_frozen") {
					return apitypes.Restart{Restarted: true, Forfeits: done.Forfeits}, nil
				}
			}
			if err != nil {
				return apitypes.Restart{}, err
			}
		}
		return h.cluster.RestartShard(c.context(), c.user.Name, shard, request.DryRun)
	})
}
