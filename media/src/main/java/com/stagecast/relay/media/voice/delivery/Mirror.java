package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A shard's copy of one room's audio. The hub makes it, and from then on only mails it news. It opens at its first use, so
 * it does not matter whether that is by a frame or by a listener, which come in different mailboxes.
 */
public final class Mirror extends Timetable.Entry implements RoomAudio {
    private final Home home;
    private final Broadcast broadcast;
    private final List<Kept> kept = new ArrayList<>();
    private State state = State.MADE;
    private boolean feedAlive;
    private boolean isFed; // whether it is in its home's list

    private enum State {
        MADE,
        OPEN,
        CLOSED
    }

    private record Kept(FrameBuffer frame, long addedNs) {}

    /** A shard, as the place of its mirrors. */
    public static final class Home {
        private final Env env;
        private final Sender sender;
        private final Mailbox audio;
        private final Mailbox replies;
        private final Timetable<Mirror> timetable =
                new Timetable<>((mirror, _, nowNs) -> mirror.broadcast.onTick(mirror.feedAlive, nowNs));
        private final List<Mirror> fed = new ArrayList<>();

        public Home(Env env, Sender sender, Mailbox audio, Mailbox replies) {
            this.env = env;
            this.sender = sender;
            this.audio = audio;
            this.replies = replies;
        }

        /**
         * For the hub's thread, which must not touch the mirror: that is in this shard's cache. Nobody may change the frame from now on, since all of the
         * room's mirrors keep it.
         */
        public void sendFrame(Mirror to, FrameBuffer frame, long mergedNs) {
            audio.offer(() -> to.onFrame(frame, mergedNs));
        }

        public void onTick(long nowNs) {
            timetable.onTick(nowNs);
        }

        /**
         * Call it when no wave is queued. It returns when the next room is due. A room that has had a frame is looked at now, while
         * it is in the cache. Else the timer that guards its bundles would wake this thread just before the next frame.
         */
        public long onAllSent(long nowNs) {
            if (fed.isEmpty()) {
                return timetable.onTick(nowNs);
            }
            for (Mirror each : fed) {
                each.isFed = false;
                if (each.state == State.OPEN) {
                    timetable.tendNow(each, nowNs);
                }
            }
            fed.clear();
            return timetable.onTickEarly(nowNs);
        }
    }

    /** For the hub's thread, as are the methods that send. It starts with the frames that the original keeps. */
    public Mirror(Home home, Broadcast original, Random random) {
        this.home = home;
        broadcast = new Broadcast(home.sender, random);
        broadcast.backlog.shareFrames();
        original.backlog.shareFrames();
        broadcast.speaker = original.speaker;
        broadcast.setBoard(original.board());
        feedAlive = original.isFeedAlive();
        Backlog backlog = original.backlog;
        for (long index = backlog.start(); index < backlog.end(); index++) {
            kept.add(new Kept(backlog.get(index), backlog.addedNs(index)));
        }
    }

    /** Frames are waiting behind a hole. */
    public void sendFramesHeld(long nowNs) {
        home.audio.offer(() -> broadcast.onFramesHeld(nowNs));
    }

    /** It follows the end of any listener who was removed before, in the same mailbox. */
    public void sendBoard(MessageBoard board) {
        home.replies.offer(() -> broadcast.setBoard(board));
    }

    public void sendStatus(boolean isFeedAlive, SpeakerState speaker) {
        home.audio.send(() -> {
            if (open()) {
                feedAlive = isFeedAlive;
                broadcast.speaker = speaker;
                wake(0);
            }
        });
    }

    /** It follows the end of its last listener, in the same mailbox. */
    public void sendClose() {
        home.replies.send(() -> {
            if (state == State.OPEN) {
                home.timetable.remove(this);
            }
            state = State.CLOSED;
        });
    }

    @Override
    public Broadcast broadcast() {
        open();
        return broadcast;
    }

    @Override
    public void wake(long byNs) {
        home.timetable.wake(this, byNs);
    }

    private void onFrame(FrameBuffer frame, long mergedNs) {
        if (open()) {
            long nowNs = home.env.nowNs();
            home.sender.pace.onWait(nowNs - mergedNs);
            feedAlive = true;
            broadcast.onFrame(frame, nowNs);
            wake(nowNs + Schedule.GRACE_NS);
            if (!isFed) {
                isFed = true;
                home.fed.add(this);
            }
        }
    }

    /** False if it has been closed. */
    private boolean open() {
        if (state == State.MADE) {
            state = State.OPEN;
            home.timetable.add(this);
            SpeakerState speaker = broadcast.speaker;
            kept.forEach(each -> broadcast.onFrame(each.frame(), each.addedNs()));
            kept.clear();
            broadcast.speaker = speaker;
            broadcast.onTick(feedAlive, home.env.nowNs());
        }
        return state == State.OPEN;
    }
}
