# A webhook is posted only to the first address of its name

**Found by** a model-run test, with a name of two addresses whose first refused connections.

**How it showed.** All 8 tries in 70 s went to the first. The log said why, and the events were kept.

**Cause.** `HttpURLConnection` connects to the first address that the resolver gives.

**Still open.** No fix was tried. Putting another address in the URL would change the `Host` header and the name that TLS checks, so it takes another HTTP client, and [the last one hid statuses](webhook-stops-for-good.md).

**Test.** `WebhookPostTest.reachesAReceiverAtTheSecond…` is expected to fail.

## The fix

Posts now go through Apache HttpClient, which tries each address for 4 s. It is told that every answer has no body, so no framing can hide a status. The test passes.
The JDK's two clients both stop at the first address. OkHttp would race the addresses, but brings Kotlin's runtime into every node; it was not tried.

The same change follows Standard Webhooks in three more points: a 410 disables the webhook, `Retry-After` is heeded, and a receiver has 20 s.
Disabling goes through the registry's log. Keeping it in the leader's memory was simpler, but no list would have shown it, and setting the same URL again would not have undone it.
