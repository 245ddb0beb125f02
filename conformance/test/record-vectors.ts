/** Writes vectors.json from a real cluster: `npm run record`, after any change to the protocol. */
import { randomBytes } from "node:crypto";
import { createSocket } from "node:dgram";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Api } from "../check/api.js";
import { Cluster, until } from "../check/cluster.js";
import { nowUs } from "../client/clock.js";
import { encapsulate, open, randomU64, type Share } from "../client/crypto.js";
import { Purpose, readRoute, writeLocate } from "../client/door.js";
import { JUMPED } from "../client/frame.js";
import {
  openAudio,
  Reply,
  readPong,
  readReceipt,
  readWelcome,
  writeJoin,
  writePing,
  writeStandBy,
} from "../client/listen-wire.js";
import { Caller, readOffer, sessionKeys, writeHello, writeProbe, writeSealed } from "../client/session.js";
import {
  Message,
  readStatus,
  writeClock,
  writeFrames,
  writeSpeakerHello,
  writeSpeakerPing,
} from "../client/speaker.js";
import { type Address, EMPTY, Reader, Type } from "../client/wire.js";
import { plain } from "./plain.js";
import { freePorts, NODES } from "./small-cluster.js";

const ROOM = "été";
const socket = createSocket("udp4");
const inbox: Buffer[] = [];
socket.on("message", (datagram) => inbox.push(datagram));

const send = (to: Address, datagram: Buffer) => socket.send(datagram, to.port, to.host);

function past(count: number, bytes: Buffer): Reader {
  const reader = new Reader(bytes);
  reader.raw(count);
  return reader;
}

function present<T>(value: T | undefined): T {
  if (value === undefined) throw new Error("the cluster's answer lacks something");
  return value;
}

/** Takes the first datagram that is wanted out of the inbox, and calls `prompt` until there is one. */
async function take(wanted: (datagram: Buffer) => boolean, prompt = () => {}): Promise<Buffer> {
  await until("an answer", () => inbox.some(wanted) || prompt(), 20_000);
  return present(inbox.splice(inbox.findIndex(wanted), 1)[0]);
}

const isFor = (type: number, id: bigint, datagram: Buffer) =>
  datagram[0] === type && datagram.readBigUInt64BE(1) === id;

async function ask(door: Address, purpose: number, cell: string) {
  const nonce = randomU64();
  const question = { purpose, room: ROOM, cell };
  const locate = writeLocate(nonce, question, 0);
  const isUseful = (datagram: Buffer) => {
    const route = isFor(Type.ROUTE, nonce, datagram) ? readRoute(past(9, datagram)) : undefined;
    return route?.kind === "brokers" || (route?.kind === "seats" && route.servers.length > 1);
  };
  const route = await take(isUseful, () => send(door, locate));
  return { nonce, question, locate, route, meaning: readRoute(past(9, route)) };
}

/** Shakes hands, and notes in `vector` what is said after that. */
async function dial(to: Address, clusterKey: Buffer, body: Buffer, ticket?: Share) {
  const session = randomU64();
  const caller = ticket ? Caller.TICKET : Caller.TOKEN;
  const probe = writeProbe(session, caller);
  const offer = await take(
    (datagram) => isFor(Type.OFFER, session, datagram),
    () => send(to, probe),
  );
  const offerMeaning = readOffer(past(9, offer), clusterKey);
  const ephemeralKey = ticket ? undefined : randomBytes(32);
  const share = ticket ?? encapsulate(offerMeaning.exchangeKey, ephemeralKey);
  const keys = sessionKeys(session, offerMeaning.cookie, share.secret);
  const hello = writeHello(session, offerMeaning.cookie, caller, share, body);
  const sent: object[] = [];
  const received: object[] = [];
  const opened = (datagram: Buffer) => {
    const reader = past(9, datagram);
    return open(keys.acceptor, reader.u64(), reader);
  };
  send(to, hello);
  return {
    vector: { session, caller, probe, offer, offerMeaning, ephemeralKey, ...share, keys, body, hello, sent, received },
    say(message: Buffer) {
      const counter = BigInt(sent.length + 1);
      const datagram = writeSealed(session, keys.dialer, counter, message);
      sent.push({ counter, message, datagram });
      send(to, datagram);
    },
    async hear(type: number) {
      const datagram = await take((each) => isFor(Type.SEALED, session, each) && opened(each)[0] === type);
      received.push({ datagram, message: opened(datagram) });
      return past(1, opened(datagram));
    },
  };
}

