package com.stagecast.relay.system.upgrade;

import com.stagecast.relay.drill.rig.sim.GuestBuild;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.protocol.wire.Timing;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** This build with a flaw, which shows once a node has run for a moment. It has the node's real keys and links. */
final class BadBuild implements Build {
    private static final long WELL_FOR_NS = Timing.SECOND;

    private final Flaw flaw;
    private long lies;

    enum Flaw {
        /** Its process ends, and is restarted. The test does both. */
        CRASHES,
        /** Its thread stops for good, and its ports stay open. */
        HANGS,
        /** It sends damaged copies of its messages, and often not the true ones. */
        GARBLES,
        /** It sends well-formed messages of every kind, about real rooms and nodes. */
        LIES,
        /** It sends each of its messages 300 times. */
        FLOODS
    }

    BadBuild(Flaw flaw) {
        this.flaw = flaw;
    }

    /** How many messages its nodes have sent that a good build would not. */
    long lies() {
        return lies;
    }

    @Override
    public Life start(Site site) {
        Flawed flawed = new Flawed(site.host());
        Host host = (Host) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, flawed);
        Life life = new GuestBuild()
                .start(new Site(
                        site.name(),
                        site.cluster(),
                        site.clusterKey(),
                        site.tokenKeys(),
                        site.shards(),
                        host,
                        site.spawner(),
                        site.log(),
                        site.disks()));
        flawed.liar = new Liar(life.role(), site.host());
        return life;
    }

    private final class Flawed implements InvocationHandler {
        private final Host host;
        private final long badFromNs;
        private Liar liar;
        private boolean isLying;

        Flawed(Host host) {
            this.host = host;
            badFromNs = host.nowNs() + WELL_FOR_NS;
        }

        @Override
        @SuppressWarnings("unchecked") // as Host declares them
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().equals("run")) {
                run((BiConsumer<InetSocketAddress, byte[]>) arguments[0], (LongSupplier) arguments[1]);
                return null;
            }
            if (method.getName().equals("send") && !letsOut(Arrays.copyOf((byte[]) arguments[1], (int) arguments[2]))) {
                return null;
            }
            try {
                return method.invoke(host, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }

        private void run(BiConsumer<InetSocketAddress, byte[]> onDatagram, LongSupplier onTick) {
            host.run(
                    (from, datagram) -> {
                        if (!shows(Flaw.HANGS)) {
                            onDatagram.accept(from, datagram);
                        }
                    },
                    () -> shows(Flaw.HANGS) ? Long.MAX_VALUE : Math.min(onTick.getAsLong(), lie()));
        }

        private boolean letsOut(byte[] datagram) {
            if (isLying) {
                lies++;
            } else if (shows(Flaw.GARBLES)) {
                return !liar.garble(datagram) || host.random().nextBoolean();
            } else if (shows(Flaw.FLOODS)) {
                liar.repeat(datagram, 300);
            } else if (shows(Flaw.LIES)) {
                liar.learn(datagram);
            }
            return !shows(Flaw.HANGS);
        }

        private long lie() {
            if (shows(Flaw.LIES)) {
                liar.invent();
            }
            isLying = true;
            liar.send();
            isLying = false;
            return host.nowNs() + Liar.INVENTS_EVERY_NS;
        }

        private boolean shows(Flaw which) {
            return flaw == which && host.nowNs() >= badFromNs;
        }
    }
}
