# The first recorder cut some frames, and kept some time twice

All four were found by reading the design for what it assumed. `RecordingFaultsTest` has a test of each.

| It assumed | What went wrong | Fix |
|---|---|---|
| A room ends at the date of the call | While the call waited for a leader, listeners heard frames that the file then cut | A recording that ends with its room is not cut |
| The cluster's clock only goes forward | After a step back, earlier speech was dated after the stop, and was cut | A recorder notes the step. The file is then not cut, and is not called whole |
| The two lanes carry one stream | With the registry down, two sources that each reach one broker are both forwarded. Listeners hear one, but the file had both in turn | Frames of an earlier take are dropped if they were captured over 400 ms after a later take began |
| A piece holds 30 s | While the store was down, a segment grew to 32 MiB, and a piece is merged in memory | Segments are cut every 30 s regardless |
