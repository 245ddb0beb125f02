# The outside check's own faults

## Its stalls

`--operations` ended undecided, with gaps of up to 824 ms in which the checker stood still. The half minute of stillness after the
last operation was a false lead: that is the judge computing, once nothing is timed any more.

A trace of the collector showed the cause. Every arrival was an object, 1.5 million by the end, and the client allocates so fast that
V8's incremental marking of them ran almost in one piece. Filling a port stalled the same thread too.

| Seed 27, 8 cores | Live heap | Longest stall | Worst gap while filling a port |
|---|---|---|---|
| Before | 225 MB | 623 ms | 401 ms |
| Arrivals in typed arrays, and the connections on a worker | 32 MB | 39 ms | 56 ms |

## Its client

Each run had 8 cores. The second series has a mended client, and a few later changes to the SDK's spare. No limit or fault changed.

| Mode | First series: worst gap by seed | Second series |
|---|---|---|
| Plain | 101 **undecided**, 2,299 ms; 102 **failed**, 1,506 ms | 101, 143 ms; 102, 204 ms; 103, 151 ms |
| `--operations` | 101 and 102 **failed** on delivery | 101, 136 ms; 103, 131 ms |
| `--partitions` | 101, 85 ms; 102, 86 ms | 103, 83 ms |
| `--overload` | 101, 53 ms; 102, 122 ms | 103, 63 ms |

- Plain 101: the checker stalled for 1 s while a build and two drills shared its cores.
- Plain 102: one listener lost its standby and, about 1.3 s later, its server. The client ignored advice while it had a standby, even a dead one.
- `--operations`: the client put microseconds in a ping's `asked`, where the protocol says nanoseconds. A server compares that clock with its own to see
  whether a queue holds reports up. When all reported 70 ms, servers read seconds, and sent 12 frames in 50 until the reports ended.

So a client with that mistake, if it makes up two thirds of a panel, turns a slight queue into heavy shedding. The server does not guard against it.
