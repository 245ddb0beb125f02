# The leader remembered ended rooms for as long as their timeouts

**Found by** reading, in a model-run test of the registry.

**How it would show.** With an `empty_timeout_s` of 30 days, and 100 rooms ended by hand each second, a leader's heap would grow by over 200 MB a day.

**Cause.** A room left the agenda of timeouts only when its time came.

**Fix.** It is dropped as it ends. The agenda is swept once most of it is of ended rooms.

**Cost.** None.

**Test.** `EmptyRoomsTest`.
