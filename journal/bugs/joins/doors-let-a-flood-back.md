# The doors let a flood of joins back in

**Found by** `JoinFloodTest`, after an unrelated change had shifted its random numbers.

**How it showed.** The doors turned away 1,319 of 1,660 visitors, where the test wants over four fifths. Of 24 seeds, 3 failed before that change and 3 after it.

**Cause.** A server doubled the share of newcomers that doors send it after each report in which it had turned nobody away. While its queue refills it turns nobody away, so the share overshot.

**Fix.** While joins are being checked the share rises by a quarter, and it doubles only once the line has gone (`Intake`). The same 24 seeds gave 1,424 to 1,494, against 1,319 to 1,474, with no fewer joins completed.
