package health

// A Kind of problem has a code that programs can rely on, and the remedy for any problem that gives no advice of its own.
type Kind struct {
	code   string
	stakes Stakes // what the removal of a node could lose while such a problem lasts
	remedy string // empty only if each problem gives its own
}

// wait is the remedy of a problem that the cluster ends by itself.
const wait = "wait, as this ends by itself"

const (
	mendDisk   = "make room on that disk, or repair it"
	startNodes = `start the nodes that are down, or replace them with "ration cluster replace"`
)

// Problems of nodes.
var (
	nodeDown         = Kind{"node_down", Blocks | Replicas, `start it, or replace it with "ration cluster replace"`}
	nodeNotReady     = Kind{"node_not_ready", Blocks | Replicas, `mount or repair its disk, and run "ration disk new" there if that is new; a node that is only starting or stopping needs nothing`}
	nodeBehind       = Kind{"node_behind", Blocks | Replicas, "if this lasts, check its network to the catalog's nodes"}
	nodeShutOut      = Kind{"node_shut_out", Nothing, `if this lasts, stop that node, empty its data_dir, start it, and run "ration disk new" there`}
	nodeSlow         = Kind{"node_slow", Nothing, "check its processor's quota, and its disk"}
	diskHangs        = Kind{"disk_hangs", Replicas, "check its disk of rows"}
	nodeChecking     = Kind{"node_checking", Replicas, wait}
	nodeAbstains     = Kind{"node_awaits_peers", Nothing, ""}
	nodeBehindVault  = Kind{"node_behind_vault", Nothing, ""}
	nodeUnconfirmed  = Kind{"node_unconfirmed", Nothing, startNodes}
	rollbackFound    = Kind{"rollback_found", Replicas, `wait for the report of what was lost, and see "A backup was put back" in docs/recovery.md`}
	rollbackExposed  = Kind{"rollback_unrecorded", Nothing, wait}
	reportIsOld      = Kind{"report_behind", Nothing, "ask again, or ask another node"}
	upgradeIsHeldUp  = Kind{"upgrade_held_up", Nothing, ""}
	datasetMigrating = Kind{"dataset_migrating", Nothing, wait}
)

// Problems of the catalog and the ledger's shards.
var (
	groupLeaderless = Kind{"group_without_leader", Replicas, "start the nodes of its replicas that are down"}
	groupFrozen     = Kind{"group_frozen", Replicas, `see "ration cluster restart-shard"`}
	groupFenced     = Kind{"group_fenced", Replicas, ""}
	groupCatchingUp = Kind{"group_catching_up", Replicas, "wait, or start that node if it is down"}
	groupMoving     = Kind{"group_moving", Replicas, "wait, and start any of the new nodes that is down"}
	holdsInDoubt    = Kind{"holds_in_doubt", Nothing, "start the nodes of those shards that are down"}
	holdsUnknown    = Kind{"holds_unknown", Nothing, "mend the other problems, and ask again"}
	jobsStranded    = Kind{"jobs_stranded", Nothing, ""}
	jobsAwaitRows   = Kind{"jobs_await_rows", Nothing, startNodes}
	lossReported    = Kind{"loss_unacknowledged", Nothing, ""}
)

// Problems of rows and answers.
var (
	rowsUnstorable     = Kind{"rows_unstorable", Blocks, mendDisk}
	rowsMerging        = Kind{"rows_merging", Blocks, wait}
	rowsFetching       = Kind{"rows_fetching", Blocks, wait}
	rowsUnchecked      = Kind{"rows_unchecked", Blocks, wait}
	rowsLost           = Kind{"rows_lost", Nothing, ""}
	slabsFailing       = Kind{"slabs_failing", Nothing, mendDisk}
	vocabularyFetching = Kind{"vocabulary_fetching", Blocks, ""}
	answersUnstorable  = Kind{"answers_unstorable", Nothing, mendDisk}
	answersMoving      = Kind{"answers_moving", Answers, wait}
	answersUncounted   = Kind{"answers_uncounted", Nothing, "ask again, which goes on with the count"}
	answersUnreachable = Kind{"answers_unreachable", Nothing, "start those nodes"}
	answersInVault     = Kind{"answers_in_vault", Nothing, wait}
	answersLost        = Kind{"answers_lost", Nothing, ""}
)

// Problems that only the check of a removal finds.
var (
	RowsNeedNode    = Kind{"rows_need_node", Blocks, wait}
	answersNeedNode = Kind{"answers_need_node", Answers, wait}
)
