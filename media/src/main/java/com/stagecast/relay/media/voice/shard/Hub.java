package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.function.Consumer;

/** What connections ask of the hub before they have a seat. Each call is mailed to its thread. */
public interface Hub {
    /**
     * A hello that has been opened. The hub ends it by mailing the connection a seat or a refusal.
     *
     * @param onChecked for the connection's thread: takes whether the token was genuine
     */
    record Applicant(Connection connection, Address address, Takes takes, int interests, Consumer<Boolean> onChecked) {}

    void join(Applicant applicant, JoinRequest request, long begunNs);

    /** Takes the contents of a ticket that an app had saved. */
    void restore(Applicant applicant, byte[] ticket, long begunNs);

    /** Takes the contents of the applicant's ticket, and the name of its own server. */
    void standBy(Applicant applicant, byte[] ticket, String itsServer);

    /** A question for the door, whose type and nonce have been read. */
    void ask(Address from, int type, long nonce, Reader question);
}
