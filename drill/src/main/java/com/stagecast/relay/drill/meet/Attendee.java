package com.stagecast.relay.drill.meet;

import com.stagecast.relay.drill.hosts.CoreTimes;
import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.meet.CheckIn.State;
import com.stagecast.relay.drill.meet.Notice.Step;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.StartCache;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine that comes to a {@link Meeting}, and plays the part that it is given in each show. */
public final class Attendee {
    private static final long CHECK_IN_EVERY_NS = 400 * Timing.MS;
    private static final long IN_A_SHOW_EVERY_NS = 2 * Timing.SECOND;

    private final List<Path> planFolders;
    private final List<Plan> plans;
    private final String address;
    private final Path work;
    private final Consumer<String> progress;
    private final CoreTimes atArrival = CoreTimes.read();
    private int round;
    private @Nullable Speed speed;
    private @Nullable HostProcess part;
    private byte @Nullable [] records;
    private boolean hasDelivered;
    private boolean hasBegunCache;

    /** {@code address} is the one at which the other machines reach this one. */
    public Attendee(List<Path> planFolders, List<Plan> plans, InetAddress address, Path work, Consumer<String> progress)
            throws IOException {
        this.planFolders = planFolders;
        this.plans = plans;
        this.address = address.getHostAddress();
        this.work = work;
        this.progress = progress;
    }

    /** Returns when the meeting is over, and throws if it ends early or stops answering. */
    public void attend(InetSocketAddress meeting, long patienceMs) throws IOException {
        try {
            for (Notice notice = checkIn(meeting, patienceMs); ; notice = checkIn(meeting, patienceMs)) {
                if (notice.step() == Step.DISMISS) {
                    if (notice.reason().isEmpty()) {
                        return;
                    }
                    throw new IOException(notice.reason());
                }
                follow(notice);
            }
        } finally {
            leavePart();
        }
    }

    private Notice checkIn(InetSocketAddress meeting, long patienceMs) throws IOException {
        long giveUpNs = System.nanoTime() + patienceMs * Timing.MS + (part == null ? 0 : part.timeLeftNs());
        CheckIn checkIn = new CheckIn(
                Series.fingerprint(plans),
                address,
                round,
                part == null ? State.FREE : part.state(),
                part == null ? "" : part.detail(),
                speed,
                records);
        while (true) {
            try {
                Notice notice = Messages.exchange(meeting, checkIn);
                hasDelivered |= records != null;
                records = null;
                return notice;
            } catch (IOException e) {
                if (System.nanoTime() > giveUpNs) {
                    throw new IOException("the meeting at " + meeting + " does not answer: " + e.getMessage(), e);
                }
                LockSupport.parkNanos(CHECK_IN_EVERY_NS);
            }
        }
    }

    private void follow(Notice notice) throws IOException {
        if (notice.round() != round) {
            leavePart();
            round = notice.round();
            speed = null;
            hasDelivered = false;
        }
        if (notice.step() == Step.GATHER && speed == null) {
            speed = Speed.measure(atArrival);
            if (!hasBegunCache) {
                hasBegunCache = true;
                StartCache.ofLauncher().ifPresent(cache -> Thread.startVirtualThread(() -> make(cache)));
            }
        } else if (part == null && notice.cast().containsValue(address)) {
            part = new HostProcess(planFolders.get(notice.show()), plans.get(notice.show()), notice, address, work);
            progress.accept("Playing " + part);
        } else if (part != null && notice.step() == Step.COLLECT && !hasDelivered) {
            records = part.end();
        } else {
            if (part != null && notice.step() == Step.PLAY) {
                part.start();
            }
            boolean isMidShow = part != null && part.timeLeftNs() > Plan.LINGER_NS + IN_A_SHOW_EVERY_NS;
            LockSupport.parkNanos(isMidShow ? IN_A_SHOW_EVERY_NS : CHECK_IN_EVERY_NS);
        }
    }

    /** Every machine makes it while the first show's nodes wait for theirs, since any may get nodes in a later show. */
    private void make(StartCache cache) {
        try {
            cache.make(Jvm.LOADED);
        } catch (IOException e) {
            progress.accept("No start cache could be made: " + e.getMessage());
        }
    }

    private void leavePart() {
        if (part != null) {
            part.stop();
            part = null;
        }
    }
}
