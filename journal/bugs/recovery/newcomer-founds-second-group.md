# Replacing a group's only member began a second, empty group

**Found by** a model-run test of the operator's tools.

**How it showed.** The newcomer elected itself, every command exited 0, and 10 of 10 rooms were gone from the API.

**Cause.** An empty member took the cluster file's word for who the group was.

**Fix.** `keys issue` marks a node that is added to a group which existed, and such a node founds none. `set-members` then says to keep an old member in the file. `restore --empty` is the way to begin again on purpose.

**Tried or rejected.** Refusing votes in the gate was not enough, since Ratis elects a lone member without asking for one. Such a newcomer is now told of no group.

**Cost.** One more file in `keys/NODE/`. An only member is replaced in two rounds.
If that replacement later loses its disk it does not begin afresh, since it cannot tell that from its first start. On real processes a directory's member waited, its log and `records status` asked for a restore, and `restore --empty` had the cell take joins again.

**Test.** `OperatorTest.aNewcomerFoundsNoSecondGroup`, `RestoreTest.marksAsNewcomersOnlyThoseAddedToAGroupThatExisted`.
