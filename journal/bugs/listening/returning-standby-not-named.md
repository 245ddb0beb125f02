# A listener was not told that its only standby was back

**How it showed.** With exact waits in the drill's devices, seed 21866 of `drill fuzz --failover` had a gap of 1,094 ms. In a cell of two servers, one had been lossy for 4 s. The other died 3.4 s after that had ended, and one listener still had no standby.

**Cause.** The listener had hung up its silent standby, and said so in a ping. Its server had no other to name, and kept the old one on its books. When that was well again, the server believed that the listener still had it, until the next ping up to 3.5 s later.

**Fix.** A server forgets a lost standby that the listener no longer has. Its next round then names it again. The seed's gap is 248 ms.

**Test.** `ReturningStandbyTest`, in which two of three cases had gaps of about 800 ms.
