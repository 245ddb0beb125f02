# A forced drain of 0.2.0 got 422 when it was retried after the upgrade

**Found by** a model's comparison of the two builds' log formats.

**How it showed.** In a unit test, the retry was told that its key had been used for a different request.

**Cause.** 0.2.0 logged a drain without its force, so the checksum that it kept is that of a plain drain.

**Fix.** A forced drain gets the first answer of the same plain one, unless that was a `conflict`. No other answer depends on force.

**Cost.** Forcing a drain that has succeeded, under its own key, gets that success and not 422.

**Test.** `RecentWritesTest`.
