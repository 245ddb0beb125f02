# After its interface was made anew, a server sent by UDP and said AF_XDP

**Found by** a model-run test of crowds.

**How it showed.** 45 s later nothing went through AF_XDP, while `xdp_threads` was 4 and the log was silent.

**Cause.** No witness could be reached through the old interface, so the self-test sent nothing and kept its verdict.

**Fix.** After a second with no answer, the thread checks that its interface is still the one that it would open. If not, it falls back, says so, and tries again. Failing the self-test whenever it can probe nobody was rejected, since a server whose peers are down would then lose AF_XDP when it needs it most.

**Cost.** One look at the interfaces each second, while no witness answers.

**Test.** `ShortestPathTest.anInterfaceThatIsMadeAnew…`.
