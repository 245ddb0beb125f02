# A quiet speaker with DTX aborted its listeners' C apps

**Found by** a model-run test of the players.

**How it showed.** Within a minute of one-byte packets, 7 to 15 of 20 C players died of SIGABRT.

**Cause.** The decoder read the first byte of an empty frame, and caught the exception. TeaVM makes the exceptions for a bad index, a null and a bad cast in methods that its collector does not look into. A collection during the constructor freed the exception, which then matched no `catch`.

**Fix.** The translator has TeaVM compile those three methods like any other, and the decoder checks the length. A search of the generated C found three more such methods that allocate. `clone` keeps nothing across its allocation, no array of several dimensions is made at once, and the client reads no resources.

**Cost.** None.

**Test.** `TranslatorTest.whatTeaVmGetsWrongByItselfIsMended`, whose program now catches 300,000 such exceptions.
