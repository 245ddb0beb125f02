# The disk rule: distrust the disk at every start

## The problem

An acknowledged record must survive any minority of failures, and a disk put back from an image is such a failure. Raft assumes that it never happens.
A and B acknowledge a write while C is cut off. A freezes, and B returns on yesterday's disk. B and C are a majority, elect a leader, and overwrite A.

`LostDiskTest` plays this with a gate that trusts the disk, and the write is lost every time: 3 members rolled back, 3 wiped, 5 rolled back.
(Stock Ratis survives the wiped case by ignoring empty voters. We take that rule out, for a reason given below.)

| Torture run | Faults | Acknowledged | Lost |
|---|---|---|---|
| Trusting the disk, 3 members | 20 | 16,188 | 138 |
| With the gate, 3 and 5 members (0885934) | 240 | 325,142 | 0 |

## Options

1. **Mark a clean shutdown, or number the boots.** Not built: the mark is rolled back with the disk.
2. **Never let a restarted member back under its name.** Not built: every restart would need a change of members, and a power cut of all could never end.
3. **Ask every other member at each start.** Safe with no assumption about time. But with one of five dead, each restart takes one more member out for good, and two stop the group.
4. **Ask all, or else a caught-up majority with its leader.** Chosen.

The second half of 4 has a known hole: the member may have voted for the silent peer, whose election can still complete. We close it at the candidate,
which counts no vote that arrives more than 1 s after it first asked, and a starting member waits out that second before it uses the short way. Elections time out at 600 ms, so this costs nothing.
It assumes that monotonic clocks run, which a suspended virtual machine may break.

One round of questions is not enough either. An entry can travel from a member not yet asked to one already asked, and the first can then lose its disk.
The floor is the higher of two rounds in a row. Both holes were found by reasoning; `GateTest` pins the rules, and no run has produced either.

The price is that a group of three stops when one member restarts while another is away, and that a cold start needs everybody. From inside, those cases
look exactly like the one at the top. We prefer a group that waits and says why, since audio goes on without it.

## What followed from the rule

- **Damage is a rollback.** Once any start may have lost its tail, a corrupt file needs no protocol of its own: cut the history back to what is sound and go through the gate.
  The first design moved a directory aside whenever Ratis could not open it. On paper, a power cut that tore all three logs would then have made a new, empty group without a word.
  So we read the log files ourselves. Garbage with no sound entry after it is a torn write; anything else marks the member as damaged, and a majority of damaged or empty members elects nobody.
- **Restore and recovery are one operation,** and need nothing from Ratis. One stopped member gets a snapshot whose term and index come from the clock. It has the longest log,
  so the gate makes everyone elect it, and it overwrites the rest. Its voters may be empty, which is why Ratis's rule against them had to go.
- **A full disk restarts the member, not the node,** which may also be carrying audio. The state stays in memory and skips what is replayed.

## What the torture run found

The tests of single scenarios all passed at once. The run found no lost write, but four ways to stall:

| Symptom | Cause | Fix |
|---|---|---|
| Leader killed: 5.1 s and 8.9 s without a write | Ratis chains a follower's appends as futures. One that a snapshot overtook failed, and so did all after it. Nothing showed until that follower was needed | Chaining off (1c3a4c8) |
| Leader paused: 2.6 s | A conflicting tail is backed over one entry at a time, with up to 200 ms for each. Also, a candidate answered a vote only when its own round had timed out, 340 ms later | Skip 1,024 entries at once; end the round (0885934) |
| Leader killed: 5.0 s | A member whose disk had failed still said it was ready while it closed, so the test took a second one out | Not ready from the fault on (0885934) |
| A follower shut itself down, 4 times in about 100 faults | The skip above made leaders send snapshots to followers whose logs went further, which Ratis does not expect | Refuse a snapshot that the log already covers (6594add) |

The first guess for the long outages was split votes on a busy machine. The logs showed elections of about 100 ms.
After the second fix, the worst of 72 kills, pauses and cuts of a leader was 1.9 s. After the last, 50 more faults lost nothing and shut no follower down.

Following the runbook on a running cluster found one more: the API refused to add a node with the registry's role, so a replacement could vote and lead while no broker dialled it (2c910c6).

## Ending a wait

