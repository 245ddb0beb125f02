# One unanswered token request left a browser connecting for good

**Found by** a model-run test of the browser client.

**How it showed.** The backend took a client's first request and never answered. After 45 s the client had not asked again.

**Cause.** The client waited for the token function with no limit.

**Fix.** After 15 s it reports `unreachable` and asks again. It takes whichever answer comes first, so a function that is only slow still works.

**Cost.** A slow token function may be called twice.

**Test.** `doors.test.ts`, "asks again for a token that does not come".
