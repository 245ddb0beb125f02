# The C library's queue of events could give a frame late

**Found by** a model-run review of the code.

**How it showed.** In tests, a queued frame was given 5 s after the device had gone to sleep, and another 19 ms before its deadline.

**Cause.** The queue's last check read only the monotonic clock, and lacked the 20 ms that the listener leaves for servers' clocks.

**Fix.** It has that margin, and also counts the wait by the wall clock.

**Cost.** A wall clock that is set forward drops the frames that are waiting.

**Test.** `a_frame_that_waited_through_a_sleep_is_dropped` and `a_frame_within_the_clocks_margin_is_dropped` in `api_test.c`.
