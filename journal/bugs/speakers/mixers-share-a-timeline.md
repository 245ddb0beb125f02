# A mixer that took over repeated a voice's last words

**Found by** `drill fuzz --sources`, in seed 920642. That was one of about 1,200 fresh seeds.

**How it showed.** The two brokers' hosts lost each other for 220 ms. The waiting mixer took over, with a voice that reached it 120 ms late, and listeners heard 80 ms of that voice again.

**Cause.** [`Overlap`](backup-repeats-the-main.md) drops such sound, unless the new numbers go on with the same timeline, which it takes for one source that was numbered anew.
Both mixers count their time from 0 in blocks of 20 ms, and they start together. So the successor's first frame began exactly where its predecessor's last had ended.

**Fix.** The timeline of lane B's mixer lies 1 µs later, so the two do not meet. A mixer that has stood still leaves that grid, and could then match the other only to the microsecond, by chance.

**Cost.** A successor with an older voice now loses that difference at its start, as any other source does.

**Test.** `RandomSchedulesTest.aMixerThatTakesOverIsNotTakenForTheSameOneNumberedAnew`. It has been shown only in the simulation.
