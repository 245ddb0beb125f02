# A webhook is posted only to the first address of its name

**Found by** a model-run test, with a name of two addresses whose first refused connections.

**How it showed.** All 8 tries in 70 s went to the first. The log said why, and the events were kept.

**Cause.** `HttpURLConnection` connects to the first address that the resolver gives.

**Still open.** No fix was tried. Putting another address in the URL would change the `Host` header and the name that TLS checks, so it takes another HTTP client, and [the last one hid statuses](webhook-stops-for-good.md).

**Test.** `WebhookPostTest.reachesAReceiverAtTheSecond…` is expected to fail.
