# A base says when its source began

A speaker changed device while the registry was down, at brokers that had just restarted. The new device got a low base. The brokers restarted again, so no node knew of it.
When the registry came back, its checkpoint named the old device with a higher base, and the new device was ended as replaced.
The same two bases also arise when the device with the higher one really is the later, so no rule on the bases alone can be right.

## Options

Only the last was built.

- **Keep unfiled checkpoints on the broker's disk.** A spare, or a new disk, forgets them all the same.
- **Give no base while the registry is down,** except to the holder. The speaker could then not connect, and a holder whom no cell has heard would keep the fault.
- **Treat a forgotten device as new when it returns.** It would then end a device that came after it, after one fault and not three.
- **A new field that the speaker repeats.** Speakers of 0.3.0 would not, and the stored checkpoint would change.
- **Put the cluster clock's second into the base's low bits,** with a bit for "given out while the registry was away". Every speaker and every checkpoint already keeps the base.

The time decides only if one of the two bases has that bit, and only between different seconds. So a wrong clock cannot disturb an ordinary change of device.
The stamp wraps after 24 days. A device that follows one of 23 to 24 days takes over its stamp, so their steps decide.

## Wrong clocks

The first version did let a wrong clock disturb a change of device while the registry was down. A broker that has restarted then has only its own wall clock. With one lane's clocks 5 s ahead or 60 s behind,
the new device looked the older, and was ended. Now a new source is never stamped earlier than the one that it follows, and a stamp up to a day ahead counts as new.
A broker whose neighbours outvote its clock repeats the last stamp, and goes by the steps alone.

## What it cost

Two forgotten bases in one step used to be equal, and now differ by their stamps. Three comparisons would then have taken the later for clear of the earlier one's sequences. They now compare steps (`Checkpoint.reaches`).
That was found by reading; no test showed it.

The stamp replaced the rule that a restarted broker knows its former run's bases by their lane, which covered one restart only.
