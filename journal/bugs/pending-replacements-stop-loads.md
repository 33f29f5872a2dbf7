# Loads failed while replacements were not yet installed

Found by a trial of leads in the tools. After `cluster add --replace` for two of three nodes, every load failed although all three were up.

**Cause.** Writes went only to active nodes, and the old ones drain at once.

**Fix.** A write goes to draining nodes after it has run out of active ones. `TestALoadGoesToDrainingNodesUntilTheirReplacementsRun` shows it.
If the nodes change while a commit is checked, its copies are counted again.

The same was tried for answers, and undone. A draining node refused them on purpose, since it may be removed as soon as it is found empty.
They have [a rule of their own](draining-nodes-store-no-answer.md).
