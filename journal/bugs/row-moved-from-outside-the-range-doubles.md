# A row that an update moved into a load's range counted twice

**Found by** a tester of [the first fix](append-after-the-days-header-changes-doubles.md), and the other cases by this one's author. Release 0.4.0 has them all.

**How it showed.** A visit with no key was stored under the day on which it was booked. An update took the day from another header, and an append of the next day stored the visit again. So did a replacement of that day, an update of the day's format, and an update that moved a month to another year. So did a late evening in British Columbia, which release 0.3.0 had placed by its machine's outdated zone rules.

**Cause.** The guard looked only at the load's own days.

**Fix.** A ticket lists the table's earlier ways of reading a day. The command reads each loaded row in those ways too, and sends the other days that they give. The nodes stop the load if such a day got rows in that way, from a source that may be this sender, and keeps them. For days of releases before 0.4.0, one such way is the zone's offset of a year earlier.

A tester of the fix hid a move behind `--date-format`, so each earlier way is now read with that flag and without it. An old header that a file has twice, or in a type that can't be read, no longer stops it. And a whole reload of a day now ends all doubt about how its columns were read.

For a source's token, the stop follows from its file and the list of loads alone.

| Set aside | Why |
|---|---|
| Stop each append until all earlier days are loaded again | A renamed header would stop a nightly feed for good. |
| Look for an equal row of the patient on the earlier days | Every patient who returns for the same thing has one. |

**What stays open.** The file may lack the old header. A visit of 1 March under `booked`, and then the same one on 2 March under `seen`, are byte for byte a feed whose header was renamed, and whose patient came on both days. A rule that stops the one stops the other. No record says which `--date-format` or `--midnight` a load had, so a change of those is not seen. Nor is anything during the upgrade, or from the command of 0.4.0. Releases 0.4.0 and 0.5.0 have the same zone rules; one that changes them must offer the old ones for their days too.

**Cost.** A feed whose export really swaps day and month stops on the nights whose swapped date was loaded before. After such an update the command parses each day once more, which was not timed.

**Tests.** `TestNoLoadDoublesARowThatAnUpdateMovesIntoItsRange` and the others in `upload/moved_test.go`, and `TestOnlyNewZoneRulesGiveALateEveningAFormerDay`.
