package com.stagecast.relay.core.census;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The regions in which a room's people are.
 *
 * @param onAir of the floor's holder, or of the stage's voices
 * @param speakers of all who are connected as speakers, with or without the floor
 */
public record Whereabouts(List<String> onAir, List<String> speakers, List<String> listeners) {
    /** As many as fit in a datagram, whatever their names. */
    public static final int MOST_REGIONS = 16;

    private static final int ON_AIR = 1;
    private static final int SPEAKS = 2;
    private static final int LISTENS = 4;

    public List<String> regions() {
        return Stream.concat(speakers.stream(), listeners.stream())
                .distinct()
                .sorted()
                .toList();
    }

    public void write(Writer out) {
        out.list(
                regions(),
                (to, region) -> to.text(region)
                        .u8((onAir.contains(region) ? ON_AIR : 0)
                                | (speakers.contains(region) ? SPEAKS : 0)
                                | (listeners.contains(region) ? LISTENS : 0)));
    }

    public static Whereabouts read(Reader in) {
        List<Map.Entry<String, Integer>> regions = in.list(from -> Map.entry(from.text(), from.u8()));
        return new Whereabouts(having(ON_AIR, regions), having(SPEAKS, regions), having(LISTENS, regions));
    }

    private static List<String> having(int flag, List<Map.Entry<String, Integer>> regions) {
        return regions.stream()
                .filter(each -> (each.getValue() & flag) != 0)
                .map(Map.Entry::getKey)
                .toList();
    }
}
