# A speaker on WebSocket was told that it was on air while its uplink stalled

**Found by** a model-run test in Chromium, behind a proxy that passed nothing upward.

**How it showed.** The page said "You are on air" for 8.8 s after the room's last frame. With an uplink delay of 360 ms it said so without end, while no listener played a frame.

**Cause.** A client on WebSocket may send no audio, so only late packets put it off air.

**Fix.** A client answers each status, even in a silence. One that has sent nothing at all between two statuses is off air until it is heard again. The same test now shows 1.6 s.

**Still open.** Frames that reach the node just under 400 ms old count as on air, and expire on their way to the listeners. The node does not know how long that way is, and any margin would be wrong for some of them.

A model-run test of the fix sent only late packets, in bursts 1.2 s apart, and the page said "on air" for 87 to 99% of 24 s. A spell of late packets lapses after a second without one, and any packet ends a stall.
Ending the spell only with a packet that is in time should mend that; it was not tried.

**Cost.** One more check for each socket each second; not measured.

**Test.** `SilentEncoderTest.isNotOnAirWhileItsSocket…`. `norWhileTheyComeOnlyJustInTime…` and `norWhileTheyComeTooLateInBursts` are expected to fail.

**Later.** What was left open here was taken up in [a redesign](../../decisions/speaker-status.md).
