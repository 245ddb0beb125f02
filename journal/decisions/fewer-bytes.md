# Fewer bytes to each listener

A full show sent 60 Gbit/s, which costs an operator more than its cores. Over IPv4 an 80-byte frame took 170 bytes alone and 126.7 in a bundle of three. IP and UDP take 28, and the tag 8, so the floor is 116 and 92.
Figures are `BytesTest`'s, in the simulation.

## The headers

| Change | Saves, alone | In a bundle, for each frame |
|---|---|---|
| One byte of the session's number, not eight | 7 | 2.3 |
| Three bytes of the stamp, not eight | 5 | 1.7 |
| A frame states only what sets it apart from the one before, and its age instead of its capture time | 19 | 20.7 |
| Now | 139 | 102 |

- **The session's byte only picks which key to try.** A listener has four sessions at most, and tries each that matches. The tag is as long as it was.
- **The tag still covers the whole stamp,** which the listener works out from its bound on the server's clock. So an old datagram does not open when the low bytes come round. Audio over 15 s old no longer opens either, and could never be played.
- **The age is rounded up.** In whole milliseconds it cost 2% of the frames on a link 1 ms inside the limit, which a test caught. Quarters cost a byte in a bundle, and one more from a far cell.

We missed 100 in a bundle. The sequence (8 bytes) and the media time (4 or 5) are still whole in each datagram. Sending only their low bytes would give about 130 and 99.
But a datagram could then be read only after an earlier one, and the first from a standby is the one that must not be missed. We did not build that.

## Repeats

On a 200 ms link a lost frame cannot be asked for in time. Each datagram used to carry the six frames before it, for a minute after any loss.
`tools/repeats/compare.py` models the choices for 2% loss, with 140 ms to spare:

| Scheme | Bytes, times a clean link's | Played, %, at bursts of 1 | 2 | 3 | 5 |
|---|---|---|---|---|---|
| Nothing | 1.00 | 98.01 | 98.00 | 97.99 | 98.06 |
| The six frames before | 4.67 | 100.00 | 99.97 | 99.82 | 99.51 |
| The frame before | 1.61 | 100.00 | 99.00 | 98.66 | 98.46 |
| One copy, six frames later | 1.61 | 99.96 | 99.93 | 99.79 | 99.50 |
| An ideal block code, 4 + 2 | 1.31 | 100.00 | 99.16 | 98.71 | 98.45 |
| The same, 4 + 4 | 1.61 | 100.00 | 99.77 | 99.38 | 98.98 |
| Every other datagram has the XOR of the frames 4 and 7 back | 1.31 | 99.92 | 99.63 | 99.22 | 98.81 |

Of six copies, only the last gets past a burst. An erasure code needs several datagrams to arrive, and seven frames are too few to spread them over. At equal cost the late copy beats it at every burst above one.
It also needs no decoder and no memory of played frames. So the codes were only modelled. The copy's price is that a single loss holds up the frames behind it for 120 ms and not 20.

The listener measures its loss, and asks for the fewest copies that leave 0.2% lost, as late as its frames' age allows. Ten listeners for a minute, one seed, from a clean start, with ages still in whole milliseconds:

| Round trip, ms | Loss, burst | Frames a datagram | Before: times clean, played % | Now |
|---|---|---|---|---|
| 200 | 2%, 1 | 1 | 4.64, 99.93 | 1.58, 99.84 |
| 200 | 2%, 2 | 1 | 4.53, 99.86 | 1.60, 99.79 |
| 200 | 2%, 3 | 1 | 4.48, 99.74 | 1.60, 99.81 |
| 200 | 2%, 5 | 1 | 4.59, 99.46 | 1.59, 99.35 |
| 200 | 2%, 2 | 3 | 2.55, 99.44 | 1.81, 99.13 |
| 200 | 10%, 2 | 1 | 4.77, 99.74 | 2.26, 99.45 |
| 280 | 2%, 2 | 1 | 4.67, 99.79 | 1.61, 99.68 |

Copies travel behind the fresh frames, and no longer in front. So a listener still sees its loss while they come, and drops them some 20 s after it ends.
A failover on a clean link turns none on. That was already so once standbys started unasked, and a test now holds it.

## The SDK's time

Shorter bodies save a block of ChaCha20 in a bundle, and the sequencer no longer makes a mark each time that it is asked. In `bench sdk --listeners 2000 --bundled`, on a busy machine, a frame went from 1.55 to 1.68 µs (and one disturbed round) to 1.33 to 1.40, and its garbage from 437 bytes to 261.
That is 4 µs a datagram for the SDK alone. We aimed for 5 with the rig, whose own part is [4.5](trunks.md#what-a-listener-still-costs), and did not get there.

## A fault that it uncovered

Other timings moved `lossy-server.toml`'s failures, 4 seeds in 72 before and after, on to a seed that we run often. A trace showed a beacon, 130 ms after the last frame, starting the listener's 400 ms of patience afresh.
Patience now runs from the last new frame. Ignoring late answers altogether was our first guess, and made it 7 in 72. Three seeds still fail, for other reasons.
