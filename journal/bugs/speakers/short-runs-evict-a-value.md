# Short runs of an app pushed out a caster's retained value

**Found by** using the manual on a cluster of real processes.

**How it showed.** A caster retained a title. Then 26 short-lived connections of the same participant each sent one caption, as a script that calls `speak --messages` would. A newcomer did not get the title, was told of one missed message, and got the caster's next one 5 s late. With 20 connections all was well.

**Cause.** Each run is a sender until the grant ends. A node keeps 25, and forgot the one that had been quiet for longest.

**Fix.** It first forgets those that have no live or retained message. A value can still go if 24 other senders all have one.

**Test.** `SpeakerMessagesTest.whatItRetainsOutlivesManyShortRuns…`.
