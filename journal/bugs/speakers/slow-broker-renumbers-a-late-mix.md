# A slow host's broker numbered its late mix above the timely one

**Found by** `drill fuzz --sources`, in seed 901747.

**How it showed.** One host's links grew 330 ms slow in both directions. The other mixer took over, and then both voices were missing for 600 ms.

**Cause.** The slow host's voice server had the new mixer's mark, and complained that it kept its own lane's frames out. The slow broker, which still aired its own mixer, gave that a higher base.
Those frames moved the other servers' marks, and came too late to be played. The timely mixer was shut out until it had a new base in its turn.

**Fix.** [A broker that is slow](slow-broker-airs-a-poorer-mix.md) heeds no complaint while another source says that the other broker airs it under a higher base. Complaints are repeated, so one counts as soon as either has ended.
`tools/model/sources.pml` has no delays, and so no slow broker. It is unchanged.

**Cost.** Until then, a server that has only the slow broker's lane stays stuck.

**Test.** `RandomSchedulesTest.aSourceThatComesLateDoesNotShutOutOneThatIsInTime`, with that seed.
