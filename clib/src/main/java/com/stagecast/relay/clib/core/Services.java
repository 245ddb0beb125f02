package com.stagecast.relay.clib.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerState;

/** The {@link Host}, in forms that are handy to call. */
final class Services {
    private static final long[] NO_NUMBERS = {};
    private static final byte[] NO_BYTES = {};

    private final Host host;

    Services(Host host) {
        this.host = host;
    }

    long ask(Service service) {
        return host.serve(service, NO_NUMBERS, NO_BYTES, 0);
    }

    long ask(Service service, long... numbers) {
        return host.serve(service, numbers, NO_BYTES, 0);
    }

    long ask(Service service, byte[] bytes, long... numbers) {
        return host.serve(service, numbers, bytes, bytes.length);
    }

    long ask(Service service, String text, long... numbers) {
        return ask(service, text.getBytes(UTF_8), numbers);
    }

    /** The result takes the place of the input. Returns its length. */
    int convert(Service service, byte[] both, int length, long... numbers) {
        return (int) host.serve(service, numbers, both, length);
    }

    boolean transmit(Address to, byte[] datagram, int length) {
        return host.serve(Service.TRANSMIT, new long[] {to.high(), to.low(), to.port()}, datagram, length) != 0;
    }

    void tell(Event event, long number, String text) {
        ask(Service.TELL, text, event.ordinal(), number);
    }

    void tell(ListenerState state, Cause cause) {
        ask(Service.TELL, Event.STATE.ordinal(), state.ordinal(), cause.ordinal());
    }

    /** Its bytes are the sender's name and the topic, each with a zero, and then the data. */
    void tell(RoomMessage message) {
        byte[] name = message.sender().participant().getBytes(UTF_8);
        byte[] topic = message.topic().getBytes(UTF_8);
        ask(
                Service.TELL,
                new Writer()
                        .raw(name)
                        .u8(0)
                        .raw(topic)
                        .u8(0)
                        .raw(message.data())
                        .toBytes(),
                Event.MESSAGE.ordinal(),
                message.sender().grant(),
                message.number(),
                message.sentNs(),
                message.captureNs(),
                message.expiresNs(),
                name.length,
                topic.length * 2L + (message.retain() ? 1 : 0));
    }

    void tellMissed(MessageSender sender, long count) {
        ask(Service.TELL, sender.participant(), Event.MESSAGES_MISSED.ordinal(), sender.grant(), count);
    }

    void tell(Frame frame) {
        ask(
                Service.TELL,
                frame.payload(),
                Event.FRAME.ordinal(),
                frame.grant(),
                frame.sequence(),
                frame.startsTake() ? 1 : 0,
                frame.mediaUs(),
                frame.durationUs(),
                frame.captureNs(),
                frame.expiresNs());
    }
}
