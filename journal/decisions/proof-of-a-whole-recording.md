# What proves that a recording is whole

**The problem.** A recorder counted time as watched while either lane was alive. But a speaker may reach only one broker, so files that lacked 47 and 519 heard frames were called whole.

| Option | Why, or why not |
|---|---|
| Brokers repeat last frames until they are acknowledged | It says nothing while a lane stays down |
| Require both lanes always, or at each change of the floor | With one host of three down, no file would be whole, since a room's end is such a change |
| Both lanes, or one whose broker says that the holder is there | Chosen at first. The recorder had to guess when a lane began and ceased to carry, and the margins for that [spoiled many good files](../bugs/storage/not-whole-after-one-fault.md): 28 of 60 seeds of `drill fuzz --recordings` failed |
| Narrower margins | They are the true uncertainty of a pulse that comes by two hops, so that would prove less |
| Brokers say what they have aired | Chosen. With it, 4 of the first 100 seeds failed |

Twice a second a broker gives an *account* of each recorded room. It names the newest frame of each recent take, and a time in which the lane carried no other take. It leaves out any time in which the broker shed the holder's datagrams or had no lease. A tape that has had those frames notes that time, since the numbers show whatever else it lacks. An account rests on no earlier one, and also travels by the other broker, so a lost bridge costs no proof.

A time is proved by any of these:

1. The accounts of both lanes.
2. One account, whose broker has heard everybody who may speak without a break. A holder has 750 ms to dial. This does not count between two sources of one speaker, since the first may have gone on in the other lane.
3. One account, while the tapes were fed by every bridge of the other lane. That takes a recorder in each cell.

**A lost broker's account** is given by its successor. For 3 s after it has taken a slot, it asks every bridge of the lane for how long that has passed on no frame of each recorded room. Listeners hear only through bridges, so the lane aired nothing in the time that all answers share. A bridge that is silent, or has restarted since, leaves the time unproved. The first try had the other lane's broker ask, which would be sooner, but it has no link to those bridges.

**A turn that ends without notice,** by a revocation or the room's end, goes on for up to a lease at a broker that is cut off. Doubting that time would spoil each file whose room ends in mid-speech beside a fault. So the other broker keeps what it refuses in that second, and gives it to the recorders if the first has not confirmed the fence within 400 ms. For a stage it cannot, because each broker has its own mixer, so there the time is doubted.

**What it does not prove.** Rule 2 goes by a participant, and not by each frame. Last frames can go unnoticed if they reach only one broker, and that one is then lost to the recorders and to the other broker for 2 s.
