# A player that resumed raised a hand that the backend had lowered

**Found by** using the manual on a cluster of real processes.

**How it showed.** A player raised its hand and was suspended. The backend lowered all hands. After `resume()` the hand was listed again, and the app never heard `onHandLowered`.

**Cause.** Each join raised the hand afresh, with a new date.

**Fix.** A hand goes down with a suspension or a renewed token, and the app is told at the next join.

**Test.** `PlayerEndToEndTest.aHandThatWentDown…`.
