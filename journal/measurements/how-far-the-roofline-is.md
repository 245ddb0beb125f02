# How far a voice server's core is from the roofline

## Where the core goes

One profile of `bench fanout --crowd --standbys --transport xdp --frames-per-datagram 3 --listeners 12000`, on one core of a busy machine:

| Share | Where |
|---|---|
| 59% | the kernel's sending through AF_XDP in copy mode. Half of that is the far side of the veth pair |
| 15% | reading and answering pings |
| 8% | tags and headers for each listener |
| 5% | the compilers, half a minute after the last join |
| 4% | the periodic step, with its round of the seats |
| 9% | sleeping and waking, the watcher of priorities, and the rest |

So a server that did nothing but send would be 1.7 times as fast. No single part of ours is left that would gain more than a seventh.

## On idle cores

Two runs on a machine of 32 idle cores, side by side, with under 1.5 s stolen in each:

| | First | Second | Required |
|---|---|---|---|
| 20,000 on one core, `--crowd --standbys` | held, 0.84 cores | held, 0.86 | held in 3 of 3 |
| Mumble, send-only, µs a datagram | 6.89 | 8.13 | |
| Ours at one frame; Mumble's cost of a frame over ours | 1.92; 3.6 | 2.10; 3.9 | 4 |
| Ours at three frames; the same | 2.27; 9.1 | 2.60; 9.4 | 12 |
| A cell with a quarter of its CPU: the worst second of 20 | 23% | 25% | 20% |

On the busy machine the last row's worst second was 19%. Nothing was changed for that row, and the earlier misses were on the busy machine too. Its margin is slight, and a fifth to a quarter of the frames are still too old when a starved server reads them.

## What was not done, and why

- **Twelve times Mumble** needs 1.7 to 2.0 µs a datagram, a quarter less than now. The send-only run has no pings, and the kernel is nearly nine tenths of the sending. It takes a driver with zero-copy, which veth is not.
- **Fewer pings** would gain at most 5% of a core, and nothing in the comparison with Mumble. [Their price](../decisions/whole-waves.md#fewer-pings-built-and-left-out) is unchanged, so they stay.
- **With shards, a frame allocates** one copy and a task for each shard. In a large room that is 50 times a second, beside hundreds of thousands of datagrams. It may matter with thousands of small rooms, which was not measured.
