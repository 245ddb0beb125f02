package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.secure.Session;
import java.util.Random;

/** A native listener, as far as sending to it goes. */
public abstract class Recipient extends MemberWave.Member<Recipient> {
    boolean countedAsStandby;

    /** The {@link Wave#startedNs} of the cover in which it has last asked in vain. */
    long askedInVainNs;

    private final Session session;
    private final long tagHigh;
    private final long tagLow;

    protected Recipient(Session session, Random random) {
        this.session = session;
        tagHigh = random.nextLong();
        tagLow = random.nextLong();
    }

    /** Whether its seat is on another server. */
    protected abstract boolean isStandby();

    /** Its {@link Interests}. */
    protected int interests() {
        return Interests.NONE;
    }

    /** Whether its link has shown that it has no room for messages beside the audio. */
    protected boolean isBarred() {
        return false;
    }

    public final Session session() {
        return session;
    }

    /** What the listener needs to open its audio. */
    public final AudioKeys keys(byte[] roomKey) {
        return new AudioKeys(roomKey, tagHigh, tagLow);
    }

    public final void moveTo(Address address) {
        session.moveTo(address);
        recount();
    }

    /** Call it when {@link #isStandby} may have changed. */
    protected final void recount() {
        if (wave != null) {
            wave.onChanged(this);
        }
    }

    final Recipients copyTo(Recipients recipients, int index) {
        return recipients.set(index, session, tagHigh, tagLow);
    }
}
