import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Random } from "../check/random.js";
import { encapsulate, open } from "../client/crypto.js";
import { readRoute, writeLocate } from "../client/door.js";
import { openAudio, readPong, readReceipt, readWelcome, writeJoin, writePing } from "../client/listen-wire.js";
import { ReplayWindow, readOffer, sessionKeys, writeHello, writeProbe, writeSealed } from "../client/session.js";
import { sipHash } from "../client/siphash.js";
import { readStatus, writeFrames, writeSpeakerHello, writeSpeakerPing } from "../client/speaker.js";
import { EMPTY, Malformed, Reader } from "../client/wire.js";
import { plain } from "./plain.js";

const vectors = JSON.parse(readFileSync(new URL("../../vectors.json", import.meta.url), "utf8"));
const { listener, speaker, handshakes } = vectors;

const bytes = (hex: string) => Buffer.from(hex, "hex");
const u64 = (hex: string) => BigInt(`0x${hex}`);
const same = (actual: unknown, expected: unknown) => assert.deepEqual(plain(actual), expected);
const clusterKey = bytes(vectors.clusterKey);
const audioKeys = { roomKey: bytes(listener.welcome.roomKey), tagKey: bytes(listener.welcome.tagKey) };

function after(count: number, hex: string): Reader {
  const reader = new Reader(bytes(hex));
  reader.raw(count);
  return reader;
}
const datagram = (hex: string) => after(9, hex);
const message = (hex: string) => after(1, hex);

test("doors are asked and understood", () => {
  for (const door of vectors.doors) {
    same(writeLocate(u64(door.nonce), door.question, 0), door.locate);
    same(readRoute(datagram(door.route)), door.meaning);
  }
});

for (const name of ["listener", "standby", "speaker"]) {
  test(`a ${name}'s handshake gives the recorded keys and datagrams`, () => {
    const vector = handshakes[name];
    const id = u64(vector.session);
    same(writeProbe(id, vector.caller), vector.probe);
    const offer = readOffer(datagram(vector.offer), clusterKey);
    same(offer, vector.offerMeaning);
    const share = { share: bytes(vector.share), secret: bytes(vector.secret) };
    same(
      share,
      vector.ephemeralKey
        ? plain(encapsulate(offer.exchangeKey, bytes(vector.ephemeralKey)))
        : listener.welcome.joined.ticket,
    );
    const keys = sessionKeys(id, offer.cookie, share.secret);
    same(keys, vector.keys);
    same(writeHello(id, offer.cookie, vector.caller, share, bytes(vector.body)), vector.hello);
    for (const sent of vector.sent)
      same(writeSealed(id, keys.dialer, u64(sent.counter), bytes(sent.message)), sent.datagram);
    for (const received of vector.received) {
      const reader = datagram(received.datagram);
      same(open(keys.acceptor, reader.u64(), reader), received.message);
    }
  });
}

test("a listener's messages mean what was recorded", () => {
  const { body, sent, received } = handshakes.listener;
  same(writeJoin(listener.token, EMPTY), body);
  same(readWelcome(message(received[0].message)), listener.welcome);
  const receipt = bytes(listener.welcome.joined.receipt);
  same(readReceipt(receipt, listener.participant, clusterKey), listener.receipt);
  same(writePing(listener.pong.askedUs, true, "", ""), sent[0].message);
  same(readPong(message(received[1].message)), listener.pong);
  for (const audio of listener.audio)
    same(openAudio(after(2, audio.datagram), audioKeys, listener.pong.serverUs + 5e6), audio.meaning);
});

test("a speaker's messages mean what was recorded", () => {
  const { body, sent, received } = handshakes.speaker;
  same(writeSpeakerHello(speaker.token, EMPTY, u64(speaker.source), 0), body);
  same(readStatus(message(received[0].message)), speaker.status);
  same(writeSpeakerPing(speaker.status.base, false), sent[1].message);
  same(writeFrames([{ ...speaker.frames[0], payload: bytes(speaker.frames[0].payload) }]), sent[2].message);
});

test("audio with any byte changed is refused", () => {
  const original = listener.audio[1].datagram;
  for (let at = 2; at < original.length / 2; at++) {
    const reader = after(2, original);
    reader.buffer.writeUInt8(reader.buffer.readUInt8(at) ^ 1, at);
    assert.throws(() => openAudio(reader, audioKeys, listener.pong.serverUs + 5e6), Malformed);
  }
});

test("a damaged message parses or is called malformed", () => {
  const random = new Random("damage");
  const parsers: [(reader: Reader) => unknown, () => Reader][] = [
    [readRoute, () => datagram(vectors.doors[0].route)],
    [(reader) => readOffer(reader, clusterKey), () => datagram(handshakes.listener.offer)],
    [readWelcome, () => message(handshakes.listener.received[0].message)],
    [readPong, () => message(handshakes.listener.received[1].message)],
    [readStatus, () => message(handshakes.speaker.received[0].message)],
  ];
  for (let round = 0; round < 3000; round++) {
    const [parse, fresh] = random.pick(parsers);
    const { buffer, at } = fresh();
    buffer.writeUInt8(random.between(0, 255), random.between(at, buffer.length - 1));
    try {
      parse(new Reader(buffer.subarray(at, buffer.length - random.pick([0, random.between(1, 8)]))));
    } catch (error) {
      assert(error instanceof Malformed, String(error));
    }
  }
});

test("SipHash gives its authors' value for the empty message", () => {
  assert.equal(sipHash(bytes("000102030405060708090a0b0c0d0e0f"), EMPTY), 0x726fdb47dd0e0e31n);
});

test("a counter is admitted once, and only within 64 of the highest", () => {
  const window = new ReplayWindow();
  const admitted = [0n, 1n, 1n, 3n, 2n, 2n, 100n, 36n, 37n].filter((counter) => window.admit(counter));
  assert.deepEqual(admitted, [1n, 3n, 2n, 100n, 37n]);
});
