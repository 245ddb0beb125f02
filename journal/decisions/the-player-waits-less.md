# The player waits less

On lossy links the player was [20 to 100 ms later than Chromium](../measurements/the-player-beside-chromium.md). The aim is half of Chromium's concealment at no more delay. **It is still missed on every lossy link,** but by less.

The listener was built to lose no frame. It held later frames until a hole was filled, and asked for its copies as late as they could be played. The buffer then grew to cover the slowest of those, for seconds.

## Options

These ran in the simulation, with decoded speech: four phones on each link, for 60 or 90 s, with one seed. A cell has the mean delay from capture to the device in ms, and the concealed share in percent.
A link is its round trip, jitter, loss and burst. A clean link has 71 ms. Shares under 0.3% varied by a factor of three between runs.

| | 40,10,5 | 40,10,4,90 | 160,30,5 | 160,60,4,90 | 60,20,1 |
|---|---|---|---|---|---|
| Before | 154, 0.15 | 182, 0.27 | 251, 0.29 | 272, 0.50 | 169, 0.08 |
| No wait and no copy beyond 90 ms | 134, 0.30 | 181, 0.25 | 180, 0.04 | 204, 1.45 | 123, 0.57 |
| The same, with copies on near links too | 122, 0.06 | 136, 0.52 | 179, 0.06 | 202, 1.46 | 132, 0.20 |
| **Kept:** copies 60 ms behind where over 2% is lost, a wait of 50 ms for them, and otherwise none for a single frame | 108, 0.05 | 122, 0.98 | 172, 0.08 | 207, 1.29 | 97, 0.28 |
| That, and a frame behind a hole counts as 20 ms later, for its FEC's sake | 108, 0.04 | 131, 0.94 | 177, 0.08 | 218, 1.23 | 97, 0.28 |
| The last, with a wait of 30 ms | 101, 0.64 | 127, 1.01 | 172, 0.61 | 220, 1.40 | 88, 0.28 |

The guess had been that FEC alone would close the gap. Close copies gave the gain on far links, and copies in place of requests on near ones. FEC gave it where losses are rare.
One limit for every wait lost: the frame behind a hole came too late for its FEC, and asking never seemed enough, so a link with 1% loss took copies and doubled its traffic.

The price is traffic and frames. A player on a near link that loses over 2% now gets 83 to 92 kbit/s in place of 45 to 50, as far ones did already. In bursts, it gives up frames that a plain listener still gets.
With every simulated phone made a player, the tests of overload, jams and failover still passed.

## Beside Chromium

```sh
tools/playback/compare.py --seed N 40,10,5 40,10,4,90 160,30,5 160,60,4,90
```

The builds took turns on four cores of a busy machine, with a load average of about 90 on 32 cores: three runs of 60 s now, and two before. Chromium was in all five.
A cell has the mean delay from mouth to ear in ms, and the concealed share in percent, each with its range.

| Link | Before | Now | Chromium |
|---|---|---|---|
| 40,10,5 | 264 (262–267); 0.00 (0.00–0.00) | 219 (215–222); 0.12 (0.05–0.25) | 218 (206–226); 0.08 (0.04–0.14) |
| 40,10,4,90 | 312 (302–321); 0.28 (0.15–0.40) | 225 (220–230); 1.04 (0.63–1.25) | 193 (177–207); 2.36 (1.91–2.76) |
| 160,30,5 | 338 (336–341); 0.18 (0.15–0.22) | 293 (292–294); 0.10 (0.08–0.13) | 281 (256–301); 0.05 (0.01–0.12) |
| 160,60,4,90 | 346 (345–347); 0.90 (0.88–0.91) | 326 (321–331); 0.94 (0.48–1.33) | 284 (269–293); 2.33 (1.22–2.98) |

With bursts it conceals under half as much as Chromium on average, and is 30 to 40 ms later. With random loss it is within 12 ms, but conceals more.
What is left there is about 0.1%, or three frames a minute. Its cause was not looked for.

## The exact rules in 0.4.0

- Each frame waits at least 60 ms, which hides a failover on a near link. After a slow frame, the wait grows to cover it, and falls by 20 ms a second once the link has been steady for 4 to 8 s.
- A device that takes much sound at once, as a Bluetooth headset may, gets it that much later. It may take up to 300 ms at a time on a near link, and less on a far one, since the 400 ms below still hold.
- The player changes the wait by repeating or dropping single periods of the voice's pitch. That also takes up the drift between the speaker's device and the listener's.
- A lost frame is played from the rough copy in the next one, if the encoder sends in-band FEC. Otherwise Opus makes sound up, which fades out over 120 ms.
- No frame goes to the device more than 400 ms after its capture, or after its speaker's turn. The device's own buffer comes on top: 60 ms with `JavaSound`.
  So a speaker who is still talking at a hand-off loses what was waiting in the player.

On a link that loses over 2% of its datagrams, the player asks for a copy of each frame 60 ms behind it, which doubles that listener's traffic. It then waits for no frame longer than for its copy.
With fewer losses it leaves a single lost frame to FEC, and asks for the others again, which lengthens the wait by a round trip. So have your encoder send FEC.
Where losses come in bursts, it conceals less than Chromium does and plays a little later. [The comparison](the-player-waits-less.md#beside-chromium) has the figures.
