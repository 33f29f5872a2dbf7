# A commit could wipe a dataset's form of IDs

Found by a trial of the clients. A commit through the API with `"id_form": null` replaced the form. The next load hashed the same people differently, and so passed `days_per_year`.

**Cause.** The node stored the field unread.

**Fix.** A form without shapes changes nothing, and any other must keep all that the stored one has. `TestACommitCanOnlyAddToTheFormOfIDs` shows it.
