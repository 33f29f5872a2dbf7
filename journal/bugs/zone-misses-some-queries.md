# A connection's time zone missed views, lookups and offsets

**Found by** a tester of the clients.

**How it showed.** An instant selected other days through a view than written out. A query of lookups, and any query after `SET TIME ZONE -12`, took `CURRENT_DATE` in UTC. A zone that was given twice at start-up was chosen at random.

**Cause.** Only a job's own tokens met the zone, and a view's were fixed in its author's. Start-up applied a map in Go's random order.

**Fix.** A view keeps its instants, and [the request carries its local definition](../a-connections-meaning.md). Lookups get the whole request. Offsets are zones, and any query that reads the clock in an unknown zone is refused. Options apply before parameters, as in PostgreSQL.

**Cost.** Outside UTC, each query splits its views into tokens once more. A view that 0.6.0 saved outside UTC has lost its instants' zones, and must be saved again.

**Test.** `TestAViewIsReadInItsReadersZone`, `TestEveryQueryHasTheSessionsDate` and `TestAParameterOfTheConnectionOverridesItsOptions`.
