package com.stagecast.relay.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.server.keys.Authority;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.testing.RealTime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Installs ops/chart into a real API server on loopback, and stands in for the kubelet: it runs the pod's command as a process. */
@RealTime
class ChartTest {
    private static final String TOOLS = Objects.requireNonNullElse(System.getenv("KUBERNETES_BIN"), "");
    private static final String HOST_IP = "127.0.0.1";

    @TempDir
    Path folder;

    private Terminal terminal;

    @BeforeEach
    void open() {
        terminal = new Terminal(folder);
        Assumptions.assumeTrue(!TOOLS.isEmpty() || System.getenv("CI") != null, "needs $KUBERNETES_BIN");
    }

    @AfterEach
    void close() {
        terminal.close();
    }

    @Test
    void aCellsReleaseIsAcceptedAndItsPodJoinsAnswersItsProbesAndLeaves() throws Exception {
        terminal.ok("up", "--recorders", 0, "--cells", 1, "--port", FreePorts.forNodes(5));
        Path token =
                Files.writeString(folder.resolve("join.token"), terminal.ok("keys", "join-token", "--cell", "cell-1"));
        Authority.Pem tls = Authority.generate();
        startApiServer();
        ok("kubectl", "create", "secret", "generic", "cell-1-join", "--from-file=token=" + token);
        ok(
                "kubectl",
                "create",
                "secret",
                "tls",
                "web",
                "--cert=" + Files.writeString(folder.resolve("web.pem"), tls.certificate()),
                "--key=" + Files.writeString(folder.resolve("web.key"), tls.key()));
        String values = "cell=cell-1,image=stagecast,joinTokenSecret=cell-1-join,port=%d,registry={%s}"
                .formatted(FreePorts.forNodes(1), terminal.dir.apiUrls().getFirst());

        assertThat(tool("helm", "install", "cell-1", "../ops/chart", "--set", values + ",replica=2")
                        .err())
                .contains("replica");
        ok("helm", "install", "cell-1", "../ops/chart", "--set", values);
        String tooMany = values + ",autoscaling.enabled=true,autoscaling.minReplicas=41";
        assertThat(tool("helm", "upgrade", "cell-1", "../ops/chart", "--set", tooMany)
                        .err())
                .contains("minReplicas");
        assertThat(get("deployment/cell-1-voice").at("/spec/replicas").asInt()).isEqualTo(3);
        ok(
                "helm",
                "upgrade",
                "cell-1",
                "../ops/chart",
                "--reuse-values",
                "--set",
                "autoscaling.enabled=true,privateNetwork=true,metrics=true,packetsPerSecond=2000000,tlsSecret=web,publicUrl=https://$NODE_NAME.test");

        assertThat(get("deployment/cell-1-voice").at("/spec/replicas").asInt())
                .as("pods once the autoscaler is on")
                .isEqualTo(3);
        ok("kubectl", "scale", "deployment/cell-1-voice", "--replicas=17");
        ok("helm", "upgrade", "cell-1", "../ops/chart", "--reuse-values", "--set", "image=next");
        assertThat(get("deployment/cell-1-voice").at("/spec/replicas").asInt())
                .as("pods after an upgrade")
                .isEqualTo(17);

        JsonNode template = get("deployment/cell-1-voice").at("/spec/template");
        assertThat(get("pdb/cell-1-voice").at("/spec/selector/matchLabels")).isEqualTo(template.at("/metadata/labels"));
        JsonNode container = template.at("/spec/containers/0");
        assertThat(container.toString()).contains("\"--packets-per-second=2000000\"");
        Process pod = terminal.start(commandOf(container, template.at("/spec/volumes")));
        for (String probe : List.of("startupProbe", "livenessProbe", "readinessProbe")) {
            JsonNode request = container.get(probe).get("httpGet");
            Terminal.await(probe, () -> {
                assertThat(pod.isAlive()).as(terminal.logOf(pod)).isTrue();
                return ask(
                                container,
                                request.get("port").asText(),
                                request.get("path").asText())
                        .equals("ok\n");
            });
        }
        assertThat(terminal.logOf(pod)).contains("joined cell-1 as");
        JsonNode metric = get("hpa/cell-1-voice").at("/spec/metrics/0/external/metric");
        Terminal.await(
                "the autoscaler's metric",
                () -> ask(container, "health", "/metrics")
                        .lines()
                        .anyMatch(line -> line.startsWith(metric.get("name").asText() + "{")
                                && line.contains("cell=" + metric.at("/selector/matchLabels/cell"))));
        pod.destroy();
        Terminal.await("it has stopped", () -> !pod.isAlive());
        assertThat(pod.exitValue()).isEqualTo(143);
    }

