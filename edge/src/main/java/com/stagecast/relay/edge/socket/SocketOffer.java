package com.stagecast.relay.edge.socket;

import com.stagecast.relay.edge.http.Signalling;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import io.netty.channel.Channel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A WHEP offer that comes in a socket's first text, after the token. The socket then follows the session, so a browser
 * needs one TLS connection where a POST and a socket would take two.
 */
final class SocketOffer implements BrowserSocket.Opener {
    private final Sockets sockets;
    private final Signalling.Openers openers;
    private final Resources resources;
    private final Address from;
    private @Nullable Description unsubmitted;
    private String problem = "the offer must receive audio";

    SocketOffer(Sockets sockets, Signalling.Openers openers, Resources resources, Address from) {
        this.sockets = sockets;
        this.openers = openers;
        this.resources = resources;
        this.from = from;
    }

    @Override
    public String credentialIn(String firstText) {
        int lineEnd = firstText.indexOf('\n');
        try {
            Description offer = new Description(firstText.substring(lineEnd + 1));
            unsubmitted = offer.receivesAudio() ? offer : null;
        } catch (SdpException e) {
            problem = Objects.requireNonNull(e.getMessage());
        }
        return firstText.substring(0, Math.max(0, lineEnd));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // nothing follows a close
    public void open(String token, Channel channel, Client follower) {
        Description offer = unsubmitted;
        unsubmitted = null;
        if (offer == null) {
            var end = BrowserSocket.end("bad_request", 0, null).put("detail", problem);
            Backlog.insist(channel, BrowserSocket.text(end));
            channel.close();
        } else {
            openers.play(from, token, offer, new Caller(channel, follower, offer.iceFragment()));
        }
    }

    private final class Caller implements Client {
        private final Channel channel;
        private final Client follower;
        private final String iceFragment;
        private Resources.@Nullable Resource resource;

        Caller(Channel channel, Client follower, String iceFragment) {
            this.channel = channel;
            this.follower = follower;
            this.iceFragment = iceFragment;
        }

        @Override
        public void onOpened(Session session, String answer) {
            resource = resources.add(session, iceFragment);
            if (channel.isActive()) {
                var message = BrowserSocket.message("answer").put("sdp", answer).put("session", resource.name());
                Backlog.insist(channel, BrowserSocket.text(message));
                resources.follow(resource.name(), follower);
            } else {
                sockets.env.post(session::close); // nobody will ever have its answer
            }
        }

        @Override
        public void onChanged() {
            if (resource != null) {
                resource.onChanged();
            }
        }

        @Override
        public void onSurvey() {
            if (resource != null) {
                resource.onSurvey();
            }
        }

        @Override
        public void onEnded(@Nullable Reason reason, int retryMs) {
            if (resource != null) {
                resource.onEnded(reason, retryMs);
            } else {
                follower.onEnded(reason == null ? Reason.UNAVAILABLE : reason, retryMs);
            }
        }
    }
}
