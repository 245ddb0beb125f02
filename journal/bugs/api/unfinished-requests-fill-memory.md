# Unfinished requests with no token filled a node's memory

**Found by** a model-run stress test on real processes.

**How it showed.** 4,000 requests of 3,200 tiny headers each, 61 MiB in all, ran a node with 1 GiB of heap out of memory. 9,500 bodies that were one byte short used up direct memory, so the HTTP threads slept and seated WebSocket listeners heard nothing for up to 44 s.

**Cause.** Each request had limits, but nothing bounded their sum, and Netty keeps about 130 bytes of objects for a header of 5. A reading found the same for chunks, trailers, WebSocket fragments, answers that a client does not read, requests that wait for a handler after their client has gone, and an offer whose `m=` line lists 32,000 formats (a string each, kept for as long as the seat).

**Fix.** Each port has a `Budget` of an eighth of the heap, and each connection a `Tab` that reckons what it holds. Past the budget, connections without a session give way. Closing the heaviest first was rejected on paper: among idle keep-alive connections the heaviest is always the one that is being used. Requests that are with their handlers have half as much again, and get 503 past that. An offer keeps only its first format, and a player forgets it once it is answered.

**Cost.** A port holds fewer than 10,000 connections without a session if the heap is small: about 6,000 with TLS for each GiB. Each message of a WebSocket passes two more handlers, and a busy thread calls `epoll_wait` more often. Neither is measured. The sizes of a connection are estimates.

**Test.** `BudgetTest`. On real processes the longest silence under the 9,500 bodies is 0.12 s, and under the headers 0.1 s.