    /** With each Secret in a folder of the test's, and this build as the image's {@code stagecast}. */
    private ProcessBuilder commandOf(JsonNode container, JsonNode volumes) throws Exception {
        List<String> words = Stream.of("command", "args")
                .flatMap(key -> container.get(key).valueStream())
                .map(JsonNode::asText)
                .collect(Collectors.toCollection(ArrayList::new));
        for (JsonNode mount : container.get("volumeMounts")) {
            String secret = named(volumes, mount.get("name").asText())
                    .at("/secret/secretName")
                    .asText();
            if (!secret.isEmpty()) {
                Path mounted = Files.createDirectory(folder.resolve("secret-" + secret));
                for (Map.Entry<String, JsonNode> file :
                        get("secret/" + secret).get("data").properties()) {
                    Files.write(mounted.resolve(file.getKey()), file.getValue().binaryValue());
                }
                words.replaceAll(word -> word.replace(mount.get("mountPath").asText(), mounted.toString()));
            }
        }
        ProcessBuilder builder = terminal.stagecast().builder();
        Path bin = Files.createDirectory(folder.resolve("bin"));
        Path launcher = Files.writeString(
                bin.resolve("stagecast"), "#!/bin/sh\nexec '" + String.join("' '", builder.command()) + "' \"$@\"\n");
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        builder.environment().put("PATH", bin + ":" + System.getenv("PATH"));
        Map<String, String> fields = Map.of("status.hostIP", HOST_IP, "spec.nodeName", "machine-1");
        container
                .get("env")
                .forEach(each -> builder.environment()
                        .put(
                                each.get("name").asText(),
                                fields.get(
                                        each.at("/valueFrom/fieldRef/fieldPath").asText())));
        return builder.command(words);
    }

    private static String ask(JsonNode container, String portName, String path) {
        int port = named(container.get("ports"), portName).get("containerPort").asInt();
        return LocalCluster.probe(Address.of(new InetSocketAddress(InetAddress.ofLiteral(HOST_IP), port)), path);
    }

    private static JsonNode named(JsonNode list, String name) {
        return list.valueStream()
                .filter(each -> each.get("name").asText().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private void startApiServer() throws Exception {
        int port = FreePorts.forNodes(1);
        String etcd = "http://127.0.0.1:" + (port + 1);
        String peer = "http://127.0.0.1:" + (port + 2);
        Authority.Pem accounts = Authority.generate();
        String password = UUID.randomUUID().toString();
        terminal.start(new ProcessBuilder(
                TOOLS + "/etcd",
                "--data-dir=" + folder.resolve("etcd"),
                "--unsafe-no-fsync",
                "--listen-client-urls=" + etcd,
                "--advertise-client-urls=" + etcd,
                "--listen-peer-urls=" + peer,
                "--initial-advertise-peer-urls=" + peer,
                "--initial-cluster=default=" + peer));
        Process server = terminal.start(new ProcessBuilder(
                TOOLS + "/kube-apiserver",
                "--etcd-servers=" + etcd,
                "--bind-address=127.0.0.1",
                "--advertise-address=127.0.0.1",
                "--secure-port=" + port,
                "--endpoint-reconciler-type=none",
                "--cert-dir=" + folder.resolve("certs"),
                "--token-auth-file="
                        + Files.writeString(folder.resolve("users"), password + ",admin,1,system:masters\n"),
                "--service-account-issuer=https://127.0.0.1",
                "--service-account-key-file="
                        + Files.writeString(folder.resolve("accounts.pem"), accounts.certificate()),
                "--service-account-signing-key-file="
                        + Files.writeString(folder.resolve("accounts.key"), accounts.key())));
        Files.writeString(folder.resolve("kubeconfig"), """
                apiVersion: v1
                kind: Config
                clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: certs/apiserver.crt}}]
                users: [{name: admin, user: {token: %s}}]
                contexts: [{name: test, context: {cluster: test, user: admin, namespace: default}}]
                current-context: test
                """.formatted(port, password));
        Terminal.await("the API server is ready", () -> {
            assertThat(server.isAlive()).as(terminal.logOf(server)).isTrue();
            return tool("kubectl", "get", "--raw=/readyz").status() == 0
                    && tool("kubectl", "get", "namespace/default").status() == 0;
        });
    }

    private JsonNode get(String object) throws Exception {
        return Json.MAPPER.readTree(ok("kubectl", "get", object, "--output=json"));
    }

    private String ok(String name, String... arguments) throws Exception {
        Terminal.Result result = tool(name, arguments);
        assertThat(result.status()).as("%s: %s", name, result).isZero();
        return result.out();
    }

    /** It gets no other environment, so it can reach no cluster but the test's. */
    private Terminal.Result tool(String name, String... arguments) throws Exception {
        Path errors = folder.resolve("errors");
        ProcessBuilder builder = new ProcessBuilder(Stream.concat(Stream.of(TOOLS + "/" + name), Stream.of(arguments))
                        .toList())
                .redirectError(errors.toFile());
        builder.environment().clear();
        builder.environment()
                .putAll(Map.of(
                        "HOME",
                        folder.toString(),
                        "KUBECONFIG",
                        folder.resolve("kubeconfig").toString()));
        Process process = builder.start();
        String out = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Terminal.Result(process.waitFor(), out, Files.readString(errors));
    }
}
