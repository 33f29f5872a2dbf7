# A paused write brought erased rows back to the vault

**Found by** the author of the fence against old machines, and listed as a known issue.

**Cause.** A machine checked that no restore had replaced it, and then wrote. Any pause could lie in between.

**Fix.** A write checks again once it has an empty draft, and only then puts its rows there. An erasure deletes all drafts. So a write that passed the check before the restore has lost its draft, and can't name the file. Any other fails the check, and has written no rows. The check may be two seconds old, so a restore and an erasure must together take longer than that.

**Still open.** S3 has a draft only for a file of over 1 GiB. One for every file would take six requests in place of one, and was not built. But a restored cluster now tidies the vault whenever its listing shows a new file that is not live. So such a file stays for about 30 s, and not an hour. The parcel of a load that was never committed still waits out its six hours.

**Tests.** `TestAWriteToAFolderThatIsPausedOnItsWayLeavesNothingAfterARestore`. `TestAListingFindsAFileThatWasOverwrittenOrHasComeBack` covers the listing, but not the tidying that follows.
