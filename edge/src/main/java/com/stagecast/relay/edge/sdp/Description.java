package com.stagecast.relay.edge.sdp;

import com.stagecast.relay.edge.rtp.AudioLevel;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a WebRTC peer's session description (RFC 8866) says about its Opus audio and its transport. */
public final class Description {
    private static final int MAX_SECTIONS = 8;

    /** Anybody may post an offer, so its cost is bounded. A browser's has under 200 lines, with video. */
    private static final int MAX_LINES = 1000;

    private static final Pattern OPUS = Pattern.compile("(?i)\\d{1,3} opus/48000(/[12])?");
    private static final Pattern RED = Pattern.compile("(?i)\\d{1,3} red/48000(/[12])?");
    private static final Pattern LEVEL = Pattern.compile("([1-9]|1[0-4]) " + AudioLevel.URI + "( .*)?");
    private static final Pattern MAX_PTIME = Pattern.compile("[ ;]maxptime=(\\d+)");
    private static final Pattern SHA_256 = Pattern.compile("(?i)sha-256 [0-9a-f]{2}(:[0-9a-f]{2}){31}");
    private static final Pattern ICE_TEXT = Pattern.compile("[A-Za-z0-9+/=_-]{4,256}");
    private static final Pattern MID = Pattern.compile("[\\w.-]{1,32}");
    private static final Pattern PORT_ZERO = Pattern.compile("0+(/.*)?");

    private final List<Section> sections;
    private final Section audio;
    private final Section transport;
    private final int payloadType;
    private final Takes takes;
    private final String iceFragment;
    private final String icePassword;
    private final byte[] fingerprint;

    public Description(String text) throws SdpException {
        sections = split(text);
        List<Section> enabled =
                sections.stream().filter(section -> !section.disabled()).toList();
        audio = enabled.stream()
                .filter(section -> opusType(section).isPresent())
                .min(Comparator.comparing(section -> !section.sends() && !section.receives()))
                .orElseThrow(() -> new SdpException("the description has no audio section with opus/48000"));
        payloadType = opusType(audio).orElseThrow();
        try {
            takes = TrackWish.parse(audio.value("stagecast-tracks").orElse(null));
        } catch (IllegalArgumentException e) {
            throw new SdpException("a=stagecast-" + e.getMessage());
        }
        for (Section section : sections) {
            if (!section.disabled() || section.value("mid").isPresent()) {
                section.require("mid", MID);
            }
        }
        // Everything is bundled onto the transport of the first section that is in use.
        transport = enabled.getFirst();
        iceFragment = transport.require("ice-ufrag", ICE_TEXT);
        icePassword = transport.require("ice-pwd", ICE_TEXT);
        fingerprint = transport
                .values("fingerprint")
                .filter(SHA_256.asMatchPredicate())
                .map(value -> HexFormat.ofDelimiter(":").parseHex(value.substring("sha-256 ".length())))
                .findFirst()
                .orElseThrow(() -> new SdpException("the description has no sha-256 a=fingerprint"));
    }

    public int payloadType() {
        return payloadType;
    }

    /** The payload type under which the peer takes Opus with redundancy (RFC 2198), if it does. */
    public OptionalInt redType() {
        return audio.values("rtpmap")
                .filter(RED.asMatchPredicate())
                .mapToInt(Description::typeOf)
                .filter(type -> type < 128 && type != payloadType)
                .filter(type -> audio.values("fmtp").anyMatch((type + " " + payloadType + "/" + payloadType)::equals))
                .findFirst();
    }

    /** The most audio that the peer takes in one packet. RFC 7587 makes that 120 ms unless it says otherwise. */
    public int longestPacketUs() {
        Stream<String> options = audio.values("fmtp")
                .filter(value -> value.startsWith(payloadType + " "))
                .flatMap(value -> MAX_PTIME.matcher(value).results().map(found -> found.group(1)));
        return Stream.concat(audio.values("maxptime"), options)
                .filter(value -> value.matches("\\d{1,3}(\\.\\d+)?"))
                .mapToInt(value -> (int) (1000 * Double.parseDouble(value)))
                .reduce(Frame.MAX_DURATION_US, Math::min);
    }