async function record(cluster: Cluster) {
  const api = new Api(cluster, await cluster.token("backend", "admin"));
  await api.create(ROOM);
  await api.grant(ROOM, "ana");
  const { key: clusterKey, doors: addresses } = cluster.relay;
  const door = present(addresses[0]);
  const doors = [await ask(door, Purpose.JOIN, "cell-1"), await ask(door, Purpose.SPEAK, "")];
  const [server, broker] = doors.map(({ meaning }) =>
    meaning.kind === "seats" ? meaning.servers[0] : meaning.kind === "brokers" ? meaning.brokers[0] : undefined,
  );

  const token = await cluster.token("fan", "listener", ROOM);
  const fan = await dial(present(server), clusterKey, writeJoin(token, EMPTY));
  const welcome = readWelcome(await fan.hear(Reply.WELCOME));
  const joined = present(welcome.joined);
  fan.say(writePing(nowUs(), true, "", ""));
  const pong = readPong(await fan.hear(Reply.PONG));
  const behind = writeStandBy(fan.vector.offerMeaning.certificate.node);
  const standby = await dial(present(pong.standby ?? welcome.standby).address, clusterKey, behind, joined.ticket);
  await standby.hear(Reply.WELCOME);
  const hearAudio = async (frames: number) => {
    const read = (each: Buffer) => openAudio(past(2, each), welcome, pong.serverUs + nowUs() - pong.askedUs);
    const datagram = await take((each) => each[0] === Type.AUDIO && read(each).frames.length === frames);
    return { datagram, meaning: read(datagram) };
  };
  const audio = [await hearAudio(0)];

  const source = randomU64();
  const speakerToken = await cluster.token("ana", "speaker", ROOM);
  const ana = await dial(present(broker), clusterKey, writeSpeakerHello(speakerToken, EMPTY, source, 0));
  const status = readStatus(await ana.hear(Message.STATUS));
  ana.say(writeClock(status.asked));
  ana.say(writeSpeakerPing(status.base, false));
  await ana.hear(Message.STATUS);
  const frame = {
    flags: JUMPED,
    grant: status.grant,
    sequence: status.base + 1,
    mediaUs: 0,
    durationUs: 20_000,
    captureUs: nowUs(),
    brokerEpoch: 0,
    payload: Buffer.from("f8fffe", "hex"),
  };
  ana.say(writeFrames([frame]));
  audio.push(await hearAudio(1));

  return {
    about:
      "Written by test/record-vectors.ts from a real cluster, whose keys are gone. Bytes and u64 values are hex. test/vectors.test.ts shows how each is used.",
    clusterKey,
    doors,
    handshakes: { listener: fan.vector, standby: standby.vector, speaker: ana.vector },
    listener: {
      participant: "fan",
      token,
      welcome,
      receipt: readReceipt(joined.receipt, "fan", clusterKey),
      pong,
      audio,
    },
    speaker: { token: speakerToken, source, status, frames: [frame] },
  };
}

const cluster = new Cluster(await mkdtemp(join(tmpdir(), "stagecast-vectors-")), NODES, await freePorts());
try {
  await cluster.create();
  const vectors = JSON.stringify(plain(await record(cluster)), null, 2);
  await writeFile(new URL("../../vectors.json", import.meta.url), `${vectors}\n`);
} finally {
  socket.close();
  await cluster.kill(NODES.map(({ name }) => name));
  await rm(cluster.dir, { recursive: true });
}
