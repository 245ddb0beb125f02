package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.server.config.Table;

/** Something that befalls a share of the clients, for a time. */
public record Episode(double share, Draw forS) {
    static Episode read(Table in) {
        if (!in.keys().isEmpty()) {
            in.require("share", "for_s");
        }
        return new Episode(in.share("share"), Draw.read(in, "for_s"));
    }
}