    /** Whether the peer wants to be sent padding while there is no audio, as a sign of life. */
    public boolean takesBeacons() {
        return audio.value("stagecast-beacons").filter("padding"::equals).isPresent();
    }

    /** How the peer wants to hear a stage. */
    public Takes takes() {
        return takes;
    }

    /** The id under which the peer would state its packets' {@link AudioLevel}, or {@link AudioLevel#NO_ID}. */
    public int levelId() {
        return audio.values("extmap")
                .filter(LEVEL.asMatchPredicate())
                .mapToInt(Description::typeOf)
                .findFirst()
                .orElse(AudioLevel.NO_ID);
    }

    public String iceFragment() {
        return iceFragment;
    }

    public String icePassword() {
        return icePassword;
    }

    /** The SHA-256 of the peer's DTLS certificate. */
    public byte[] fingerprint() {
        return fingerprint;
    }

    /** Whether the peer insists on being the DTLS server, as ffmpeg does. */
    public boolean isPassive() {
        return transport.value("setup").orElse("").equals("passive");
    }

    /** Whether it leaves the choice of DTLS roles to the answer, as every browser does. */
    public boolean takesEitherRole() {
        return transport.value("setup").orElse("").equals("actpass");
    }

    public boolean sendsAudio() {
        return audio.sends();
    }

    public boolean receivesAudio() {
        return audio.receives();
    }

    /** Whether it sends two tracks of one kind, of which WHIP forbids us to take only one. */
    public boolean repeatsAKind() {
        List<String> kinds =
                sections.stream().filter(Section::sends).map(Section::kind).toList();
        return Set.copyOf(kinds).size() < kinds.size();
    }

    List<Section> sections() {
        return sections;
    }

    int audioIndex() {
        return sections.indexOf(audio);
    }

    private static Optional<Integer> opusType(Section section) {
        return section.values("rtpmap")
                .filter(OPUS.asMatchPredicate())
                .map(Description::typeOf)
                .filter(type -> section.kind().equals("audio") && type < 128)
                .findFirst();
    }

    private static int typeOf(String rtpmap) {
        return Integer.parseInt(rtpmap.substring(0, rtpmap.indexOf(' ')));
    }

    private static List<Section> split(String text) throws SdpException {
        if (!text.startsWith("v=0")) {
            throw new SdpException("a session description starts with v=0");
        }
        if (text.lines().count() > MAX_LINES) {
            throw new SdpException("the description has more than " + MAX_LINES + " lines");
        }
        String[] parts = text.split("\nm=", -1);
        if (parts.length > 1 + MAX_SECTIONS) {
            throw new SdpException("the description has more than " + MAX_SECTIONS + " media sections");
        }
        List<String> ofSession = attributesOf(parts[0]).toList();
        List<Section> sections = new ArrayList<>();
        for (int i = 1; i < parts.length; i++) {
            List<String> fields =
                    List.of(parts[i].lines().findFirst().orElse("").strip().split(" +", 5));
            if (fields.size() < 4) {
                throw new SdpException("an m= line needs a kind, a port, a protocol and a format");
            }
            List<String> attributes =
                    Stream.concat(attributesOf(parts[i]), ofSession.stream()).toList();
            boolean disabled = PORT_ZERO.matcher(fields.get(1)).matches() && !attributes.contains("bundle-only");
            sections.add(new Section(fields.get(0), disabled, fields.get(2), fields.get(3), attributes));
        }
        return sections;
    }

    private static Stream<String> attributesOf(String part) {
        return part.lines()
                .filter(line -> line.startsWith("a="))
                .map(line -> line.substring(2).strip());
    }
}
