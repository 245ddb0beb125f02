# A WebRTC listener is silent for 400 ms as it leaves its standby

**Open.** Found in the simulation, with the drill's model of the browser client. `web/src/changeover.ts` has the same rule, but this was not tried in a browser.

**Found by** following up a gap of about 650 ms in `drill fuzz --upgrades`, when voice servers restarted 2.25 s apart. Four seeds with 2 s between restarts now pass, so it is likely, and not proved, that this was the same gap. A shorter schedule with 60 listeners, which restarts only the voice servers' hosts, gave 420 ms in seven seeds of eight, and once 655 ms around a hand-off.

**Wrong guess.** That the listener had no new standby yet. It had one, and no server was down during the gap. Two crashes 2.75 s apart with no hand-off cost 40 listeners of any client at most 80 ms.

**Cause.**

1. The listener's server dies, and its standby plays on. Statuses came on the dead server's socket, so that connection's `rtpOffset` is no longer renewed.
2. The floor changes. The offset is from the former speaker's clock.
3. The client connects again, and cannot compare the two connections' positions. It waits its 4 s, and closes the old one.
4. It does not know whether the new one is behind, so it stays silent for a frame's life, lest it repeat.

The 655 ms were 240 ms of that, and then the next hand-off's own silence. One crash is enough, so the time between restarts does not matter.

| Option, none built | Cost |
|---|---|
| Play at once after the 4 s | Repeats as much as the new connection is behind |
| Each packet carries its place on the speaker's clock, or the standby sends the offset | A change of the protocol, and browsers show few header extensions |
| The new server's status gives the old connection's offset | It must ask the old standby |

**Test.** `StalledServersTest.andTheirMoveIsUnheardEvenIfTheFloorHasChangedSince`. With a hand-off 100 ms after the crash, three seeds of three had 420 ms. With none, the worst of eight had 80 ms.
