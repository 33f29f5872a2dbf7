# A PostgreSQL query paid, and its client got no answer

**Found by** testers of release 0.6.0, who wrote a script for each of the first two. The third was found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A query waited while its view was dropped. It paid in full, and got "There is no dataset". | After the charge, the session described the text again under today's views. | `Service.ColumnsOf` describes the job under its own views and schema. If a change came just before the job was made and its columns differ, a notice names the paid job. |
| `ration jobs get --wait` made a dead connection's job pay. | `Client.Await` accepted a home's invitation unless its connection had closed, and an HTTP request has none. | Only an open connection accepts. Others poll twice a second, since a home keeps room for a job that has a watcher. |
| An abandoned query could stay abandoned for good. | Its reason asks for a new ID, which a connection can't give, and the series did not count it as over. | Every job that has ended with no answer is over, so sending the query again makes a new one. |

**Cost.** A reader over HTTP sees the end of a connection's job up to half a second late. A query that is sent again after it was abandoned pays again, as under a new ID. Until a rolling upgrade ends, a read through a node of 0.6.0 can still make a job pay.

**Tests.** `waiting-query-pays-and-fails-after-its-view-changes.py` and `fetching-a-dead-connections-job-pays.py` in `test/known/mended`, and `TestAnAbandonedJobIsOver` in `internal/server/pipeline`.
