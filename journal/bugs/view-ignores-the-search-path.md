# A view's name ignored the search_path

**Found by** a tester of the clients.

**How it showed.** A script that was run for two datasets dropped the first one's view, and then counted and charged the second's patients under the first's path.

**Cause.** Views were expanded before the path was applied, and `DROP VIEW` never met it.

**Fix.** The parser takes the path, and gives each of a statement's own names its dataset before it looks for a view. `CREATE VIEW` and `DROP VIEW` use the same search.

**Cost.** A new view is refused if the path would not find it.

**Test.** `TestTheSearchPathChoosesAmongViews`.
