# Voice servers and bridges did not hand a removal back after a restore

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** The registry lost its disk and was restored, and the brokers and the directory restarted. The servers that had kept running refused a removed participant, who got in once they had been restarted too.

**Cause.** `KeptRemovals` reported only over links to the registry, which voice servers and bridges do not have.

**Fix.** They report to their cell's directory. It passes on those that its catalog lacks, each once in a round and within its own budget. The registry judges them as that cell's word, by the seal.

**Rejected.** Going through the brokers, or having the directory put them in force itself. A broker's word needs no seal, so one cell could have shut anybody out of all.

**Cost.** Datagrams only while a node has a removal that a new copy of the catalog lacked: up to 16 every 200 ms to each member. None for an urgent removal that is merely ahead of its entry. Not measured.

**Test.** `HandedBackRemovalsTest`. On real processes the participant stayed out after the rolling restart.
