# Every user of a host could read recordings and spools

**Found by** a model-run test of the operator's tools.

**How it showed.** Under umask 022 they had mode 0644.

**Cause.** They were created with no permissions given.

**Fix.** Files are created with 0600, and folders with 0700.

**Cost.** Recorders that share a folder, and whatever reads it, must run as one user. Files that exist keep their modes.

**Test.** `PiecesTest.onlyItsOwnerCanReadAStoreOrASpool`.
