# A date that was cleared key by key stayed an error

**Found by** a trial of the console's fixes. Run stayed disabled.

**Cause.** Chromium gives no input event when a half-written date becomes empty.

**Fix.** A key in a date field that shows a mistake prices the form again.

**Test.** The trial's script alone. It has no Go test.
