package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * The servers behind a listener's own: its standby, and the spare, which it only knows of. The standby is replaced when
 * the server names another, when it is used, or by the spare in a silence. Its successor is the <i>next</i> meanwhile.
 */
final class Backups {
    private @Nullable Line standby;
    private @Nullable Line next;
    private Reply.@Nullable Neighbour spare;
    private boolean nextIsSpare;
    private long nextAnsweredNs;
    private long spareTriedNs;
    private boolean mayStepIn; // for a missing standby, once each time that it is named
    private boolean lacksSpare;
    private String failed = "";
    private long failedId;

    @Nullable
    Line standby() {
        return standby;
    }

    @Nullable
    Line next() {
        return next;
    }

    /** The standby that the server has named last. */
    @Nullable
    Line newest() {
        return next != null && !nextIsSpare ? next : standby;
    }

    boolean hasSpare() {
        return spare != null
                && (standby == null || standby.keys() == null || !spare.name().equals(standby.server()));
    }

    /** Whether the spare is a third server, which has not been tried since the listener's own was last heard in time. */
    boolean hasThird(Line server) {
        return spare != null
                && standby != null
                && next == null
                && !spare.name().equals(standby.server())
                && !spare.name().equals(server.server())
                && spareTriedNs < server.heard.promisedByNs();
    }

    @Nullable
    Address spareAddress() {
        return spare == null ? null : spare.address();
    }

    boolean isTryingSpare() {
        return next != null && nextIsSpare;
    }

    /** The server that has just failed the listener, or empty. */
    String failed() {
        return failed;
    }

    /** Says whether that is news. A second line to the same server is. */
    boolean onFailed(Line line) {
        boolean news = failedId != line.id || !failed.equals(line.server());
        failed = line.server();
        failedId = line.id;
        return news;
    }

    /** A server that is cut off knows of none, and then the last is still the best guess. */
    void onSpareNamed(Reply.@Nullable Neighbour named) {
        spare = named == null ? spare : named;
        mayStepIn |= named != null;
    }

    /** Takes a line that has been dialled, or has answered. The standby that there is stays until {@link #settle} says. */
    void add(Line line, boolean isSpare, long nowNs) {
        failed = line.keys() != null ? "" : failed;
        if (line == standby) {
            return;
        } else if (line != next) {
            if (isSpare && standby != null && newest() != standby) {
                makeRoomForSpare(standby, nowNs);
            }
            Line.hangUp(next);
            next = line;
            nextIsSpare = isSpare;
        }
        nextAnsweredNs = line.keys() != null ? nowNs : Long.MAX_VALUE;
        // One server keeps only one session.
        if (standby == null || standby.server().equals(line.server()) || (!nextIsSpare && standby.keys() == null)) {
            promote();
        } else if (nextIsSpare && line.keys() != null && standby.owesAnswer(nowNs) && !standby.isInDoubt(nowNs)) {
            standby.pingAfresh(); // the last may have been lost on our own link, which is now back
        }
    }

    /**
     * Lets the next replace a standby that is not playing. While the server is silent, both are asked and the first to
     * play stays. A spare that was dialled for nothing is left.
     */
    void settle(@Nullable Line server, long nowNs) {
        replaceUsedSpare(nowNs);
        if (next == null || standby == null) {
            return;
        }
        boolean hearsServer = plays(server, nowNs);
        if (nextIsSpare && (hearsServer || plays(standby, nowNs))) {
            next.callOff(nowNs);
        }
        if (plays(standby, nowNs)) {
            return;
        }
        boolean answered = next.keys() != null;
        boolean isBetter = answered
                && !next.isInDoubt(nowNs)
                && ((next.isUnasked() && next.heard.isPlaying(nowNs)) || standby.isInDoubt(nowNs));
        if (!hearsServer && !plays(next, nowNs) && nowNs - Timing.MAX_AGE_NS < nextAnsweredNs) {
            next.hurry(
                    server == null ? Long.MAX_VALUE : lastToPlay(server).heard.lastChanceNs(), nowNs);
        } else if (!answered && !next.isInDoubt(nowNs)) {
            return;
        } else if (nextIsSpare && hearsServer && !isBetter) {
            // It is kept while the standby, which was asked in vain, owes the answer to a ping.
            if (!answered || next.isInDoubt(nowNs) || !standby.owesAnswer(nowNs)) {
                Line.hangUp(next);
                next = null;
                if (server != null && !answered && standby.owesAnswer(nowNs)) {
                    server.pingSoon(); // It may have named a successor, which the spare has displaced.
                }
            }
        } else if (answered && (hearsServer || !nextIsSpare)) {
            promote();
        } else if (answered) { // either may be needed yet
            Line other = standby;
            standby = next;
            next = other;
            nextAnsweredNs = other.keys() != null ? nowNs : Long.MAX_VALUE;
        }
    }

