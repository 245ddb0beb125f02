/** The layouts of docs/protocol-listen.md. */
import { createDecipheriv, createHash } from "node:crypto";
import { readCertificate, type Share, verify } from "./crypto.js";
import { readFrames } from "./frame.js";
import { sipHash } from "./siphash.js";
import { Malformed, Reader, Writer } from "./wire.js";

export const Request = { PING: 1, COVER: 3, REST: 4, PROOF: 5, LEAVE: 6, RENEW: 7, SHOW: 8 } as const;
export const Reply = {
  WELCOME: 1,
  PONG: 2,
  ADVICE: 3,
  MOVE: 4,
  CHALLENGE: 5,
  END: 6,
  PENDING: 7,
  RENEWED: 8,
} as const;
const FEED_ALIVE = 1;

const readMark = (reader: Reader) => ({ grant: reader.varint(), sequence: reader.varint() });
export const readStandby = (reader: Reader) => ({
  name: reader.text(),
  address: reader.address(),
  voucher: reader.bytes(),
});
const readNeighbour = (reader: Reader) => (reader.u8() === Reply.ADVICE ? readStandby(reader) : undefined);
const readAdvice = (reader: Reader) => ({ standby: readNeighbour(reader), spare: readNeighbour(reader) });
export type Standby = ReturnType<typeof readStandby>;

export const writeJoin = (token: string, receipt: Buffer): Buffer => new Writer().text(token).bytes(receipt).done();

/** `other` is its standby's name to its server, and its server's to its standby. */
export function writePing(
  askedUs: number,
  wantsSeat: boolean,
  other: string,
  avoid: string,
  strainMs?: number,
): Buffer {
  const ping = new Writer()
    .u8(Request.PING)
    .varint(askedUs * 1000)
    .bool(wantsSeat)
    .u8(0)
    .text(other)
    .text(avoid);
  return (strainMs === undefined ? ping : ping.varint(strainMs)).done();
}

export const writeStandBy = (server: string): Buffer => new Writer().text(server).done();

export const writeCover = (after: { grant: number; sequence: number }): Buffer =>
  new Writer().u8(Request.COVER).varint(after.grant).varint(after.sequence).done();

export const writeShow = (ticket: Share): Buffer => new Writer().u8(Request.SHOW).bytes(ticket.share).done();

export const readCredentials = (reader: Reader) => ({
  receipt: reader.bytes(),
  ticket: { share: reader.bytes(), secret: reader.raw(32) },
});
export type Credentials = ReturnType<typeof readCredentials>;

export function readWelcome(reader: Reader) {
  return {
    helloUs: reader.varint(),
    roomKey: reader.raw(32),
    tagKey: reader.raw(16),
    joined: reader.optional(() => ({ generation: reader.varint(), ...readCredentials(reader) })),
    ...readAdvice(reader),
  };
}
export type Welcome = ReturnType<typeof readWelcome>;

export function readPong(reader: Reader) {
  return {
    askedUs: reader.varint() / 1000,
    serverUs: reader.varint(),
    onPanel: reader.u8() !== 0,
    ...readAdvice(reader),
  };
}

export function readReceipt(bytes: Buffer, participant: string, clusterKey: Buffer) {
  const reader = new Reader(bytes);
  const receipt = {
    roomId: reader.varint(),
    generation: reader.varint(),
    tokenDigest: reader.raw(8),
    renewedS: reader.varint(),
    server: readCertificate(reader, clusterKey),
  };
  const signed = new Writer()
    .varint(receipt.roomId)
    .text(participant.normalize("NFC"))
    .varint(receipt.generation)
    .raw(receipt.tokenDigest)
    .varint(receipt.renewedS)
    .done();
  verify(receipt.server.key, "receipt", signed, reader.raw(64));
  return receipt;
}
export type Receipt = ReturnType<typeof readReceipt>;

/** Opens an `AUDIO` datagram whose first two bytes have been read, when the server's clock reads at most `serverUs`. */
export function openAudio(
  datagram: Reader,
  { roomKey, tagKey }: Pick<Welcome, "roomKey" | "tagKey">,
  serverUs: number,
) {
  const tag = datagram.u64();
  const latestUs = BigInt(serverUs + 1_000_000);
  const stampUs = latestUs - BigInt.asUintN(24, latestUs - BigInt(datagram.raw(3).readUIntBE(0, 3)));
  const stamp = new Writer().u64(BigInt.asUintN(64, stampUs)).done();
  const encrypted = datagram.raw(datagram.left);
  const digest = createHash("sha256").update(stamp).update(encrypted).digest();
  if (sipHash(tagKey, digest) !== tag) throw new Malformed("a bad tag");
  // OpenSSL takes the block counter and the nonce as one value.
  const cipher = createDecipheriv("chacha20", roomKey, Buffer.concat([Buffer.alloc(8), stamp]));
  const body = new Reader(cipher.update(encrypted));
  const head = {
    fed: (body.u8() & FEED_ALIVE) !== 0,
    nextMs: body.varint(),
    holdMs: body.varint(),
    previous: readMark(body),
  };
  return { head, frames: readFrames(body, Number(stampUs), head.previous) };
}
