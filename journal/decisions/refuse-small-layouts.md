# Refuse layouts that cannot keep the promises

**The problem.** Four known issues and one suspicion came from groups of one member and cells of two machines. A lone member needs no vote, so an old image of it leads beside the group that it has become.
`LoneStart` and `Solitude` guessed when that had happened, and each guess left a case open. Tests that were expected to fail showed each case.

**The rules.**

1. `Redundancy` says what a layout needs. Any other needs `development = true`.
2. `set-members` never changes a group from or to one member. A recovery does, and begins a later history, so the rules for replaced histories already deal with the old image.
3. Every new directory waits for the registry to number its history. Before, only members that `keys issue` had marked did, and a rebuilt cell with the old names shared history 0 with the removed one.
4. In a directory of three or more, a history counts once two members claim it. Only a member with a leader claims one, so a true claim is never alone.

**Options that were argued, and not built.**

| Option | Why not |
|---|---|
| Take any cluster on loopback as for development | Operators rehearse production there, and would not see the refusal until they had real hosts |
| Refuse at every start | An existing small cluster could not open its data |
| Refuse changes to groups of two as well | Two members do need each other's vote, so they stop and do not fork |
| Believe a history that a majority of the listed members claim | A directory that is restored on three new hosts is three of six until the old are removed |

**A wrong guess.** Three hosts for each cell were taken to be enough for `init`. With two cells on six hosts it set one host apart for the registry, which left a cell of two. The test over all sizes showed it.
Each cell now gets its three, and one of them holds the registry's majority; from seven hosts neither does.

**Cost.** A new directory starts after the registry, and opens its log twice. One that has lost every disk waits for `records restore`, where it used to begin again without a word.
An image of a lone member whose group was grown by 0.3.0 shares that group's history until the group is recovered once. Directories of five send each entry to four followers where three sent it to two. None of this was timed.
