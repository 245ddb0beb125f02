package com.stagecast.relay.edge.whep;

import com.stagecast.relay.protocol.wire.Frame;
import java.util.List;

/**
 * The frames that may or may not have reached a cohort's players from its owner, when its standby takes over. As packets they could come
 * twice. So they go as redundant audio in the standby's first packet, to the players that take that.
 *
 * @param sure how far the owner had got before it was shut out
 */
record Doubtful(Timeline sure) {
    /**
     * Gives the packet those that lead up to it, cut as the owner cut them. If a take has begun meanwhile it gets none, since the owner
     * may have stamped that differently, and a player would not know its frames again.
     */
    Packet addTo(Packet first, List<Frame> recent, Packer packer, int bundle) {
        Timeline next = first.place();
        List<Frame> upToNext = recent.stream()
                .filter(frame -> sure.isBefore(frame) && !frame.isAfter(next.grant(), next.sequence()))
                .toList();
        if (upToNext.isEmpty() || !upToNext.stream().allMatch(sure::isContinuedBy)) {
            return first;
        }
        List<Frame> frames = upToNext.subList(0, upToNext.size() - 1);
        List<Packet> doubtful = packer.runsOf(frames, bundle).stream()
                .map(run -> new Packet(
                        0,
                        sure.then(run.getFirst()),
                        Packer.payloadOf(run),
                        run.size(),
                        run.stream().mapToLong(Frame::expiresNs).min().orElseThrow()))
                .toList();
        return new Packet(first.index(), next, first.payload(), first.frames(), first.expiresNs(), doubtful);
    }
}
