# What a standby must skip goes as redundant audio

## The problem

A WebRTC standby [skips the frames that the lost server may have sent](../bugs/browsers/frames-sent-by-both-servers.md), since a player must not get a frame from both. That is three to six frames at each takeover, and more where a slow server is waited for longer.
False alarms count too. In the first drill with the browser client, on a crowded machine, the worst listener missed 6 of its 420 frames, where 1% is the limit. On slow hosts such alarms come many times a minute.

## Options

| Option | Verdict |
|---|---|
| Send them as packets to the browser client, whose jitter buffer drops a repeat | A server that is only unheard would bring up to 20 repeats. The promise holds as audio leaves the server, so that would weaken it |
| Ask the player what it has | Its reports come every few seconds |
| **Put them in the standby's first packet, as RFC 2198 blocks** | Chosen. A player uses such a block only if it lacks that audio, and repairs already go so |

The blocks are cut as the owner cut its packets, so a player that has some of them takes the rest. The newest that fit a datagram are kept: about eleven frames at 32 kbit/s. Each is checked for its age as any packet is.
If a take has begun since the owner's last mark there are none, since the two servers may have stamped it differently.

The first version sent only the frames that the standby had skipped, and still missed two or three. An owner that wakes just after it was shut out sends packets that the players refuse, and its mark then counts them as sent. So the doubt now begins at the last mark from before the shut-out.

## What it gains

| | Before | After |
|---|---|---|
| Frames lost by 600 simulated WebRTC listeners, as a server dies and a machine vanishes | 914 | 0 |

Chromium 156 uses the blocks. Its server was stopped 15 times for 250 ms. Of 1,047 frames 985 came in packets of their own, and its jitter buffer put out 1,043. That was one run. Firefox and Safari were not tried.

The gap before the standby's first packet is as long as it was. A player that does not offer redundant audio, such as ffmpeg, loses the frames as before.
