# Recordings that lost frames, or were wrong about them

Each was found by reading, and then shown by a test in `RecordingFaultsTest`.

| Fault | Cause | Fix |
|---|---|---|
| A file became final without the frames of a recorder that had come back, and its pieces were deleted | An assembler that restarted found its index in the store, and reported it as made from all who had handed in *by then* | The index names the copies that it was made from |
| Last words that were lost in an outage of 200 ms left the file "whole". If a dead recorder had them, they were deleted when it came back | No later number showed the loss, and the outage was too short to count as unwatched | Brokers repeat each stopped source's last frame four times, for recorded rooms only |
| A loss was not counted if it came while the call to end the room waited for a leader | The file runs to the room's real end, but was checked only up to the time of the call | It is checked to its last frame |
| A whole file was said to lack 51 frames | A recorder that restarted after the stop taped the room again, and the jump in numbers was laid in the silence before the stop | No tape starts after the stop |

For last words, counting every blink of the feed as unwatched was not built: it calls whole files broken, and still misses one lost datagram.
Sending the frame, and not just its number, needs no new kind of note, and brings that frame back.

## A thousand rooms

`bench recording --rooms 1000 --seconds 25`, to a folder, ran on 9 of 32 cores beside two other such runs. It lacked 18,523 of 1.78 million frames, no file was whole, and the busier recorder used 0.69 cores.
The other two, of 1,000 rooms to SeaweedFS and 2,000 to a folder, had not finished after 110 s.

The cause is not proven. The recorder's loop shared its core equally with the compilers and up to 40 threads for the store, so it now goes first, as the other loops that carry audio do.

## Shed last words

**How it showed.** With both brokers 150 ms behind, a speaker's last 300 ms were dropped unopened. The feed stayed alive and no number was skipped, so the file was called whole.

**Fix.** A broker that sheds a holder's datagram in a recorded room tells the recorders within 100 ms, four times (`ShedRooms`). A recorder vouches for a moment only if some lane was alive and not shedding.
Consecutive numbers still prove a pause empty. A frame that reaches a broker too old is repeated as a last frame, so that loss is counted exactly.

| Option, not built | Why not |
|---|---|
| Never shed a recorded room | A thousand recorded rooms would push out the main rooms, and the socket would drop for them instead |
| The speaker sends its last frame again when a status lacks it | It also covers a dead uplink. But the SDK of 0.3.0 does not do it, and after a hand-off the frame is fenced |
| One lane's shedding is enough for doubt | One busy broker would spoil files that the other lane had made whole |

**Cost.** A broker cannot tell an unopened ping from audio. If both shed only pings after a speaker's last word, the file has every frame and is still not called whole.

## A recorder that was back after its recording was forgotten

The registry took any recording that it did not know for one that a restore had lost. After 10,000 later ones, a returning recorder's 3 s thus became a second file of 194 s, with an event.
The registry now stores the versions that each restore leapt over (`LostVersions`). An unknown recording outside them has finished.

"Older than the oldest file that is kept" needs no state, but would delete a lost recording's only copy. Looking for the first file in the store fails once the user has moved it.

## A spool file that cannot be read, and a disk that hangs

The shipper took only the oldest segment, so one bad file held up all later ones for good. It now tries such a file again each second, after the others, and a segment that never reached the disk is shipped without asking the disk.
One read and one write are under way at most, so a hanging disk does not pile up threads. A recording is handed in once the segments of its own time are shipped.

Treating the file as damaged was simpler. But the error may pass, and by then the recording would be final and its pieces gone. `FailingSpoolTest` has both faults.

## A stage's file grew with each change of cast

A mixer's take begins with two silent frames that are dated now, and goes on with voices that are older. So each take outran the clock by about 22 ms, and the next was placed from its end: 1.2 s too long in 172 s.
`Soundtrack` now takes that excess out of the next pause between takes. `RecordedStageTest.changesOfCast…` shows it.