    /**
     * When to dial the spare: at once without a standby, or with one that does not answer. And once in a silence, when the
     * standby has been asked in vain or the spare's audio could only just come in time.
     */
    long spareAtNs(Line server) {
        if (spare == null || !hasSpare() || isTryingSpare() || spare.name().equals(server.server())) {
            return Long.MAX_VALUE;
        } else if (standby == null) {
            return mayStepIn ? 0 : Long.MAX_VALUE;
        }
        long silentAtNs = ifUntried(silentAtNs(lastToPlay(server)));
        // A second hello to one server must not race the first, which would end its session.
        long atNs = spare.name().equals(standby.server())
                ? Math.max(silentAtNs, standby.doubtAtNs())
                : Math.min(silentAtNs, ifUntried((next == null ? standby : next).doubtAtNs()));
        if (next == null) {
            return atNs;
        }
        // The spare would replace the next, which may be playing, or may not have had time to answer.
        return Math.max(atNs, Math.max(silentAtNs(next), next.dialedNs + server.rttNs() + Covers.STEADILY_NS));
    }

    Reply.@Nullable Neighbour trySpare(long nowNs) {
        spareTriedNs = nowNs;
        mayStepIn &= standby != null;
        return spare;
    }

    /**
     * The server whose absence is to start the spare, or none if it is to play at once. On an unsteady link or in a jam, a
     * silence is usually not the server's fault, so the spare is asked when it answers, if there is time for that.
     */
    String behindForSpare(Line server, boolean jammed, long nowNs) {
        Line last = lastToPlay(server);
        boolean canAskLater =
                last.heard.isUnsteady() && nowNs + last.rttNs() < last.heard.lastChanceNs() + Covers.STEADILY_NS;
        if (standby != null && !plays(last, nowNs) && !jammed && (!canAskLater || standby.isInDoubt(nowNs))) {
            return "";
        }
        return (last.isUnasked() ? server : last).server();
    }

    /** The listener has taken a seat. If that is at its standby, the next takes its place. */
    void onSeated(Line server) {
        if (server != standby) {
            hangUpAll();
            return;
        }
        standby = null;
        promote();
        if (standby != null) {
            standby.pingAfresh(); // it stands by for another server now
        }
    }

    void drop(Line line) {
        if (line == next) {
            next = null;
        } else if (line == standby) {
            standby = null;
            promote();
            failed = line.server();
        }
    }

    void hangUpAll() {
        Line.hangUp(standby);
        Line.hangUp(next);
        standby = null;
        next = null;
        spare = null;
    }

    /** The server may have failed before it could name another, so a standby that starts to play is asked for one. */
    private void replaceUsedSpare(long nowNs) {
        boolean lacked = lacksSpare;
        lacksSpare = spare != null && !hasSpare() && standby != null && standby.heard.isPlaying(nowNs);
        if (standby != null && lacksSpare && !lacked) {
            standby.pingSoon();
        }
    }

    /**
     * The standby has been replaced, perhaps because it is lost, and its successor is slow. If the standby does not answer, it
     * goes in place of the successor. Otherwise it is asked, since it is about to be relied on again.
     */
    private void makeRoomForSpare(Line replaced, long nowNs) {
        if (replaced.isInDoubt(nowNs) && !plays(replaced, nowNs)) {
            promote();
        } else {
            replaced.pingSoon();
        }
    }

    private void promote() {
        failed = isTryingSpare() && standby != null ? standby.server() : failed;
        Line.hangUp(standby);
        standby = next;
        next = null;
    }

    /** When a line's silence is the spare's concern. */
    static long silentAtNs(Line line) {
        long atNs = line.heard.lastChanceNs();
        if (line.heard.isUnsteady()) { // the spare is asked only once it has answered
            atNs = Math.min(atNs, Math.max(line.heard.knockAtNs(), atNs - line.rttNs()));
        }
        return Math.min(atNs, line.heard.promisedByNs() + line.rttNs() + Reception.FLAW_NS);
    }

    private static boolean plays(@Nullable Line line, long nowNs) {
        return line != null && line.heard.isSound(nowNs) && nowNs < silentAtNs(line);
    }

    private long ifUntried(long atNs) {
        return atNs > spareTriedNs ? atNs : Long.MAX_VALUE;
    }

    private Line lastToPlay(Line server) {
        return standby != null && standby.heard.lastChanceNs() > server.heard.lastChanceNs() ? standby : server;
    }
}
