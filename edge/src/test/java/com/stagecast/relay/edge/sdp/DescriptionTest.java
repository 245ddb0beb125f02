package com.stagecast.relay.edge.sdp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.protocol.env.Address;
import java.util.List;
import java.util.OptionalInt;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class DescriptionTest {
    /** In the shape of OBS's: the transport on the session, Opus in capitals, and video beside it. */
    private static final String OBS = """
            v=0
            o=rtc 3767197920 0 IN IP4 127.0.0.1
            s=-
            t=0 0
            a=group:BUNDLE 0 1
            a=group:LS 0 1
            a=setup:actpass
            a=ice-ufrag:Ab3d
            a=ice-pwd:u9rXpT0v1L2m3N4o5P6q7R
            a=ice-options:ice2,trickle
            a=fingerprint:sha-256 %s
            m=audio 50000 UDP/TLS/RTP/SAVPF 111
            a=mid:0
            a=sendonly
            a=rtcp-mux
            a=rtpmap:111 OPUS/48000/2
            m=video 50000 UDP/TLS/RTP/SAVPF 96
            a=mid:1
            a=sendonly
            a=rtpmap:96 H264/90000
            a=fmtp:96 profile-level-id=42e01f;packetization-mode=1
            """.formatted("AB:".repeat(31) + "AB").replace("\n", "\r\n");

    private static final Answer ANSWER = new Answer(
            new IceCredentials(1, "ourpasswordourpassword", "", ""),
            new byte[32],
            List.of(Address.ipv4(0x7f000001, 7405)),
            OptionalInt.empty());

    @Test
    void acceptsTheVideoThatObsOffers() throws SdpException {
        Description offer = new Description(OBS);

        assertThat(offer.payloadType()).isEqualTo(111);
        assertThat(ANSWER.to(offer))
                .contains("a=group:BUNDLE 0 1\r\n", "a=setup:passive", "127.0.0.1 7405 typ host")
                .contains("m=video 9 UDP/TLS/RTP/SAVPF 96", "a=recvonly\r\na=rtpmap:96 H264/90000");
    }

    @Test
    void asksAnEncoderForTheBitrateThatAClusterIsSizedBy() throws SdpException {
        assertThat(ANSWER.to(new Description(OBS))).contains(";maxaveragebitrate=32000\r\n");
    }

    @Test
    void startsTheHandshakeForAPeerThatWillNot() throws SdpException {
        assertThat(ANSWER.to(new Description(OBS.replace("actpass", "passive"))))
                .contains("a=setup:active");
    }

    @Test
    void refusesADataChannelAndLeavesItOutOfTheBundle() throws SdpException {
        Description offer = new Description(OBS + "m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\na=mid:2\r\n");

        assertThat(ANSWER.to(offer)).contains("a=group:BUNDLE 0 1\r\n", "m=application 0 ");
    }

    @Test
    void leavesDisabledSectionsDisabledWhereverTheyStand() throws SdpException {
        String disabled = "m=audio 0 UDP/TLS/RTP/SAVPF 109\r\na=rtpmap:109 opus/48000/2\r\n";
        Description offer =
                new Description(OBS.replace("m=audio", disabled + "m=audio").replace("m=video 50000", "m=video 0"));

        assertThat(offer.payloadType()).isEqualTo(111);
        assertThat(offer.repeatsAKind()).isFalse();
        assertThat(ANSWER.to(offer))
                .containsSubsequence("a=group:BUNDLE 0\r\n", "m=audio 0 ", "m=audio 9 ", "m=video 0 ");
    }

    @Test
    void aSectionThatIsOnlyBundledIsNotDisabled() throws SdpException {
        String offer = OBS.replace("m=video 50000", "m=video 0") + "a=bundle-only\r\n";

        assertThat(ANSWER.to(new Description(offer))).contains("a=group:BUNDLE 0 1\r\n", "m=video 9 ");
    }

    @Test
    void answersVideoThatIsNotSentWithInactive() throws SdpException {
        for (String direction : List.of("inactive", "recvonly")) {
            String offer = OBS.replace("a=mid:1\r\na=sendonly", "a=mid:1\r\na=" + direction);

            assertThat(ANSWER.to(new Description(offer))).contains("a=inactive\r\na=rtpmap:96 H264/90000");
        }
    }

    @Test
    void aSectionsDirectionOverridesTheSessions() throws SdpException {
        assertThat(new Description(OBS.replace("t=0 0", "t=0 0\r\na=inactive")).sendsAudio())
                .isTrue();
    }

    @Test
    void saysWhatAnOfferLacks() {
        assertThatThrownBy(() -> new Description(OBS.replace("OPUS", "PCMU"))).hasMessageContaining("opus");
        assertThatThrownBy(() -> new Description(OBS.replace("ice-pwd", "x"))).hasMessageContaining("ice-pwd");
        assertThatThrownBy(() -> new Description(OBS.replace("sha-256", "md5"))).hasMessageContaining("fingerprint");
    }

    @Property(seed = "1", tries = 3000)
    void aDamagedOfferIsRefusedOrGetsAWellFormedAnswer(
            @ForAll @IntRange(max = 540) int at,
            @ForAll @IntRange(max = 12) int cut,
            @ForAll @StringLength(max = 6) @Chars({'\r', '\n', ' ', ':', '=', 'm', 'a', '9', 'é'}) String inserted) {
        String answer;
        try {
            String damaged = OBS.substring(0, at) + inserted + OBS.substring(Math.min(OBS.length(), at + cut));
            answer = ANSWER.to(new Description(damaged));
        } catch (SdpException refused) {
            assertThat(refused).hasMessageMatching(".+");
            return;
        }
        assertThat(answer.lines()).allMatch(line -> line.matches("[vostacm]=.+"));
    }
}
