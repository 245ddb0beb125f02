# A stock WHEP player outlived one lost server and no second

**Found by.** A model-run reading of the docs, and then a test in Chromium.

**How it showed.** The documented rolling deploy disconnected it. One whose standby had restarted got no takeover at all. A drain cut a player with one address after 2 s, if others shared its cohort.

**Cause.** A player knows two servers, and nothing made the one that came back its standby again. That server has forgotten which packet indexes it used, and an index is a nonce.

**Fix.** A standby that takes over for good becomes the owner. An owner sends the other server, whenever that is back, the player's addresses. That server checks them, which revives the browser's candidate pair, and is then given the keys.

The indexes have 14 shares, where they had two. Each run of a server gets the next share of its parity from the other server, and nobody touches a former one. A server has one part in a cohort at a time, so no share is given twice.
A server that drains keeps the path open but takes no share. A standby passes the player's reports on, since a browser goes back to its first address when that answers. An owner whose cohort is taken keeps the players that the standby never had.

Ways to have no limit were argued, and dropped. A bound on what the dead server used, from the time or from the player's reports, fails when both have sent through a partition. A new SSRC is a new stream to the player. A record on disk can be lost or put back.

A share could be given again once the index has passed all that its last holder can have used, if each server limited how fast its index rises. That rate is 400 packets a second times 14, so a holder that was last heard an hour of silence ago blocks its share for 20 million indexes. It was not built.

Giving the shares out again in a ring, with no such limit, was built for the numbering alone, and run through 30 restarts with 200 seeds. No index was taken twice if each lost server had sent unheard for up to 5 minutes. With up to 15 minutes, one was in every seed.
The ring comes round after some 200,000 indexes, and a lone server passes 700 a second. So any bound that makes reuse safe also silences a server that is alone for longer, and a repeated nonce gives away GCM's key for forgery. It was not kept.
Smaller blocks would give more shares, but a server of 0.4.0 would then count differently from its partner.

Two more ways were argued, and not built. A standby that never played has used no index, so its share could be given again. But an owner cannot tell it from one that played unheard, to a player that lost those packets.
A server that stops in good order could say how far it got, and hand its share back. That is safe, and would lift the limit for deploys, but not for kills, which are what the test has.

A player whose two servers are both down cannot be served by a third. WHEP has no way to name it another address, and a NAT that filters by address lets nothing in from one that the player has not sent to.

**Still open.** A player is lost with both of its servers, and each may come back six times. Firefox and real NATs were not tried.

**Cost.** While one server is away, the sequence jumps every 1,024 packets, where it did every 8,192. GStreamer paused for its jitter buffer at a takeover's jump, and may at these. Sending a packet does no more work than before.

**Test.** `WhepReturnTest` and `NumberingTest`. Real Chromium stayed `connected` through four drains with restarts and four kills, one with 40 s away. Its packet count, read every 100 ms, rose at each reading.
