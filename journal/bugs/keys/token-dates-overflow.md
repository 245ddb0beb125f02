# A token's distant dates overflowed

**Found by** a reading of the code.

**How it showed.** A hugely negative `exp` or a huge `nbf` was accepted, and an `exp` of 2^63-1 counted as expired.

**Cause.** Nimbus multiplies seconds by 1,000 without a check.

**Fix.** Dates are clamped to the years 1970 to 9999 before it sees them.

**Cost.** None.

**Test.** `JwksTokensTest.takesADistantDateForWhatItSays`.
