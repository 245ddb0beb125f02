package com.stagecast.relay.server.node;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.token.MixerTokens;
import com.stagecast.relay.mixer.Job;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * All that a mixers' process is told, as one line of its input. Each order is whole, so a change of keys needs no message of its
 * own. It holds no secret but the tokens, each of which is for one room.
 */
record MixOrder(
        Site site, List<byte[]> clusterKeys, List<byte[]> revokedKeys, List<String> removedNodes, List<Item> items) {
    /** What stays the same for as long as the node runs. */
    record Site(Address anyPort, boolean putsAudioFirst, Optional<Housemates> housemates) {}

    record Item(Job job, String token) {}

    static MixOrder of(Site site, Keyring keyring, List<Job> jobs) {
        KeySet keys = keyring.current();
        return new MixOrder(
                site,
                keys.trusted().stream().map(Provision::clusterKey).toList(),
                keys.revoked(),
                keyring.denyList().all().stream()
                        .filter(denial -> denial.kind() == Denial.Kind.NODE && denial.inForce())
                        .map(Denial::name)
                        .toList(),
                jobs.stream()
                        .map(job -> new Item(job, MixerTokens.mint(keys.used().coreKey(), job.room())))
                        .toList());
    }

    String toLine() {
        Writer out = new Writer()
                .address(site.anyPort)
                .bool(site.putsAudioFirst)
                .list(
                        site.housemates.stream().toList(),
                        (to, mates) -> to.address(mates.publicIp())
                                .address(mates.own())
                                .list(mates.bound(), Writer::address))
                .list(clusterKeys, Writer::bytes)
                .list(revokedKeys, Writer::bytes)
                .list(removedNodes, Writer::text)
                .list(items, (to, item) -> item.job.write(to).text(item.token));
        return Base64.getEncoder().encodeToString(out.toBytes());
    }

    static MixOrder parse(String line) {
        Reader in = new Reader(Base64.getDecoder().decode(line));
        return new MixOrder(
                new Site(
                        in.address(),
                        in.bool(),
                        in
                                .list(from ->
                                        new Housemates(from.address(), from.address(), from.list(Reader::address)))
                                .stream()
                                .findFirst()),
                in.list(Reader::bytes),
                in.list(Reader::bytes),
                in.list(Reader::text),
                in.list(from -> new Item(Job.read(from), from.text())));
    }
}
