package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/** A lane's voters before the catalog version {@code until}. A broker that has not reached it still counts on them. */
public record FormerVoters(Lane lane, List<String> voters, long until) {
    static void write(Writer out, FormerVoters former) {
        out.choice(former.lane).list(former.voters, Writer::text).varint(former.until);
    }

    static FormerVoters read(Reader in) {
        return new FormerVoters(in.choice(Lane.values()), in.list(Reader::text), in.varint());
    }
}
