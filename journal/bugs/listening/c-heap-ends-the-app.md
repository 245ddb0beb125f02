# The C library ended its app when its heap was full

**Found by** a model-run review of the code.

**How it showed.** The manual admitted it. A test that opened players without end aborted.

**Cause.** TeaVM's allocator aborts when its heap can grow no more.

**Fix.** While the clients hold over 128 MiB, opening and joining are refused. At 192 MiB clients are ended with `FAILED` until the rest fit, and the heap's own end is at 256 MiB, which no single call can reach from there. Throwing from the allocator was the other option, but it would end whichever client happened to allocate, and leave the collector without a free chunk. A first version refused the 1,505th of 1,800 players, since TeaVM counts a heap's new part as free only after the next collection.

**Cost.** 128 MiB more of address space. The process still ends if the system refuses it memory.

**Test.** `a_full_heap_refuses_newcomers_until_some_have_left` in `api_test.c`.
