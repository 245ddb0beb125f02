package com.stagecast.relay.edge.rtp;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.edge.rtp.SrtpKey.Profile;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.Provider;
import java.security.Security;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.lifecycle.BeforeTry;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SrtpTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] HEADER = HEX.parseHex("800f1234decafbadcafebabe");
    private static final byte[] PAYLOAD = HEX.parseHex("ab".repeat(16));

    private static final Provider JDK = Security.getProvider("SunJCE");
    private static final Provider BORING_SSL = Conscrypt.newProvider();

    /** A cipher refuses to seal twice running under one key and nonce, so each case gets a new one. */
    @BeforeEach
    @BeforeTry
    void useBoringSsl() {
        GcmCiphers.use(BORING_SSL);
    }

    @Test
    void sealsWithAesCmAsLibsrtpDoes() {
        assertThat(HEX.formatHex(seal(key(Profile.AES_128_CM_SHA1_80), 0x1234)))
                .endsWith("4e55dc4ce79978d88ca4d215949d2402b78d6acc99ea179b8dbb");
    }

    @Test
    void sealsWithGcmAsLibsrtpDoes() {
        assertThat(HEX.formatHex(seal(key(Profile.AES_128_GCM), 0x1234)))
                .endsWith("c5002ede04cfdd2eb91159e0880aa06ed2976826f796b201df3131a127e8a392");
    }

    @ParameterizedTest
    @CsvSource({
        "AES_128_CM_SHA1_80, 7128035be487b9bdbef89041f977a5a880000001993e08cd54d6c1230798",
        "AES_128_GCM, c98b8b5df0392a55852b6c21ac8e7025c52c6fbea2b3b446ea31123ba88ce61e80000001"
    })
    void sealsAndOpensReportsAsLibsrtpDoes(Profile profile, String sealedEnd) {
        byte[] report = HEX.parseHex("81c8000bcafebabe" + HEX.formatHex(PAYLOAD));
        Srtp srtcp = Srtp.forReports(key(profile));
        byte[] sealed = srtcp.sealReport(report, 1).toBytes();

        assertThat(HEX.formatHex(sealed)).isEqualTo("81c8000bcafebabe" + sealedEnd);
        assertThat(srtcp.openReport(sealed, sealed.length)).isEqualTo(report);
        sealed[10] ^= 1;
        assertThat(srtcp.openReport(sealed, sealed.length)).isNull();
    }

    @Property(seed = "1", tries = 300)
    void opensOnlyWhatWasSealedUnderThatIndex(
            @ForAll Profile profile,
            @ForAll @LongRange(max = 1L << 47) long index,
            @ForAll @IntRange(max = 37) int at) {
        byte[] packet = seal(key(profile), index);
        Srtp receiver = new Srtp(key(profile));

        assertThat(receiver.open(packet, RtpHeader.BYTES, packet.length, index)).isEqualTo(PAYLOAD);
        assertThat(receiver.open(packet, RtpHeader.BYTES, packet.length, index + 65_536))
                .isNull();
        assertThat(receiver.open(packet, RtpHeader.BYTES, at, index)).isNull();
        packet[at] ^= 1;
        assertThat(receiver.open(packet, RtpHeader.BYTES, packet.length, index)).isNull();
        packet[at] ^= 1;
        assertThat(receiver.open(packet, RtpHeader.BYTES, packet.length, index)).isEqualTo(PAYLOAD);
    }

    @Property(seed = "1", tries = 2000)
    void theJdkAndBoringSslOpenWhatTheOtherSealsAtAnyLength(
            @ForAll boolean jdkSeals,
            @ForAll @Size(16) byte[] secret,
            @ForAll @Size(min = 12, max = 50) byte[] header,
            @ForAll @Size(max = 1100) byte[] payload) {
        SrtpKey key = new SrtpKey(Profile.AES_128_GCM, secret, new byte[12]);
        Writer packet = new Writer().raw(header);
        GcmCiphers.use(jdkSeals ? JDK : BORING_SSL);
        new Srtp(key).seal(packet, payload, 7);
        GcmCiphers.use(jdkSeals ? BORING_SSL : JDK);

        assertThat(new Srtp(key).open(packet.array(), header.length, packet.length(), 7))
                .isEqualTo(payload);
    }

    @Test
    void refusesToSealUnderAnIndexAgain() {
        Srtp srtp = new Srtp(key(Profile.AES_128_GCM));
        srtp.seal(new Writer().raw(HEADER), PAYLOAD, 7);

        assertThatThrownBy(() -> srtp.seal(new Writer().raw(HEADER), PAYLOAD, 7))
                .hasMessageContaining("index 7");
    }

    @Property(seed = "1", tries = 5000)
    boolean anyRtpPacketIsRefusedOrLastsAsLongAsOpusCan(@ForAll @Size(min = 1, max = 60) byte[] bytes) {
        bytes[0] = (byte) (0x80 | (bytes[0] & 0x31));
        try {
            Reader in = new Reader(bytes);
            int durationUs = Opus.durationUs(RtpHeader.read(in).withoutPadding(in.raw(in.remaining())));
            return durationUs >= 2500 && durationUs <= 120_000 && durationUs % 2500 == 0;
        } catch (MalformedException refused) {
            return true;
        }
    }

    @Test
    void skipsExtensionsAndPadding() {
        Reader in = new Reader(HEX.parseHex("b06f00010000000200000003" + "bede000110ff0000" + "fc0102" + "000003"));

        assertThat(RtpHeader.read(in).withoutPadding(in.raw(in.remaining()))).isEqualTo(HEX.parseHex("fc0102"));
    }

    private static SrtpKey key(Profile profile) {
        return profile == Profile.AES_128_GCM
                ? new SrtpKey(
                        profile,
                        HEX.parseHex("000102030405060708090a0b0c0d0e0f"),
                        HEX.parseHex("a0a1a2a3a4a5a6a7a8a9aaab"))
                : new SrtpKey(
                        profile,
                        HEX.parseHex("e1f97a0d3e018be0d64fa32c06de4139"),
                        HEX.parseHex("0ec675ad498afeebb6960b3aabe6"));
    }

    private static byte[] seal(SrtpKey key, long index) {
        Writer packet = new Writer().raw(HEADER);
        new Srtp(key).seal(packet, PAYLOAD, index);
        return packet.toBytes();
    }
}
