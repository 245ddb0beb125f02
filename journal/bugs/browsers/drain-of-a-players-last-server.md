# A drain that was not forced cut off stock WHEP players

**Found by** a model-run review of the known issues.

**How it showed.** A stock player knows two servers. The registry accepted a drain of each, and the player was cut off at the later deadline, although it refuses other drains that would cut people off.

**Cause.** The registry knew nothing of which servers share a player.

**Fix.** Each server's heartbeat names the standbys of its stock players. Before it drains or removes a server, the registry asks that cell for the server's partners, and refuses if one is not usable. A browser client is not counted, since it follows its status and moves.

The first version forgot a server's partners after 1.25 s of silence. A model-run test got drains through while the player's server was cut off, or had just died. Its last word now stands for as long as its lease.

A cell with no directory names no partners, and its drains went through. Any other server of such a cell now counts as a partner, and is usable if it is not drained and a bridge hears it.

**Not built.** A count of the players who have one server left would be simpler, but it lags the catalog. It would let two quick drains through, and refuse one that follows an undrain.

**Cost.** One more question to a cell for each drain, and three bytes in a heartbeat for each partner. Taking several servers away from under stock players now needs `--force`. So does any drain in a cell that has no directory and already lacks a server, even if it has no such player.

**What is left.** A stock player cannot change cells, so a cell's drain cuts it off. So does SIGTERM to its last server, which nobody can refuse. With no directory, a partner that has been removed is not known, and one that has died counts for about 2 s more: a drain was accepted 1.5 s after the kill, and refused after 2.5 s. A player that never reached its standby is not counted, or one such player would block every drain.

**Tests.** `WhepDrainTest.soTheDrainOfItsLastServerIsRefused…` and `alsoWhileItsCellHasNoDirectory`. Real processes with no directory accept the first drain and refuse the second. `evenIfTheOtherHasJustDiedOrHasBeenRemoved` is expected to fail.
