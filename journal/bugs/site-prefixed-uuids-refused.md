# IDs with prefixes of two lengths were refused

**Found by** a trial of the clients, before 0.3.0 was released. `east-UUID` beside `north-UUID` stopped the load as two forms.

**Cause.** The first fix for [split patients](id-spellings-split-patient.md) took any digits that start with 0 for padding, and most
UUIDs have some.

**Fix.** That rule is gone, and zeros are cut word by word.

**Test.** `TestDifferentIDsStayDifferent`.
