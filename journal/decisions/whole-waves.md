# Whole waves to the outlet, and the pings that stayed

All figures are single runs of `bench fanout --crowd --standbys` through AF_XDP, at three frames a datagram, on one core of a busy machine.

With 14,000 listeners, `XdpOutlet.send` itself had 14% of the core. It summed the same body for each listener, and looked each up in a table that the kernel's work had pushed out of the cache.

| | Before | After |
|---|---|---|
| The outlet's own code, share of the core | 13.9% | 1.2%, and 1.4% in look-ups, which pongs still need |
| The kernel's sending | 48% | 45% |
| µs a frame | 1.21 | 0.97 |

The benchmark's [own filter](a-deaf-crowd.md#wrong-turns) became cheaper between the two runs, so not all of the last row is the server's gain.

A wave now reaches the outlet as `Copies`. The body is summed once, and each listener's route is one number in an array of the wave's. We write the headers afresh for each, and keep no template, because a wave mixes IPv4 and IPv6.
The kernel then takes 1.8 of the 2.2 µs that a datagram costs at one frame. Half of that is the far side of the veth pair. Mumble took 6.8 µs, so no server could be four times as cheap on that machine.

## Fewer pings: built, and left out

[The patch](fewer-pings.patch) pings every 4.5 s under a lease of 8.5 s, which keeps the outage that a session survives. In two profiles, pings fell from 23% to 17% of the server's time. Two pairs of runs with 20,000 listeners showed no gain above the noise.
It costs 1.5 s of the margin within which audio to a vanished listener must stop, and makes frames look up to 1.5 ms older. Four tests would have needed other limits or loads.

Pinging a standby much more rarely, under a long lease, was not built. If its server died, it would play to listeners who had left over 10 s before.
