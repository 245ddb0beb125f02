# A crowd whose audio is dropped

`bench fanout` mostly measured its own listeners: on a veth pair the server's core does the receiver's kernel work, and a simulated listener costs 10 µs a datagram. No machine could offer 200,000.

| Option | Verdict |
|---|---|
| The real SDK, fed made-up audio | Faithful, but as dear as before. Not built |
| A model with a fixed list of requests for a failover | It would drift from the SDK, and miss the requests that a slow failover draws. Not built |
| A small client that follows real listeners beside it | Chosen |

Every 5 ms the crowd moves the share that the real listeners have moved, and makes up any further requests that they have sent. On a busy machine, with 2,000 listeners a server:

| Fault | Requests of each real listener | Of each in the crowd | Of those, made up |
|---|---|---|---|
| A kill, two servers | 2.22 | 2.23 | 0.26 |
| A cut, three servers, with the listeners starved of CPU | 16.44 | 18.61 | 7.63 |

The crowd dials its server directly, so it puts no load on doors.

## Wrong turns

- With `--standbys`, the other server's crowd gives its seats up, so that it needs no cores. That server then looked empty, and the measured one handed it 5,000 of its 12,000 listeners. It now has few seats, and ends full.
- The audio was first dropped by an nftables rule, which took 10% of the server's core. A classic BPF filter in `tc` takes 2.5%.

## Comparing with 0.3.0

Apply [crowd-on-0.3.0.patch](../measurements/crowd-on-0.3.0.patch) to e3abb865. It changes only the rig and one builder of layouts, and the command is then the same.
