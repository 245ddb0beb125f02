# After a quick change of the cluster key, listeners who lost their server never came back

**Found by** a model-run test of the operator's tools.

**How it showed.** `add`, `use` and `retire` ran a few seconds apart, as after a theft. Two servers were then killed in turn, and all ten listeners stayed `RECONNECTING`.

**Cause.** Their tickets were sealed under the retired key. A server cannot answer such a ticket, and the SDK gave one up only when it was refused.

**Fix.** When the sealing key changes, a server renews each listener's ticket at its next ping, which helps released clients too. The SDK asks for a renewal when a standby ignores its
ticket. In a search, the token takes turns with a ticket that has had no answer. The ticket is not dropped, since silence may be loss, and it alone works with the directory down.

**Cost.** One signature for each native listener after `use`, spread over 3 s. Not measured on a full server.

**Tests.** `WayBackTest`: `aQuickChangeOfTheTicketsKeyCostsNoFailover` and `aListenerWhoseTicketNobodyCanOpenJoinsWithItsToken`.
