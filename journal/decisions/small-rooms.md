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

## Well filled, on a quiet machine

The same benchmark with 1,500 rooms and four shards, on 32 cores, old and new alternately. The last row has 1,000 rooms and ran twice, by itself.

| | Hub, cores | Voice servers, µs a frame | Brokers | Bridges | In all |
|---|---|---|---|---|---|
| Before | 0.60, 0.56, 0.55 | 47, 45, 43 | 15, 15, 15 | 8, 8, 7 | 69, 67, 65 |
| After | 0.50, 0.48, 0.46 | 45, 42, 40 | 15, 14, 14 | 8, 8, 7 | 68, 64, 62 |
| After, with `--threads 1` | | 26, 29 | 18, 20 | 9, 10 | 53, 58 |

So much of the 93 to 114 above was the busy machine, and relays that were nearly idle. **48 is still missed.** The hub fills at about 3,100 rooms, where it filled at 2,700.

Three changes made that gain, and were measured only together. The figures are shares of the hub in one profile of 400 rooms, before:

| Change | That work's share |
|---|---|
| A room whose frames flow, and that plays to nobody on the hub, is tended twice a second and not after each frame | 11% |
| The hub keeps the copy that it makes for the shards, and no second one | 4% |
| It mails a frame without reading the shard's mirror, which that shard writes | 2% |

What stands in the way now:

- **Shards cost 15 µs more than one thread.** Half of their time is in the kernel: 30% sends and 19% sleeps and wakes. Most of the rest is fetching a room's mirror from memory, on up to three shards.
- **Brokers with eight threads take 7 to 10 µs,** where [one full thread takes 4](../measurements/talking-rooms.md), and their smaller datagrams cost a bridge 4 for 2.5. With those figures and voice servers of one thread the sum would be about 40. That was not run.
- **The hub's 6.4 µs are spread over some 25 objects** of a room, none above a tenth, so no local change halves it. To merge on the shards would remove the limit, but the hub's seats, surveys and browsers all read the merged stream. It was not built: a cell takes more rooms by having more servers, which may share a machine.

## The question for real machines

Does one cluster carry 10,000 stages through the loss of a broker and a voice server, on at most ten cores of brokers in each lane? By the figures for 2,000, its nodes and clients need about 45 cores, so one machine cannot say.
`scenarios/ten-thousand-stages.toml` with `hosts/stages.toml` asks that. Its voices leave 420 ms between turns, so that one order can be judged, and so send 93% of a steady stream where `bench talk` sends 112%.

It passed, once, on 28 machines: no violation, 99.92% delivered, p99 237 ms, and a worst gap of 493 ms, of which the broker's crash cost 331 and the voice server's 304. Brokers used 12.0 cores, so **0.6 for 1,000 stages in each lane**, as a mean over a run whose listeners arrive in its first third. Voice servers used 15.7 and bridges 3.3.
The margins are thin: the worst listener got 97.7%, and standbys sent a tenth of the frames.
