# A mixer that failed to start was never tried again

**Found by** a model-run test of stages.

**How it showed.** A broker had no file descriptor for half a second as a stage was set. The later loss of the other broker silenced the stage.

**Cause.** The failure was logged, and the mixer counted as running.

**Fix.** It is tried every 250 ms until it runs or is ended.

**Cost.** None.

**Test.** `MixerThreadsTest`.
