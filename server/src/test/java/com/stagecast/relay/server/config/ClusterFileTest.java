package com.stagecast.relay.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import java.net.InetAddress;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final String FILE = """
            [[node]]
            name = "one"
            roles = ["voice", "bridge", "broker", "registry"]
            address = "203.0.113.7:7400"
            bind = "0.0.0.0"
            host_names = ["relay.example.com"]
            cell = "west"
            lane = "a"
            seats = 500
            frames_per_datagram = 2

            [[node]]
            name = "two"
            roles = ["bridge", "broker", "directory"]
            address = "[2001:db8::7]:7400"
            cell = "west"
            lane = "b"
            """;

    @Test
    void advertisesTheAddressAsGivenApartFromTheOneThatItBinds() {
        ClusterFile file = ClusterFile.parse(FILE);

        assertThat(file.node("one").node().addressOf(Role.BROKER)).hasToString("203.0.113.7:7402");
        assertThat(file.node("one").bindOf(Role.BROKER)).hasToString("0.0.0.0:7402");
        assertThat(file.node("one").url(NodeConfig.Service.API)).isEqualTo("https://relay.example.com:7402");
        assertThat(file.node("two").bind()).isEqualTo(InetAddress.ofLiteral("2001:db8::7"));
    }

    @Test
    void passesOverUnknownKeysOnlyInAFileForALaterBuild() {
        String later =
                "later = 1\n" + FILE.replace("seats = 500", "seats = 500\nnewer = true") + "[messages]\nrate = 5\n";
        int own = Levels.OWN.highest();

        assertThat(ClusterFile.parse("format = " + (own + 1) + "\n" + later)).isEqualTo(ClusterFile.parse(FILE));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterFile.parse("format = " + own + "\n" + later))
                .withMessageContaining("unknown key later");
    }

    @Test
    void readsBackWhatItWrites() {
        ClusterFile file = ClusterFile.parse(FILE);

        assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
    }

    @Test
    void aBudgetOfPacketsIsWrittenBackAndMustBeEnoughForTheSeats() {
        String toml = FILE.replace("seats = 500", "seats = 500\npackets_per_second = 4667");
        ClusterFile file = ClusterFile.parse(toml);

        assertThat(file.node("one").tuning().packetsPerSecond()).isEqualTo(4667);
        assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterFile.parse(toml.replace("4667", "4666")))
                .withMessageContaining("packets_per_second is too low for 500 seats, which need 4667");
    }

    @Test
    void aPublicUrlTakesThePlaceOfTheEdgesOwnAndIsWrittenBack() {
        ClusterFile file = ClusterFile.parse(FILE.replace("seats = 500", "public_url = \"https://example.com/live/\""));

        assertThat(file.node("one").url(NodeConfig.Service.EDGE)).isEqualTo("https://example.com/live");
        assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
    }

    @Test
    void aNodeWithAnAddressInEachFamilyBindsBothAndIsWrittenBack() {
        ClusterFile file =
                ClusterFile.parse(FILE.replace("bind = \"0.0.0.0\"", "other_addresses = ['[2001:db8::1]:7400']"));

        assertThat(file.node("one").bind()).isEqualTo(InetAddress.ofLiteral("::"));
        assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ['203.0.113.8:7400']                         | ::      | in the other IP family
            ['[::ffff:203.0.113.8]:7400']                | ::      | other_addresses
            ['[2001:db8::1]:7500']                       | ::      | with the same port
            ['[2001:db8::1]:7400', '[2001:db8::2]:7400'] | ::      | takes one address
            ['2001:db8::1']                              | ::      | other_addresses must be IP:PORT, [IPV6]:PORT or NAME:PORT
            ['[::]:7400']                                | ::      | other_addresses
            ['relay_example:7400']                       | ::      | needs an IP address or a DNS name
            '[2001:db8::1]:7400'                         | ::      | other_addresses must be a list
            ['[2001:db8::1]:7400']                       | 0.0.0.0 | bind must be "::"
            ['[2001:db8::7]:7400']                       | ::      | overlap
            """)
    void namesTheMistakeInOtherAddresses(String addresses, String bind, String message) {
        String keys = "bind = '" + bind + "'\nother_addresses = " + addresses;

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterFile.parse(FILE.replace("bind = \"0.0.0.0\"", keys)))
                .withMessageContaining(message);
    }

    @Test
    void peersUseAPrivateAddressAndClientsDoNot() {
        ClusterFile file = ClusterFile.parse(FILE.replace("bind = \"0.0.0.0\"", "private_address = '10.0.0.7'"));
        NodeConfig one = file.node("one");

        assertThat(one.node().peerAddressOf(Role.BROKER)).hasToString("10.0.0.7:7402");
        assertThat(one.node().addressFor(Address.ipv4(1, 1), Role.BROKER)).hasToString("203.0.113.7:7402");
        assertThat(one.bindOf(Role.BROKER)).hasToString("0.0.0.0:7402");
        assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
        Node joined = one.node().withEdgeUrl("https://example.com");
        assertThat(Entry.read(new Reader(joined.toBytes()))).isEqualTo(joined);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            10.0.0.7:7400 | 0.0.0.0     | takes no port
            fd00::7       | ::          | in the same IP family
            0.0.0.0       | 0.0.0.0     | must be one host's address
            10.0.7        | 0.0.0.0     | needs an IP address or a DNS name
            10.0.0.7      | 203.0.113.7 | bind must be the private_address
            """)
    void namesTheMistakeInAPrivateAddress(String address, String bind, String message) {
        String keys = "bind = '" + bind + "'\nprivate_address = '" + address + "'";

        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterFile.parse(FILE.replace("bind = \"0.0.0.0\"", keys)))
                .withMessageContaining(message);
    }

    @Test
    void readsAFileThatWindowsSaved() {
        assertThat(ClusterFile.parse("\uFEFF" + FILE.replace("\n", "\r\n"))).isEqualTo(ClusterFile.parse(FILE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            seats = 500        | seat = 500          | unknown key node["one"].seat
            [[node]]           | [[nodes]]           | unknown key nodes
            seats = 500        | seats = "500"       | seats must be a whole number
            seats = 500        | seats = 1.5         | seats must be a whole number
            seats = 500        | public_url = "example.com/live" | public_url must be a URL
            seats = 500        | seats = 5 000       | line 9
            "voice",           | "vocie",            | node["one"].roles must be one of voice, bridge, broker, registry, directory, recorder, not "vocie"
            203.0.113.7:7400   | 203.0.113.7         | address must be IP:PORT
            203.0.113.7:7400   | 203.0.113.7:65535   | address must be IP:PORT
            203.0.113.7:7400   | relay_example:7400  | needs an IP address or a DNS name
            203.0.113.7:7400   | 203.0.113.010:7400  | needs an IP address
            203.0.113.7:7400   | 0.0.0.0:7400        | bind can
            [2001:db8::7]:7400 | 203.0.113.7:7407    | overlap
            name = "two"       | name = "one"        | two nodes are named "one"
            name = "two"       | name = "../two"     | name must be
            lane = "b"         | lane = "a"          | lane B has no broker
            lane = "b"         | seats = 5           | seats is only for
            , "directory"      | ` `                 | cell "west" has no directory
            """)
    void namesTheMistake(String right, String wrong, String message) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClusterFile.parse(FILE.replace(right, wrong)))
                .withMessageContaining(message);
    }

    @Test
    void aDamagedFileIsRefusedWithACauseOrStillReadsBack() {
        SplittableRandom random = new SplittableRandom(1);
        String noise = "[]{}\"'=.,:#\n\\ -+09ae\u00e9";
        for (int i = 0; i < 3000; i++) {
            StringBuilder text = new StringBuilder(FILE);
            int at = random.nextInt(text.length());
            text.replace(at, at + random.nextInt(4), String.valueOf(noise.charAt(random.nextInt(noise.length()))));
            ClusterFile file;
            try {
                file = ClusterFile.parse(text.toString());
            } catch (IllegalArgumentException e) {
                assertThat(e.getMessage()).as(text.toString()).matches("(?s).*(node|line|key|cell|lane|TOML).*");
                continue;
            }
            assertThat(ClusterFile.parse(file.toToml())).isEqualTo(file);
        }
    }

    @Test
    void theDefaultBudgetAsksARegistryForAHeapOf512Mib() {
        Node registry = new Layout(7400, 0)
                .add("r", InetAddress.getLoopbackAddress(), "", Lane.A, false, List.of(Role.REGISTRY))
                .nodes()
                .getFirst();
        ClusterFile file = ClusterFile.parse(FILE);
        ClusterFile smaller = ClusterFile.parse("catalog_mib = 8\n" + FILE);

        file.requireRoomForCatalog(registry, 512 << 20);
        smaller.requireRoomForCatalog(registry, 511 << 20);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> file.requireRoomForCatalog(registry, 511 << 20))
                .withMessageContaining("needs 512");
        assertThat(ClusterFile.parse(smaller.toToml())).isEqualTo(smaller);
    }
}
