# The room page showed a former speaker's value in place of the backend's

**Found by** using the manual on a cluster of real processes.

**How it showed.** The backend retained a score, and the speaker retained another on the same topic. After a hand-off the page still showed the speaker's.

**Cause.** The page kept values by topic alone, and no message says that a speaker's have ended.

**Fix.** It keeps them by sender and topic, names the speaker, and drops a speaker's once a status shows that its grant is over. An app must do the same.

**Test.** `messages.test.ts`.
