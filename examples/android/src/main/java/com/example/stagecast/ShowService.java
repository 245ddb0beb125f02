package com.example.stagecast;

import com.stagecast.relay.android.RoomService;

public final class ShowService extends RoomService {
    @Override
    protected String relayUrl() {
        return Settings.load(this).relayUrl();
    }

    /** A real app asks its backend here, and may block while it does. */
    @Override
    protected String fetchToken(String room) {
        return Settings.load(this).token();
    }
}
