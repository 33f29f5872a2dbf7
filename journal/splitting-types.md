# Splitting the largest types

Over a third of the bugs that were found during 0.5.0 were gaps in fixes, or were caused by them. Small files hid types
with up to 200 methods, so any fix could touch any field. The aim was that no type has over 100.

## Options

| Option | Verdict |
|---|---|
| Wrappers that embed the large type, as `projectRoutes{*Server}` did | Rejected. They lower the count, and every method still reaches every field. |
| A package for each part | Not tried. The leader's parts share a dozen private types, which would all have to be exported. |
| Parts that own their fields, and name the other parts that they use | Chosen. The compiler refuses a part that reaches for anything else. |

The parts of each type are in an order, and a part may use only earlier ones. A script moved each method whose references
allowed it, and reported those that did not. Two references in the leader ran against the order, and are now functions that
it gives to the part: `finisher.answerWatcher` and `recovery.isAwaited`.

| Type | Methods before | After | Its parts |
|---|---|---|---|
| `leader` | 187 | 74 | `termState`, `proposals`, `mail`, `rounds`, `gate`, `finisher`, `indexer`, `recovery`, `reader`, `planner` |
| `segmentstore.Store` | 183 | 84 | `common`, `localDisk`, `vaultFiles`, `manifestCache`, `availability`, `fetcher` |
| `state.Shard` | 177 | 62 | `common`, `catalogCopy`, `vaultTerms`, `jobTable`, `reuseIndex`, `idIndex`, `unvaultedAnswers` |
| The simulation's `world` | 148 | 79 | `simulator`, `cluster`, `catalogLog`, `nemesis`, `workload` |
| `budget.Book` | 139 | 79 | `blockTable`, `accountTable`, `ceilingRules` |
| The Go client's `Client` | 118 | 96 | `sender`, `submitter` |
| `pipeline.Service` | 114 | 70 | `planner`, `executor`, `sharedTables` |
| The ledger's `Client` | 108 | 83 | `caller`, `Finisher` |
| `httpapi.Server` | 103 | 14 | Nine groups of routes, each with only the services that it calls |
| `pgwire.session` | 101 | 93 | `wire` |
| `core.replica` | 101 | 93 | `confirmation` |

Most wholes embed their parts, so that callers did not change. The limit therefore works one way: a part cannot touch the
whole, but the methods that the whole keeps can still touch any part's fields.

## That nothing changed

Three seeds of each of the simulation's 13 kinds gave the same trace of 56 MB before and after, but for a printed address.

## The quick suite

The README's command ran every test, which took 50 minutes on two cores. `go test -short ./...` was rejected without a
trial: it would still compile, vet and link the tests of some 160 packages, and six packages already take several minutes from an empty build cache.
So the command names a few packages, and `test/quick` uses each main feature once on real nodes.

| Pinned to two cores, with a warm module cache | Wall time | CPU time | Load average of the 20 cores |
|---|---|---|---|
| After the README's `go build` | 1 min 55 s | 171 s | About 100 |
| From an empty build cache | 8 min 17 s | 563 s | 65 to 770 |

Each is one run, and other work shared the two cores. By its CPU time, the second needs about five minutes of two idle ones.
Nearly two thirds of that is the build of the binary.

To try other dates, `time.Now` was shifted through the compiler's `-overlay`, which the nodes' build inherits. The suite
passed on 2026-06-24, 2027-12-31 and 2037-01-09.
