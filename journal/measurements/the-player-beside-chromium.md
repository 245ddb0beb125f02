# The player beside Chromium

The aim was half of Chromium's concealment at no more delay. **No lossy link meets it.** On a clean link and through a killed server neither conceals
anything, and the player is about as early or up to 30 ms earlier. With bursts the player conceals a quarter as much or less, and is 60 to 100 ms later.
With random loss it is 20 to 55 ms later, and on the far link it also conceals more.

## Method

```sh
tools/playback/compare.py 20,2 40,10,5 40,10,4,90 160,30,5 160,60,4,90
tools/playback/compare.py --kill --seconds 8 20,2 20,2 20,2 160,10 160,10
```

Synthesized speech goes through `speak --microphone` into a cluster of five processes. Each link is a pair of tun devices that leads to one player and one
stock WHEP page in Chromium, so both meet the same bursts. The mouth and all the ears are channels of one PulseAudio card, which is recorded for 60 s.

- **Delay** is where each loud 60 ms of the mouth is found again in an ear. It includes capture, encoding and each client's own way to the card.
- **Concealed** is each client's own count: `SoundStats.concealedNs` and `concealedSamples`. Neither counts what in-band FEC brought back.
- **Not found** is the share of those pieces that nothing in the ear resembles. It checks the counts from outside. It is 1 to 2.5% on a clean link.

All ran on four cores of a machine that was running test suites, with a load average of 140 to 190 on 32 cores. Each figure is one run.
Chromium did not change between the two builds, so its figures show the noise: up to 21 ms, and a factor of three in small counts. No phone was measured.

## Results

The figures in brackets are of the first build, before the slack described below.

| Round trip, jitter, loss each way | Player: mean delay, ms | Chromium | Player: concealed, % | Chromium | Player: not found, % | Chromium |
|---|---|---|---|---|---|---|
| 20 ms, 2 ms, none | 168 (147) | 189 (175) | 0 (0) | 0 (0) | 1.5 (2.4) | 1.7 (1.3) |
| 40 ms, 10 ms, 5% at random | 268 (232) | 228 (209) | 0 (0.03) | 0.05 (0.10) | 1.8 (1.9) | 1.2 (1.5) |
| 40 ms, 10 ms, 4% in bursts of 90 ms | 308 (294) | 209 (191) | 0.38 (0.33) | 2.24 (2.72) | 2.3 (1.9) | 5.9 (6.4) |
| 160 ms, 30 ms, 5% at random | 355 (343) | 307 (289) | 0.30 (0.23) | 0.10 (0.03) | 4.2 (2.5) | 2.7 (1.3) |
| 160 ms, 60 ms, 4% in bursts of 90 ms | 355 (361) | 295 (274) | 0.48 (0.30) | 1.84 (2.02) | 4.2 (2.5) | 4.2 (4.6) |

In the last row the recording does not confirm the newer build's lead in the counts.

When their voice server was killed, five players and three pages concealed nothing, with each build. The newer players' delay was 158 to 163 ms on the near
link, against 168 to 177, and 237 ms on a link of 160 ms, against 233.

## Why random loss favours Chromium

The server repeats each packet in a lossy WHEP player's next one, and in-band FEC mends a second loss, so Chromium hardly waits. The SDK holds every frame
behind a hole until the hole is filled. The player therefore cannot use the rough copy that has already come, and its buffer grows by the time of a repair.
The next thing to try is to let the player give a hole up when the frame behind it has such a copy.

## What was tried

These ran on other links than those above. The first table replays 90 s of recorded arrivals through the jitter buffer. Each cell is the mean delay
from capture to the device, and then the concealed sound, in ms. A link is named as the tool names it.

| | 10,1 | 30,5,2 | 60,20,8 | 50,15,3,60 | 120,40,3 | 110,30,6,120 |
|---|---|---|---|---|---|---|
| The first build | 69, 40 | 136, 90 | 271, 230 | 223, 230 | 303, 220 | 351, 870 |
| Shrinking at 10%, not 2% | 69, 30 | 135, 90 | 270, 250 | 221, 340 | 303, 170 | 343, 1170 |
| Remembering a slow frame for 0.5 s, not 4 | 67, 30 | 119, 850 | 248, 1110 | 193, 1250 | 287, 1110 | 317, 1860 |
| A nearly fixed wait of 90 ms | 100, 0 | 125, 320 | 222, 4410 | 167, 2500 | 264, 3420 | 260, 3950 |
| **Kept:** slack of one block and the device's lead | 72, 20 | 144, 20 | 281, 130 | 233, 180 | 313, 110 | 358, 740 |
| The first build, on a device that takes 100 ms at once | 42, 5880 | 98, 710 | 234, 630 | 184, 530 | 268, 1020 | 314, 3050 |
| With the slack, on that device | 74, 10 | 147, 0 | 278, 50 | 235, 150 | 291, 210 | 292, 1310 |

No setting of the buffer bought much delay at a bearable price. The slack's gain shows in the replay. The two live runs above do not show it, and on the far links they point the other way.

[Asking for copies right behind their frame](../decisions/the-player-close-copies.patch) where losses come singly was expected to close the gap on far links.
Side by side on four such links it saved only 15 to 30 ms, and concealed 580 ms in all against 340. It was left out.
