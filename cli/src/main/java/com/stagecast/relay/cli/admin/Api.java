package com.stagecast.relay.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.cli.StandardOutput;
import com.stagecast.relay.cli.cluster.DirOption;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.keys.FreshClaims;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How a command reaches the API and prints its answers, as a picocli mixin. */
final class Api {
    private static final String TOKEN_VARIABLE = "STAGECAST_ADMIN_TOKEN";
    private static final Duration TOKEN_LIFE = Duration.ofMinutes(1);

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec = CommandSpec.create();

    @Mixin
    private final DirOption cluster = new DirOption();

    @Option(
            names = "--api",
            split = ",",
            paramLabel = "URL",
            description = "The API's URLs (default: the cluster's). The token is $" + TOKEN_VARIABLE
                    + ", or else is minted with the cluster's secrets.")
    private List<String> urls = new ArrayList<>();

    @Option(names = "--ca", paramLabel = "PEM", description = "The certificate to trust (default: the cluster's).")
    private @Nullable Path authority;

    @Option(names = "--json", description = "Print each answer as one line of JSON.")
    private boolean json;

    private @Nullable ApiClient client;

    /** Makes one call and prints its answer. */
    void run(Request<?> request) throws IOException {
        print(call(request));
    }

    <A> A call(Request<A> request) throws IOException {
        return switch (client().call(request)) {
            case Answer.Ok<A> ok -> ok.value();
            case Answer.Failed<A> failed -> {
                if (json) {
                    print(new ErrorBody(failed.problem(), failed.message()));
                }
                throw failed.problem() == Problem.INVALID
                        ? new IllegalArgumentException(failed.message())
                        : new Failure(explain(failed.message()) + adviceAfter(request, failed.problem()));
            }
        };
    }

    void print(Object answer) {
        print(answer, _ -> {});
    }

    /** @param forPeople changes the answer before it is laid out as tables */
    void print(Object answer, Consumer<JsonNode> forPeople) {
        JsonNode tree = Json.MAPPER.valueToTree(answer);
        if (!json) {
            forPeople.accept(tree);
        }
        printText(json ? tree + "\n" : Tables.of(tree));
    }

    void printText(String text) {
        PrintWriter out = spec.commandLine().getOut();
        out.print(text);
        if (out.checkError()) { // It flushes first.
            throw new Failure(StandardOutput.BROKEN);
        }
    }

    /** Says something to a person, which a script does not get among its data. */
    void note(String message) {
        spec.commandLine().getErr().println(message);
        spec.commandLine().getErr().flush();
    }

    ClusterDir dir() {
        return cluster.dir();
    }

    private ApiClient client() throws IOException {
        if (client == null) {
            List<URI> members = urls.isEmpty()
                    ? dir().apiUrls()
                    : urls.stream().map(Api::url).toList();
            Path trusted = authority == null && Files.exists(dir().authorityFile()) ? dir().authorityFile() : authority;
            client = new ApiClient(members, token(), trusted);
        }
        return client;
    }

    /** An earlier try may have got through, whatever the last one says. */
    static String adviceAfter(Request<?> request, Problem problem) {
        if (problem != Problem.UNAVAILABLE || !(request instanceof Write)) {
            return "";
        }
        return request instanceof Write.FoundCluster
                ? ". Run the command again once the nodes are up, which is always safe"
                : ". It may have been done all the same";
    }

    private static URI url(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(text + " is not a URL such as https://host:7002", e);
        }
    }

    /** An answer carries only the text of the JDK's exception, after the member's URL. */
    private static String explain(String failure) {
        return failure.replaceFirst(
                ": [^:]*PKIX path building failed.*",
                ": its certificate is not trusted. Pass the cluster's ca.pem with --ca");
    }

    private Supplier<String> token() throws IOException {
        String given = System.getenv(TOKEN_VARIABLE);
        if (given != null) {
            if (!given.strip().matches("[!-~]+")) {
                throw new IllegalArgumentException("$" + TOKEN_VARIABLE + " does not hold a token");
            }
            return given::strip;
        }
        if (!dir().secrets().exist()) {
            throw new IllegalArgumentException(
                    "set $" + TOKEN_VARIABLE + ", or name a --dir with the cluster's secrets");
        }
        Minter minter = dir().minter();
        return () -> minter.mint(FreshClaims.of("cli", "", Claims.Access.ADMIN, TOKEN_LIFE));
    }
}
