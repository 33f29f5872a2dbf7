# Handing a table of patients over showed another source's rows

**Found by** a tester of the clients and loads. Release 0.6.0 has it too. **It is open,** but the manual's steps now avoid it.

**How it showed.** North sent patients with no source, and south's rows of the same patients waited behind those. North took a name, and a steward deleted the unnamed rows, as the manual said. Queries then saw south's rows. North's corrections were reported as waiting, and never showed.

**Cause.** When a shown row goes, the source that was named first takes over. Nothing says whose the unnamed rows were.

**Why no rule in the bucket mends it.** Let north and south have equal rows for a patient, which is usual for a birth date and a sex. Then the stored rows and the deletion are the same whichever of the two sent the unnamed row, and any rule is wrong in one of the two histories. These were weighed on paper:

| Rule | What it gets wrong |
|---|---|
| The row that equals the deleted one takes over. | It passes the tester's script. But a table is handed over because north has changes. For each changed patient it would show south's old row, even where north was named first, which works today. |
| The row that equals the file's takes over. | A deletion sends only keys. Equal rows would still go to south. |
| The source that was named last takes over. | South may have joined after north took its name. |
| The source that matches most of the bucket takes over. | One patient's row would depend on others' rows. |

The fix is a deletion that names its heir. That is a new field in the stored load, and a new flag, which came too late for 0.7.0.

**What changed.** The manual has the other sources' rows deleted first, and loaded again afterwards. The stop that asks for the hand-over says so too. Jobs see no change in the unnamed feed's patients until north's rows show. It costs each other source one load of its table.

**Tests.** `test/known/cases/table-goes-to-another-source.py` shows the bug. `TestATableIsHandedOverPastAnEarlierSource` follows the manual.