A group of three waits when one member restarts while another is dead. The ways out were a stand-in node under the dead one's name, or `records recover`: five steps, a restart of every member, and a leap of all versions.
All that the gate lacks is somebody's word that the answering disks were not rolled back, so `records stop-waiting` gives just that, to the running members. Raft's own rules then hold, and the dead member may return.
Ending the wait by a timer was rejected: it would lose a write in exactly the case that the rule is for. An empty or damaged disk can be seen, so it never counts towards the majority that goes on.

## TLS without more secrets

Members prove themselves with the node keys that they already have, so there is no authority to run for each group. The first version used the Ed25519 key directly in the JDK's TLS (0885934).
Small nodes run without the optimising compiler, and so without its cipher intrinsics. The second signs a fresh P-256 key and runs on the BoringSSL that Ratis ships (261334b).

| One run each, 3 processes on 3 busy cores, quick compiler only | Leader's CPU for 400 commands of 32 KB, warm | CPU until ready | Idle, leader and follower |
|---|---|---|---|
| JDK | 2.2 s | 3.0-3.5 s | 5.6%, 3.9% |
| BoringSSL | 1.2 s | 2.9-3.2 s | 5.6%, 3.4% |

We had hoped that it would also shorten the start, and it hardly did.

## Details as of 0.6.0

The manual gives what an operator needs. This is the fuller account.

### Elections

A follower treats its leader as lost when their connection breaks, or after 400 ms of silence. Once a majority has done so, the member with the longest log stands for election at once.
If that fails, Ratis's own timers of 400 to 600 ms take over. A leader whose disk lags a majority's by 250 ms gives up the lead.

### Old and empty disks

After its wait at the start, a member votes only for a log at least as long as the longest that it heard of. That protects against old disks on a minority.

Old disks on a majority are detected only for the registry. Brokers and directories keep the latest catalog version in `data/NODE/catalog-version`, and a registry that is behind a broker takes no write until you recover it.

An empty directory starts only if the registry has never seen it at work, or its cell has since been removed. Nodes then ignore the cell's earlier directories.

### How records are replaced

`restore` and `recover` are refused while a member is seen to be running. They change no records themselves. They leave an *order* with one member, which carries it out when the members start:

1. Once every member of the cluster file answers, that member drafts the new records.
2. Each of the others moves its records to `set-aside`.
3. The first does the same, takes the draft, and is elected.

An interrupted step goes on at the next start. If any member has written since the order was given, the order is withdrawn, and `records status` says so.
To take an order back yourself, delete the member's file `order` before you start it. A second order on one member replaces the first, and orders on two members are carried out in turn.
When run as root, the commands give their files to the owner of the node's keys.

**A replaced registry that comes back acknowledges no write from 2 s after the restore.** To acknowledge one, a member must hear from a broker whose catalog is no newer than its own, and after a restore every broker's is newer.
After each start it must also hear that from half of the cells, though one silent cell never stops it. Until then writes get 503, with the names of the silent cells.
`remove-cell` and `fence` do not wait for the cells, and `add-node` of a registry member waits for nobody.

A replaced directory is ignored as soon as its new members are in the catalog and running.

### Files

A member's folder is `data/NODE/registry` or `data/NODE/directory`.

| Path | Contents |
|---|---|
| `format` | `stagecast records 6`, the group's name and a checksum. An earlier format is relabelled. A later format or another group stops the node |
| `cluster` | The public key of the cluster that last opened the folder. One of another cluster, or from before the last but one change of that key, stops the node, and `restore` and `recover` refuse it |
| `ratis/ID/current/log_*` | The log, in Ratis's files of 512 KiB, with a CRC-32C on each entry |
| `ratis/ID/current/raft-meta*` | Term, vote and members. Rebuilt if they are unreadable |
| `ratis/ID/sm/snapshot.TERM_INDEX` | The last two snapshots |
| `ratis/ID/level` | Written once a level is raised. A build without that level leaves the folder alone |
| `ratis/ID/synced` | When the log was last written, and how far it was synced. It tells a power cut from damage, and shows a log that has lost its end |
| `ratis/ID/uncompared`, `disputed`, `outvoted` | Present until the member agrees with a majority |
| `damaged`, `refilling` | Present from finding damage, or from starting empty, until the member has caught up |
| `order`, `draft/` | A restore or a recovery that is yet to be carried out |
| `set-aside/` | Damaged and replaced data. Nothing reads or deletes it. To go back to a `before-*`, stop every member, put it in the place of `ratis/ID` on one, move that folder away on the others, and recover |

A member takes a snapshot within a minute of any change, or sooner if its log grows quickly. It keeps its log back to the snapshot before.
