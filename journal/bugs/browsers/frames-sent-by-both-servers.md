# A WHEP player got up to 400 ms of frames from both of its servers

**Found by.** A model-run check of the promises, which recorded what Chromium received. The promise was then eased from one frame to 400 ms, and a review of eased tests called that a bug.

**How it showed.** A player accepted up to 21 frames twice. Its jitter buffer hid that, unless a speaker had just begun and the two servers had [stamped it differently](two-stamps-for-one-frame.md).
In the simulation, a server whose packets all left 300 ms late caused 76 repeats in 4 s.

**Causes.**

- A standby went on from the last mark that had reached it. A server that is slow or unheard has sent more by then, and to the standby it looks like a dead one.
- An owner took its players back at the standby's first report, while the standby still played. A slow owner did so again and again.

**Fix.**

- A takeover begins with a packet of padding under the standby's index. From then on the player's SRTP refuses the owner's packets.
- The standby then asks the owner how far it got. If a mark that is under 10 ms old comes within 5 ms, it goes on from there. An owner whose sending threads have stalled answers, so that costs no frame.
  Otherwise it skips every frame that either server can have had when the padding left.
- In a drain the order is the reverse: the owner plays on until a fresh mark starts the takeover, so no frame is lost.
- The standby decides when the players go back: once the roll call no longer misses the owner, and its marks arrive. It stops and says where, and only then does the owner overtake it.
  If no answer comes within 60 ms, the standby plays on and keeps the players. The owner also overtakes a standby whose reports have stopped for 100 ms.

| Option | Why not |
|---|---|
| The owner sends a packet only once its last mark has been answered | A kill would cost no frame. But the owner cannot tell a dead standby from being unheard itself, so each lost standby would be a gap |
| The standby sends doubtful frames under the owner's indexes, for SRTP to drop | It must guess the very bytes that the owner sealed. One wrong guess uses a nonce twice |
| The owner takes its players back unless the roll call misses it | One that is just quick enough for the roll call still repeats two frames |
| Skip at every takeover, without asking | A drain and a stalled thread would lose frames |

These were argued, and not built.

**What can still come twice.** The one packet that the owner sends between its mark and the padding. It has the same timestamp. An owner that has been shut out also goes on sending, for players that never reached the standby, and the others refuse those packets.

**Still open.** That count holds only if both servers are equally near the player. The standby reckons from when its padding left, but the owner is shut out only when it arrives.
A model-run test in the simulation, with packets of 20 ms, slowed the standby's route to the player. It has not been tried on real processes.

| The standby's route is slower by | Frames that came twice in a drain | After the owner's pause of 100 ms |
|---|---|---|
| 0 | 0 | 0 |
| 10 or 20 ms | 1 | |
| 30 ms | 2 | 0 |
| 100 ms | 5 | 4 |
| 200 ms | 10 | |

Each repeat had its first copy's timestamp. `WhepRepeatsTest.norIfItsStandbysRouteIsTheSlowerOne` checks that, and is expected to fail on the repeats.
Two fixes were argued, and not built. The standby could skip a further round trip to its farthest player, but every drain would then lose frames for the whole cohort. A draining owner could stop first and say where, as a standby does when it hands back, but that changes the takeover's protocol and does nothing for a paused owner.

**Cost.** A killed or paused server now costs its WebRTC players the two or three frames that came while the roll call missed it, and those of a packet that was not full. They used to come up to 55 ms late. In one run Chromium concealed 61 ms, where earlier runs had 0 to 42.
A standby plays for up to 200 ms longer after a false alarm. `MARKS` carries the owner's clock, and `REPORT` says whether the standby plays.

**Test.** `WhepRepeatsTest`, in which 14 of 15 cases had from 2 to 76 repeats, and none has one now. Every WHEP test also checks that no two packets in a row come again, and none under another timestamp.
The tests that asked for no missing frame at a kill now allow the doubtful ones, since no standby can both send those and never repeat them.
