# The console saved a project's view as a private one

**Found by** a tester of the console, in a browser.

**How it showed.** With *Pay from* set to her project, a member replaced its cohort, and was told that it was saved. Her colleagues went on counting 500 patients for 200.

**Cause.** The console sent the project with queries, and not with changes of views.

**Fix.** Both the query form and the ATLAS form send it, as `--project` does. The reply names the project.

**Test.** `TestAMemberPaysFromAProjectUntilItEnds` drops the saved view through the project.
