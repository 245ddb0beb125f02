# The console was green about recordings and voices that were not

**Found by** a model-run test of the console in Chromium.

**How it showed.** The banner said "Nothing is wrong" while a recording's store failed, and ten newer recordings hid that one from any search. A muted voice was a green "on air". A cued speaker was said to have the floor. A second drain silently replaced the first one's deadline. Dialogs spoke of `--force` and `@stage`.

**Cause.** The banner never saw the recordings, and the other views were written before there were stages and cues.

**Fix.** The banner and the table take the 100 newest recordings, with troubles first, and the table follows the search. Mutes and cues are named. The drain's dialog looks again before it writes.

**Cost.** A larger answer each second. Two drains within the same moment can still race.

**Test.** The last three tests of `console-page.test.ts`.
