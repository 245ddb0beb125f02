# Devices that shared one ticket all heard

**Found by** `OneSeatTest`. A ticket opens a standby at any server of its cell, and a standby plays for as long as it is asked to.

**Cause.** The directory ended a second *seat* on one ticket after 10 s, but not a standby that played beside the seat. And the device that was put out could come straight back.

**Fix.** A standby that has played for 2 s already had a claim. The directory now ends that too, 14 s later, if another server has the seat. In both cases the server then refuses that ticket.
The wait is long because under overload an honest listener may hear both of its servers badly. It then loses only its standby, and is named another.

**What is left.** A client that opens a new standby every second or two never gets a claim. It asks for just what a listener on a bad link asks for. So do clients that pass on a fresh ticket every 16 s.
Either way a server has one session for each participant, so one token serves at most as many devices as the cell has servers. No rule can stop a listener from passing the audio on.

**Test.** `OneSeatTest.aTicketLetsOnlyOneDeviceHear` and `norCanTheSecondDeviceComeBackWithIt`.
