# The SDK said that a room had ended when it was merely unknown

**Found by** a reading of the code.

**How it showed.** A listener with a receipt got `ROOM_ENDED` whenever the doors did not know its room, as after a restore from an older backup.

**Cause.** The SDK guessed from holding a receipt.

**Fix.** It says `ROOM_ENDED` only after a server has said so, and otherwise `NO_SUCH_ROOM`.

**Cost.** A listener that was away while its room ended may now get `NO_SUCH_ROOM`.

**Test.** `WayBackTest.aRoomThatIsMerelyUnknownIsNotSaidToHaveEnded`.
