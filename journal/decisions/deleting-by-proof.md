# Pieces are deleted only by proof

**The problem.** Recorders deleted a recording's pieces on the registry's word that it was finished. Every mistake in that word lost audio for good: another cluster's file, a wrong `whole`, or a second restore.

| Option | Why, or why not |
|---|---|
| Call no file final until every copy is merged | One dead recorder would keep all of its recordings unfinished, and at 1,000 for each recorder the cluster refuses more |
| Compare a copy with the file or its index | Customers move files as soon as the event comes |
| Leave a list of each file's contents beside the markers | Chosen |

The list has 8 bytes for each merged piece, and each run of frames. A merged piece is deleted unread, so the usual case costs no more reads of audio.
Any other piece is read. If it has a frame from before the stop that no list has, its recorder first makes an extra file of such pieces. That file gets no event.
Speech from after a restore opens the recording again instead, and gets a file and an event.

A file of release 0.4.0 has no list, so a copy of it that is cleared after the upgrade becomes an extra file.
