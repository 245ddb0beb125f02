# A joined server's renewal could hang for good

**Found by.** A model's reading of the code.

**How it showed.** A member that fell silent in the middle of an answer held the renewing thread, so the server got no more keys.

**Cause.** The JDK's request timeout ends with the headers.

**Fix.** Each call runs on a thread of its own, and is interrupted when the wait is over. The next member is asked after a second.

**Cost.** A slow registry gets a call more than once, which changes nothing.

**Test.** `EnrolmentClientTest.givesUpOnAMemberThatFallsSilentInTheMiddleOfItsAnswer`.
