# A speaker had no name while the next grant was pending

**How it showed.** A server that got a room's first listener during a hand-off learnt only the successor's floor. It named the speaker as empty, and a player with a speaker's token left out the rest of the turn, which a cue makes up to 5 s.

**Fix.** Bridges see every floor in order, so they keep the last one while the next is pending (`Leavers`), and send both to a server that asks.

A bridge that has started during the hand-off has no such name. A server that gets none goes on asking all of its bridges.
Putting the name in the catalog's entry would serve even if they had all restarted, but would change the stored format and lengthen every grant.

**Test.** `SpeakerNamesTest.theFirstListenerOfAServer…`, which failed first.
