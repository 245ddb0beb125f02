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
