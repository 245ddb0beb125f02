# A browser that was moving took its seat back from a newer device

**Found by** a model-run test of drains with browsers.

**How it showed.** A server was drained, and a second device joined before the first had moved. The second then ended as `replaced`.

**Cause.** The relay takes the receipt of a replaced session for a user who wants the seat back. A browser that moved by itself showed just such a receipt.

**Fix.** The browser client marks its own receipt as that of the same device, which keeps its rank, and so is refused as `replaced`. Ending the client when its old link is replaced would not do: WebRTC says so 5 s late, and the client's own next join is what usually replaces it.

**Cost.** A receipt's optional last byte has a second meaning. Clients of 0.4.0 keep the fault.

**Test.** `going-on.test.ts`, "replaced while it moves".
