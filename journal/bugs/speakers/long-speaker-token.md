# A speaker's long token did not fit in its hello

**Found by.** A model-run test of the documented limits.

**How it showed.** From 1,145 characters a speaker never got on air. From 1,116 it did, but could never dial a broker again.

**Cause.** The hello is one datagram, and one that is too large was dropped before it left. A later hello also has the pass and the base.

**Fix.** A token of over 1,080 bytes follows the hello in pieces, which the broker asks for at each repeat of the hello. It keeps 256 such hellos. The SDK refuses a token of over 4,096 bytes at once.

**Cost.** One more round trip for such a token, and one new message, which older clients never see.

**Test.** `LongTokenTest`.
