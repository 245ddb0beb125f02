# A test's request id outgrew its limit, and the refusal passed for an answer

**How it showed.** In 8 of 16 seeds of `RestoredRegistryTest.neverPlaysTwoHoldersWhateverIsCutOff`, the new holder was never heard.

**Wrong guess.** The level. Those were exactly the seeds that restore a backup at level 1 into a cluster at level 2. But that is also the only backup without the room, and the room did not exist when the test ended.

**Cause.** The test used a write's `toString()` as its request id. `CreateRoom` gained the field `reactions`, which took that from 120 characters to 134, and the registry rightly refuses more than 128. The test took any final refusal for success, also of the grant.

**Fix.** The test numbers its requests, and fails on any final refusal but that the room exists already. Its seeds, limits and assertions are as they were, and the product is unchanged.
