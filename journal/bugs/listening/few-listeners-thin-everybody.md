# A few listeners' reports thinned everybody's audio

**Found by** a model-run test on real processes, and by a reading of the code.

**How it showed.** Twenty SDK listeners behind one bad link sat beside forty clean WebSocket listeners. The best WebSocket got 26% of the frames, and every newcomer was refused.

**Cause.** Sixteen reports of the panel's 24 spoke for the whole server, whoever made them.

- Browsers cannot report, and weighed nothing.
- Listeners behind one link counted as many witnesses of the server's own network.
- Whoever pinged first filled a vacancy for a whole term, so a group could keep its places by leaving and volunteering in turn.
- A report's delay was read off the listener's clock, and a clock in microseconds made any slight queue look long.

**Fix.** A queue counts only if two thirds of the panel's addresses share it too. Browsers count as having none: unless those who wait are two thirds of all, only native listeners
are thinned and the door stays open. A volunteer is the first to be replaced. A clock that has all but stood still times nothing. The canary is no member.

**Not done.** Ignoring the panel wherever browsers are many would leave the native listeners of a network that is really full with no relief at all.

**That fix caused a bug.** Where over a third of the audience were browsers, a network that was really full no longer thinned them or refused newcomers. Now browsers give evidence of their own.
While the panel reports a queue, each WebSocket is pinged once a second, and counts as waiting if it has stalled or its pong takes over 300 ms. One that never answers pings counts only if it stalls.
A WHEP player counts if its last report shows such a round trip, or a tenth lost. With fewer than 16 native listeners there is no panel to bear out, and that is still open.

On real processes, beside the twenty on their bad link, WebSockets whose pongs came after 400 ms were thinned and newcomers refused. At 100 ms, or with no pongs, they kept every frame.

**Tried for fewer than 16, and not kept.** Any panel's queue had the browsers pinged, and those that waited made up the quorum. `MixedAudienceTest.newcomersWaitEven…` then passed. But one SDK listener that reported a queue,
beside 45 browsers that were 400 ms away and 15 near ones, cut everybody to 25% of the frames and shut the door, where today all keep every frame. A round trip cannot tell a far browser from a queued one, so that is the first bug again.

**Cost.** Those pings, while the network is full. A queue that the native listeners
agree on still makes everybody's bundles six frames long, which is 100 ms. A server whose whole audience is behind one link still sheds, until a listener from elsewhere is on the panel.

**Tests.** `PanelTest`, `MixedAudienceTest`, `LossesTest`, and `PaceTest.aQueueOfTheFewWhoCanReportThinsNoOtherAudioAndShutsNoDoor`.
