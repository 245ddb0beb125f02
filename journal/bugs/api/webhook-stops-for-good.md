# One odd answer stopped a webhook for good

**Found by** model-run tests of the records and under stress.

**How it showed.** After one 502 with `Content-Length: 0, 0` nothing was posted again, and nothing was counted. A receiver that answers 204 with a length, or chunked, got the first page for ever.

**Cause.** The JDK's `HttpClient` throws an unchecked exception for the first, which ended the thread before it reported. For the second it throws before it shows the status.

**Fix.** A post runs as a future, so it ends as taken or as a counted failure, within 10 s. It uses `HttpURLConnection`, and reads only the status.

**Cost.** Each post has a connection of its own; not measured.

**Test.** `WebhookTest.anySuccessIsTakenHoweverItIsFramed` and `anythingElseIsRepeated`.
