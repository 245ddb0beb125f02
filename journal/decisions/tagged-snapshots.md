# Snapshots are tagged rows

The registry's snapshot had 17 sections, known by their position. Most were optional at the end, so nothing could be dropped, and a new field of a webhook needed a section of its own.

| Option | For | Against |
|---|---|---|
| Protocol Buffers | Standard, and extensible in each field | Catalog entries would need a second encoding beside the one that is sealed and sent. A million rooms need hand-written streaming anyway, since one message is built whole. It adds a compiler to the build |
| Rows of a tag, a length and the existing encoding | One encoding, and it streams row by row | A row grows only at its end |

Rows were chosen, and Protocol Buffers were not built. A row costs two or three bytes more than before. An unknown tag is refused, since skipping it would lose a later release's records.

`OldSnapshot` cuts the old sections into rows, so the state's classes know one format. To check it, builds 0.1.0, 0.2.0 and 0.3.0 each restored a backup, took more writes and were killed.
`ReleasedRecordsTest` opens their folders and backups, and compares them with what their APIs had answered.

## When a snapshot is taken in 0.4.0

A member takes a snapshot at the first of these, and keeps its log back to the snapshot before:

- 8 MiB of log, or the last snapshot's size if that is more;
- 500 entries, or one for each 2 KiB of the last snapshot if that is more;
- a minute with any change.
