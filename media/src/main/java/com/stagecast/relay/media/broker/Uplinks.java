package com.stagecast.relay.media.broker;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/** Passes the live source's frames to the gate, once each, and asks the speaker again for those that were lost. */
final class Uplinks {
    /** No voice has this id. */
    static final long FOR_LISTENERS = 0;

    /** More frames than this in a row are not a hole to repair: most would be too old. */
    private static final int LONGEST_HOLE = 64;

    private final Env env;
    private final Gate gate;

    private final FrameBuffer frame = new FrameBuffer();

    interface Gate {
        /** Forwards a frame if its speaker may be heard, and says whether it did. */
        boolean admit(long room, String speaker, FrameBuffer frame, long forVoice);

        /** A frame of this connection has just been admitted, so its {@link Flow} may be opened. */
        void offerFlow(Connection connection, FrameBuffer frame);
    }

    Uplinks(Env env, Gate gate) {
        this.env = env;
        this.gate = gate;
    }

    static void askAgain(Env env, Connection connection, long first, long last) {
        if (first <= last && last - first < LONGEST_HOLE) {
            connection.session.send(
                    env, SpeakMessage.MISSING.start(new Writer()).varint(first).varint(last));
        }
    }

    /** Takes a mixer's mix for one voice. */
    void onMixFor(long voice, Connection connection, Reader in, long now) {
        Microphone microphone = connection.microphone;
        if (!microphone.speaker.equals(Names.STAGE) || voice == FOR_LISTENERS) {
            throw new MalformedException("only a mixer sends to a voice");
        }
        if (microphone.isLive(connection)) {
            read(connection, in, now);
            gate.admit(microphone.room, microphone.speaker, frame, voice);
        }
    }

    void onFrames(Connection connection, Reader in, long now) {
        Microphone microphone = connection.microphone;
        if (!microphone.isLive(connection) || microphone.mustWait(connection, now)) {
            env.counters().dropped("replaced_source").increment();
            while (in.remaining() > 0) { // they show when an application that has made way is in time again
                read(connection, in, now);
                connection.onFrame(frame, now);
            }
            return;
        }
        microphone.closeFlowsBeside(connection);
        boolean endsAdmitted = false;
        while (in.remaining() > 0) {
            endsAdmitted = false;
            read(connection, in, now);
            if (!microphone.isNew(frame) || !connection.spend(now)) {
                continue;
            }
            if (!microphone.numbering.isPlausible(frame.sequence())) {
                throw new MalformedException("a sequence would leave its speaker no numbers");
            }
            connection.onFrame(frame, now);
            if (!microphone.speaker.equals(Names.STAGE)) {
                frame.eraseTalking();
            }
            if (gate.admit(microphone.room, microphone.speaker, frame, FOR_LISTENERS)) {
                if (!frame.startsTake() && !connection.flow.wasShed) {
                    askAgain(env, connection, microphone.nextDue(), frame.sequence() - 1);
                }
                microphone.onAdmitted(frame);
                if (microphone.isMixed) {
                    microphone.usualAge.add(now - frame.captureNs());
                }
                connection.flow.wasShed = false;
                endsAdmitted = true;
            } else {
                microphone.onRefused(frame);
            }
        }
        // Sources that may share the air are weighed against each other frame by frame.
        if (endsAdmitted && microphone.isSoleApplication(connection)) {
            gate.offerFlow(connection, frame);
        }
    }

    private void read(Connection connection, Reader in, long now) {
        frame.read(in, connection.clock, now).shiftCapture(connection.wall.creditNs(), now);
        connection.statesLevels |= frame.brokerEpoch() != Track.NO_LEVEL;
    }
}
