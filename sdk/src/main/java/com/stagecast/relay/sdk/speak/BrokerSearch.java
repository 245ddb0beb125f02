package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.locate.Locator;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the doors for a room's brokers for as long as the speaker reaches neither. After that the brokers tell it. */
final class BrokerSearch implements Locator.Events {
    private static final long SEARCH_AGAIN_NS = Timing.SECOND;

    private final Env env;
    private final Locator locator;
    private final Found found;
    private final Consumer<Reason> refused;
    private boolean searching;
    private long searchAtNs;

    /** Takes the brokers by lane, null where a slot is vacant. */
    interface Found {
        void onBrokers(@Nullable Address laneA, @Nullable Address laneB);
    }

    BrokerSearch(Env env, Relay relay, String token, Found found, Consumer<Reason> refused) {
        this.env = env;
        this.found = found;
        this.refused = refused;
        locator = new Locator(env, relay, TokenRoom.of(token), this);
    }

    @Override
    public void onBrokers(@Nullable Address laneA, @Nullable Address laneB) {
        searching = false;
        searchAtNs = env.nowNs() + SEARCH_AGAIN_NS;
        found.onBrokers(laneA, laneB);
    }

    @Override
    public void onDelayed(@Nullable Reason reason) {
        if (reason != null) {
            refused.accept(reason);
        }
    }

    List<Address> doors() {
        return locator.someDoors();
    }

    void onDatagram(Address from, int type, long id, Reader datagram) {
        locator.onDatagram(from, type, id, datagram);
    }

    long onTick(boolean needed) {
        if (needed && !searching && env.nowNs() >= searchAtNs) {
            searching = true;
            locator.findBrokers();
        } else if (!needed && searching) {
            searching = false;
            locator.stop();
        }
        return locator.onTick();
    }
}
