# What a frame of a small room costs

## The problem

A frame for five listeners cost 98 µs over all roles. Mumble takes 38 on one path, and the limit for two paths is 24, by estimate. The aim was 48. **It is missed.**

## Measuring

```sh
./stagecast bench fanout --listeners 1000 --rooms 400 --standbys --frames-per-datagram 3 --threads 4 --server-cpus 0-1
```

Each of two servers seats half of a room and stands by for the rest. The benchmark measures one server, one broker and one bridge, and the table doubles them. The machine was very busy: a broker's frame took 8.4 µs on it at a calmer time, and 11.5 to 14.6 in these runs.

| µs a frame | Voice servers | Brokers | Bridges | In all | p99, ms |
|---|---|---|---|---|---|
| One thread, one frame a datagram | 60 | 25 | 15 | 100 | 13 |
| One thread, three | 47 | 29 | 17 | 93 | 52 |
| Four shards, three, before the changes below | 71, 71 | 24, 25 | 16, 15 | 111, 111 | 51, 51 |
| Four shards, three, after | 69, 59 | 27, 23 | 18, 16 | 114, 98 | 52, 51 |

**Shards make a small room dearer,** which the figure of 98 had hidden. A listener's shard follows from its session's number, so a room's few listeners and standbys fall on three shards of each server. Each of those keeps the room's frames and timers.

## What changed

Most of a shard's time in Java was waiting for memory, since a room has left the cache by its next frame.

| Change | In one profile before and one after, thousandths of a core |
|---|---|
| The backlog keeps capture times beside its ring, and reads no frame to expire it | 57, and 16 |
| Shards keep the hub's one copy of a frame, and make none of their own | Adding a frame: 109, and 103. No gain showed |
| A room's timer is seen to when its frame has been sent, and not 15 ms later | The pass over the timers: 25, and 9 |

The second profile's listeners were starved, so it is only a guide. Together the shards took 0.38 and 0.34 cores, against 0.43 and 0.44, in two runs each, alternately.

## What stands in the way

- **The second path and the bridges.** Brokers and bridges alone take 30 to 46 µs here, where they mostly pay for waking. [Well filled](cheaper-brokers.md) they take 12. The limit counts neither, and they are what isolates cells.
- **The kernel.** Five datagrams on loopback take 30 to 35 µs. Bundles of three save 13 of them in all, for 40 ms, so a server bundles only when it is busy.
- **A server's work for a room, whoever listens.** One profile of a single thread gave 9 µs of Java for each frame: 4 to take it from two lanes, 1.7 to seal and address it, and 1.4 for timers. Two servers pay that.

Well-filled relays, bundles and one thread would come to about 12 + 47, which is still over 48.
The next step is to keep a small room on one shard. A session's number can already name its socket, but the client draws it before the server knows the room, so that takes a change of the handshake.
