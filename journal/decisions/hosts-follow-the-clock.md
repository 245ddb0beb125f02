# A drill's hosts follow the reference clock

[The night](../measurements/the-night-on-0.6.0.md) counted 990 frames as late only through a clock error of 42 ms, which is the sum of its two worst hosts'.

My guess was poor readings. But each reading was already the least round trip of about a hundred, and the listeners' hosts fall into two groups: 40 were off by 1 to 6 ms, 45 by 7 to 13, and one by 29.
A host set its clock once, 330 s before its last reading. So the second group is what a drift of 25 to 40 ppm would give. The 29 ms are not explained; that host had 3 to 4 cores stolen at the end.

A host now takes its best reading every 4 s, and moves its clock there over one second, so that it never runs backwards. It passes over a reading that is worse than the last one has become at 100 ppm.
The judge is unchanged. A host's error is still the most that any reading which it took, or the last, proves possible, so what was put right still counts.

That should leave 1 to 2 ms for each host, unless its first or last reading is poor. It has not run on machines whose clocks differ.
