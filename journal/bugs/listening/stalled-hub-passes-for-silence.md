# A hub that stood still passed for a silent speaker

**How it showed.** In the simulation, a voice server's hub was paused while its shards ran. Its listeners did not leave it, though their standbys played. One whose standby died at the same time heard nothing for 1,060 ms.

**Cause.** A shard keeps its promises with beacons when no frame comes. It could not tell a hub with no frames from one that stood still, so it went on saying that the feed was alive and the speaker silent. With one thread the two could not come apart.

**Fix.** The hub mails each shard its outlook every 20 ms. A shard that has made five steps without one sends no beacons, so its listeners see what they would of a paused process. The steps are the shard's own, so a pause of the whole process adds nothing.

Two other ways were not built. Saying that the feed is lost would have a whole overloaded server's listeners ask for cover, whenever its hub is late. Dropping requests would lose the first hellos at an idle server, whose hub steps only ten times a second.

**Tests.** `ShardsTest.listenersLeaveAServerWhoseHubStandsStillWhileItsShardsRun` and `aHubThatStandsStillDoesNotPassForASilentSpeaker`, and the mutant `stalled-hub`.
