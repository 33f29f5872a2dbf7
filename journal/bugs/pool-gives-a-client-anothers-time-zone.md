# Behind PgBouncer, a query was read in another client's time zone

**Found by** a tester of the clients.

**How it showed.** A client in UTC got a session that was still in Tokyo, and paid for the wrong day.

**Cause.** The door reported its settings only at the start. A pool knows what to set for its next client only by those reports.

**Fix.** Each setting that has changed is reported before the session says that it is ready, as in PostgreSQL.

**Cost.** None.

**Test.** `TestAClientIsToldOfEachChangeOfItsTimeZone`.
