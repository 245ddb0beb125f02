# A speaker knew only the doors of its URL

**Found by.** A model-run reading of the code.

**How it showed.** With those down and both brokers replaced, it stayed silent. Nor had it anything to tunnel through.

**Cause.** A door named other doors only to listeners.

**Fix.** Its answer to a speaker names up to 12, and the speaker's search and tunnels use them as a listener's do.

**Cost.** The answer is longer, and still no longer than the question. Older SDKs pass over the list.

**Test.** `DeadDoorsTest`.
