# Losing one broker put the backup on air

**Found by.** A model-run test with a caster and a waiting encoder. The siblings were found by a reading of the code and by `RandomSourcesTest`.

**How it showed.** A healthy caster ended as `REPLACED` when a broker was restarted or replaced. A pause of one broker, or a cut from it, swapped two encoders.

**Cause.** A broker that heard no live source made the first comer live under a higher base, and the other broker took the higher base for the newer source.

**Fix.**

- A yielding source goes live only when neither broker hears another. It carries each broker's word to the other. When both are new, one that was waiting gives the other 700 ms to come first.
- An application goes before an encoder whatever their bases, so a stall no longer ends it. A run that was replaced stays out while its successor has a session.
- Lane A's bases are even and lane B's odd, so two sources cannot tie.
- A ninth session or source pushes out one that is not on air.
- A broker that gets its slot back does not take a source for live because it once was. The first version of the fix missed this, and the random test found it.

**Cost.** A takeover, and an encoder's start, take one more round trip to the brokers. With one broker down, an encoder's start takes 300 ms more. The messages grow by fields that older clients pass over.

**Test.** `SourcesTest` and `RandomSourcesTest`.
