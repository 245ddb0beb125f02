package com.example.stagecast;

import com.stagecast.relay.android.RoomService;
import com.stagecast.relay.player.MessageEvents;
import com.stagecast.relay.protocol.message.RoomMessage;
import java.util.function.Consumer;

public final class ShowService extends RoomService {
    /** Set by the screen while it shows. */
    static Consumer<String> captions = text -> {};

    @Override
    protected String relayUrl() {
        return Settings.load(this).relayUrl();
    }

    /** A real app asks its backend here, and may block while it does. */
    @Override
    protected String fetchToken(String room) {
        return Settings.load(this).token();
    }

    @Override
    protected MessageEvents messageEvents() {
        return new MessageEvents() {
            @Override
            public boolean wantsMessages() {
                return true;
            }

            @Override
            public void onMessage(RoomMessage message) {
                if (message.topic().equals("caption")) {
                    captions.accept(message.text());
                }
            }
        };
    }
}
