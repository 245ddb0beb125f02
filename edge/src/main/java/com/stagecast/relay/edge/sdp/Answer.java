package com.stagecast.relay.edge.sdp;

import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.rtp.AudioLevel;
import com.stagecast.relay.protocol.env.Address;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalInt;

/**
 * Our side of a session: ICE lite, with everything on one transport.
 *
 * @param fingerprint the SHA-256 of our DTLS certificate
 * @param candidates where the client reaches us, the preferred address first
 * @param ssrc the source of the audio that we send, or empty when we receive
 */
public record Answer(IceCredentials ice, byte[] fingerprint, List<Address> candidates, OptionalInt ssrc) {
    /** What encoders are asked for: the 80-byte frames that a cluster is sized by. */
    private static final int SPEECH_BITS_PER_SECOND = 32_000;

    private static final long HOST_PRIORITY = 2130706431;

    /** The text that answers an offer. */
    public String to(Description offer) {
        List<String> mids = new ArrayList<>();
        List<String> media = new ArrayList<>();
        for (int i = 0; i < offer.sections().size(); i++) {
            Section section = offer.sections().get(i);
            boolean isAudio = i == offer.audioIndex();
            boolean taken = isAudio || (section.kind().equals("video") && !section.disabled());
            String format = isAudio ? Integer.toString(offer.payloadType()) : section.firstFormat();
            OptionalInt red = isAudio && ssrc.isPresent() ? offer.redType() : OptionalInt.empty();
            String formats = red.isEmpty() ? format : format + " " + red.getAsInt();
            media.add("m=%s %d %s %s".formatted(section.kind(), taken ? 9 : 0, section.protocol(), formats));
            media.add("c=IN IP4 0.0.0.0");
            section.value("mid").ifPresent(mid -> media.add("a=mid:" + mid));
            if (taken) {
                mids.add(section.value("mid").orElseThrow());
                media.addAll(isAudio ? audio(format) : video(section, format));
                if (isAudio && ssrc.isEmpty() && offer.levelId() != AudioLevel.NO_ID) {
                    media.add("a=extmap:" + offer.levelId() + " " + AudioLevel.URI);
                }
                red.ifPresent(type -> media.addAll(redundancy(type, format)));
                media.addAll(transport(offer.isPassive()));
            }
        }
        return "v=0\r\no=- 0 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-lite\r\na=group:BUNDLE " + String.join(" ", mids)
                + "\r\n" + String.join("\r\n", media) + "\r\n";
    }

    private List<String> audio(String format) {
        String codec = "a=rtpmap:" + format + " opus/48000/2";
        String options = "a=fmtp:" + format + " minptime=10;useinbandfec=1";
        if (ssrc.isEmpty()) {
            return List.of("a=recvonly", codec, options + ";maxaveragebitrate=" + SPEECH_BITS_PER_SECOND);
        }
        String source = "a=ssrc:" + Integer.toUnsignedString(ssrc.getAsInt()) + " cname:" + ice.localFragment();
        return List.of("a=sendonly", codec, options + ";sprop-stereo=1", "a=msid:stagecast voice", source);
    }

    private static List<String> redundancy(int type, String format) {
        return List.of("a=rtpmap:" + type + " red/48000/2", "a=fmtp:" + type + " " + format + "/" + format);
    }

    /** OBS gives up if its video is refused, so video is accepted, and then dropped on arrival. */
    private List<String> video(Section section, String format) {
        List<String> lines = new ArrayList<>(List.of(ssrc.isEmpty() && section.sends() ? "a=recvonly" : "a=inactive"));
        for (String name : List.of("rtpmap", "fmtp")) {
            section.values(name)
                    .filter(value -> value.startsWith(format + " "))
                    .forEach(value -> lines.add("a=" + name + ":" + value));
        }
        return lines;
    }

    private List<String> transport(boolean active) {
        List<String> lines = new ArrayList<>(List.of(
                "a=rtcp-mux",
                "a=rtcp-mux-only",
                "a=ice-ufrag:" + ice.localFragment(),
                "a=ice-pwd:" + ice.localPassword(),
                "a=fingerprint:sha-256 "
                        + HexFormat.ofDelimiter(":").withUpperCase().formatHex(fingerprint),
                active ? "a=setup:active" : "a=setup:passive"));
        for (int i = 0; i < candidates.size(); i++) {
            InetAddress ip = candidates.get(i).toSocketAddress().getAddress();
            lines.add("a=candidate:%d 1 udp %d %s %d typ host"
                    .formatted(
                            i + 1,
                            HOST_PRIORITY >> i,
                            ip.getHostAddress(),
                            candidates.get(i).port()));
        }
        lines.add("a=end-of-candidates");
        return lines;
    }
}
