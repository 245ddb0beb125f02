package com.stagecast.relay.server.keys;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.protocol.secure.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replaces the cluster's own token key in a key set that may also hold a backend's or an identity provider's. Those are
 * the operator's to take out, and no set is written that a node would refuse.
 */
public record TokenKeyFiles(Path jwks, Secrets secrets) {
    /** The ids of the keys that went, and of those that stay beside the cluster's own. */
    public record Retirement(List<String> retired, List<String> others) {}

    /** Mints with the cluster's own key, for an audience and an issuer that the set trusts it for.
     *
     * @param inUse asks running nodes for their set
     */
    public Minter minter(Supplier<Optional<String>> inUse) throws IOException {
        Minter own = secrets.minter();
        try {
            return own.claiming(purposes(own, parse(lastGoodSet(inUse))).getFirst());
        } catch (IOException | IllegalArgumentException e) {
            return own; // A host that only runs commands needs no set.
        }
    }

    /** Nodes keep their last good set while the file is unusable, and so do the commands. */
    private String lastGoodSet(Supplier<Optional<String>> inUse) throws IOException {
        Path copy = secrets.folder().resolve("last-good-jwks.json");
        String kept = Files.isReadable(copy) ? Files.readString(copy) : "";
        String good = usableSet().or(inUse).orElse(kept);
        try {
            if (!good.equals(kept)) {
                SafeFiles.writePublic(copy, good);
            }
        } catch (IOException _) {
            // The folder is read-only.
        }
        return good;
    }

    private Optional<String> usableSet() {
        try {
            String set = Files.readString(jwks);
            check(set);
            return Optional.of(set);
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** Makes a new key, which is trusted before it is used, and for all that the old one is. */
    public void rotate() throws IOException {
        Minter next = new Minter(SigningKey.generate(new SecureRandom()));
        List<Map<String, Object>> keys = new ArrayList<>(read());
        for (Map<String, String> purpose : purposes(secrets.minter(), read())) {
            Map<String, Object> key = new LinkedHashMap<>(keyOf(next));
            key.putAll(purpose);
            keys.add(key);
        }
        List<String> replaced = new ArrayList<>(replaced());
        replaced.add(publicPart(keyOf(secrets.minter())));
        try {
            write(keys);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(e.getMessage() + ". 'stagecast keys retire-tokens' makes room", e);
        }
        SafeFiles.writePublic(replacedFile(), String.join("\n", replaced) + "\n");
        SafeFiles.writeSecret(secrets.tokenKeyFile(), next.privateJwk() + "\n");
    }

    /** Stops trusting the keys that {@link #rotate} has replaced. */
    public Retirement retire() throws IOException {
        String own = publicPart(keyOf(secrets.minter()));
        List<String> replaced = replaced();
        List<Map<String, Object>> kept = new ArrayList<>();
        List<String> retired = new ArrayList<>();
        List<String> others = new ArrayList<>();
        for (Map<String, Object> key : read()) {
            String id = String.valueOf(key.getOrDefault("kid", "one with no kid"));
            if (publicPart(key).equals(own)) {
                kept.add(key);
            } else if (replaced.contains(publicPart(key))) {
                retired.add(id);
            } else {
                kept.add(key);
                others.add(id);
            }
        }
        if (replaced.isEmpty() && !others.isEmpty()) {
            throw new IllegalArgumentException("no key in " + jwks + " is known to have been replaced by 'keys"
                    + " rotate-token', so none was retired. Beside the cluster's own it has "
                    + String.join(", ", others)
                    + ": to stop trusting one, take it out of that file");
        }
        write(kept);
        return new Retirement(retired, others);
    }

    /** The thumbprints of every key that {@link #rotate} has ever replaced. */
    public List<String> replacedThumbprints() throws IOException {
        String own = publicPart(keyOf(secrets.minter()));
        return replaced().stream()
                .filter(key -> !key.equals(own))
                .distinct()
                .map(TokenKeyFiles::thumbprint)
                .toList();
    }

    private static String thumbprint(String publicPart) {
        try {
            return new OctetKeyPair.Builder(Curve.Ed25519, new Base64URL(publicPart))
                    .build()
                    .computeThumbprint()
                    .toString();
        } catch (JOSEException e) {
            throw new AssertionError("every Java runtime has SHA-256", e);
        }
    }

    /** Throws {@link IllegalArgumentException} if no node could start with the set. */
    public void check() throws IOException {
        check(Files.readString(jwks));
    }

    private void check(String set) {
        try {
            var _ = new JwksTokens(set);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("nodes would refuse " + jwks + ": " + e.getMessage(), e);
        }
    }

    private void write(List<Map<String, Object>> keys) throws IOException {
        String set = JSONObjectUtils.toJSONString(Map.of("keys", keys));
        check(set);
        SafeFiles.writePublic(jwks, set + "\n");
    }

    /** The {@code aud} and {@code iss} of each listing of a key that nodes would take, the plainest first. One that is not listed has neither. */
    private List<Map<String, String>> purposes(Minter minter, List<Map<String, Object>> keys) {
        String wanted = publicPart(keyOf(minter));
        List<Map<String, String>> purposes = keys.stream()
                .filter(key -> publicPart(key).equals(wanted) && isAcceptable(key))
                .map(key -> Stream.of("aud", "iss")
                        .filter(key::containsKey)
                        .collect(Collectors.toMap(name -> name, name -> String.valueOf(key.get(name)))))
                .distinct()
                .sorted(Comparator.comparingInt(Map::size))
                .toList();
        return purposes.isEmpty() ? List.of(Map.of()) : purposes;
    }

    private boolean isAcceptable(Map<String, Object> key) {
        try {
            check(JSONObjectUtils.toJSONString(Map.of("keys", List.of(key))));
            return true;
        } catch (IllegalArgumentException e) {
            return false;
        }
    }

    private List<Map<String, Object>> read() throws IOException {
        return parse(Files.readString(jwks));
    }

    private Map<String, Object> keyOf(Minter minter) {
        return parse(minter.jwks()).getFirst();
    }

    private List<Map<String, Object>> parse(String set) {
        try {
            return JwksTokens.membersOfKeys(set);
        } catch (ParseException | RuntimeException e) { // such as a set of "null"
            throw new IllegalArgumentException(jwks + " is not a JSON Web Key Set: " + e.getMessage(), e);
        }
    }

    private List<String> replaced() throws IOException {
        return Files.exists(replacedFile()) ? Files.readAllLines(replacedFile()) : List.of();
    }

    /** The public parts of the keys that the cluster has minted with before. */
    private Path replacedFile() {
        return secrets.folder().resolve("token.history");
    }

    private static String publicPart(Map<String, Object> key) {
        return String.valueOf(key.get("x"));
    }
}
