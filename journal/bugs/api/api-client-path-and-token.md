# `ApiClient` dropped a base URL's path, and called a write refused that another member held

**Found by** readings of the code.

**How it showed.** Behind a proxy at `/relay`, calls went to `/v1/...`. A write that was slow at one member and got 401 at the next was reported as refused, and could still be applied.

**Cause.** An absolute path was resolved against the base. The first answer that was not a 503 counted as final, though a token is checked by one member alone.

**Fix.** The path is appended. A 401 or 403 ends a write only if no other copy of it may have reached a member.

**Cost.** A bad token together with a member that hangs gives `unavailable` after 8 s, with the token's message.

**Tests.** `ApiTest`: `keepsThePathOfABaseUrl`, `leavesAWriteOpenThatOneMemberHoldsThoughAnotherRefusesItsToken`.
