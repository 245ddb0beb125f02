# A C app that had used OpenSSL crashed as it exited

**Found by** a model-run test of the players.

**How it showed.** With a client open and an exit handler that took 100 ms, 19 or 20 of 20 apps got SIGSEGV.

**Cause.** The library asked OpenSSL not to clean up at exit, which counts only in a process's first initialisation. Its threads went on using what OpenSSL had freed.

**Fix.** An exit handler, which runs before OpenSSL's, leaves each room and stops all use of OpenSSL. Keeping the lock for good was simpler, but would hang an app that closes its client from a later handler. Such calls are now refused, but `ENDED` still comes, and `stagecast_close` still works.

**Cost.** None.

**Test.** `a_process_that_used_openssl_first_may_exit_with_a_client_open` in `api_test.c`.
