# What cells and redundant paths teach this design

Written before any code ran. The requirements fix the family (cells, with a bridge tier between them) and leave open how
brokers are chosen, how many copies cross, and where duplicates are dropped. Two older fields have answered parts of that.
Each lesson below is our inference; the facts are the sources'.

## Cells

**A bridge tier is a breach of the cell model, so it has to stay small and stupid.** AWS's guide says that cells should
have no dependency on each other, and that cross-cell dependencies soon cancel the benefit [1]. We cannot avoid one: six
cells hear one caster. So what crosses is two copies of each frame and a replicated table, and nothing else. Cells never
talk to each other. A cell has two ways out (its bridges to the brokers, its room server to the registry), and both are
rate-limited at the far end.

**The router must hold no logic worth deploying.** The same guide lists complex routers, shared state, unbounded cells and
simultaneous deploys as the ways that cells fail [2]. Our router is a door: any voice server answers "where is this room?"
with a few hints from memory. There is no router tier to stampede.

**Route once, then talk to the cell.** In AWS's router pattern a client caches its cell's endpoint at first login, so a
router outage spares everyone already in [3]. We go further: a seated listener holds a ticket and an open session at a
second server, so even a server's death needs no door, directory or registry.

## Redundant paths

**Two paths that both always run need no failure detector.** A detector behind a 3 s heartbeat is what costs the starting design's
150 frames. Replication and elimination, as in DetNet and IEEE 802.1CB, sends each packet over disjoint paths and keeps
the first copy [4]. Two copies into six cells are 600 datagrams a second, against 60 million at the edge, so the second
lane is free where it matters.

**Elimination does not give order.** RFC 9550 exists because merging two paths reorders packets, and it adds a bounded
hold to repair that [4]. We hold in one place, the voice server, and unlike a general network we drop what comes too late
rather than pass it on.

**Do not copy the window.** Ericsson's 802.1CB implementation has 16-bit sequences, a 47-packet history, and a 2 s timeout
after which it takes any number [5]. At 50 frames a second the sequence wraps in 22 minutes, in the middle of a final, and
"take anything after a quiet spell" is exactly how a paused broker's backlog would leak in. Our sequences never wrap,
any authenticated jump forward is accepted, and a listener's mark is never reset.

**At the edge, redundancy has to be a standby.** A second live feed doubles the 60 million. SRT's main/backup mode keeps
the second link connected but idle, and wakes it when the first is merely suspect (no answer for 60 ms or more), long
before it is declared dead at 5 s. Its documentation warns that the logic runs only when something is sent, so the sender
must not go quiet for more than 50 to 60 ms [6]. We take all three points: a warm standby, asking it on suspicion, and
beacons through the speaker's silences.

## What neither field gives

None of these schemes fences a sender or bounds a packet's age without synchronised clocks. Those parts are ours; see
[catalog-everywhere.md](catalog-everywhere.md) and [age-without-clocks.md](age-without-clocks.md).

## Sources

1. AWS, *Reducing the Scope of Impact with Cell-Based Architecture*, "Cell design".
   https://docs.aws.amazon.com/wellarchitected/latest/reducing-scope-of-impact-with-cell-based-architecture/cell-design.html
2. AWS Well-Architected Framework, REL10-BP03 (its opening). https://docs.aws.amazon.com/wellarchitected/latest/framework/rel10-bp03.html
3. AWS Prescriptive Guidance, serverless cell router (the opening of the Japanese edition).
   https://docs.aws.amazon.com/ja_jp/prescriptive-guidance/latest/patterns/serverless-cell-router-architecture.html
4. RFC 9550, *DetNet: Packet Ordering Function* (abstract and introduction). https://www.rfc-editor.org/rfc/rfc9550.html
5. https://github.com/EricssonResearch/xdpfrer, `src/common.h`
6. https://github.com/Haivision/srt, `docs/features/bonding-main-backup.md`
