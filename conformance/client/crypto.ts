/** The primitives of docs/protocol.md. */
import * as crypto from "node:crypto";
import { EMPTY, Malformed, type Reader, Writer } from "./wire.js";

const TAG_BYTES = 16;

const label = (purpose: string, message: Buffer) => new Writer().text(`stagecast ${purpose}`).raw(message).done();
const hmac = (key: Buffer, ...parts: Buffer[]) =>
  crypto.createHmac("sha256", key).update(Buffer.concat(parts)).digest();
const nonce = (counter: bigint) => new Writer().raw(Buffer.alloc(4)).u64(counter).done();
const publicKey = (crv: string, raw: Buffer) =>
  crypto.createPublicKey({ format: "jwk", key: { kty: "OKP", crv, x: raw.toString("base64url") } });

export const randomU64 = (): bigint => crypto.randomBytes(8).readBigUInt64BE();

export const derive = (key: Buffer, purpose: string, message: Buffer): Buffer => hmac(key, label(purpose, message));

export function verify(key: Buffer, purpose: string, message: Buffer, signature: Buffer): void {
  if (!crypto.verify(null, label(purpose, message), publicKey("Ed25519", key), signature)) {
    throw new Malformed(`a bad signature on the ${purpose}`);
  }
}

/** `head`, followed by the sealed message. */
export function seal(key: Buffer, counter: bigint, head: Buffer, message: Buffer): Buffer {
  const cipher = crypto.createCipheriv("chacha20-poly1305", key, nonce(counter), { authTagLength: TAG_BYTES });
  cipher.setAAD(head, { plaintextLength: message.length });
  return Buffer.concat([head, cipher.update(message), cipher.final(), cipher.getAuthTag()]);
}

/** Opens the rest of a datagram, whose head has been read. */
export function open(key: Buffer, counter: bigint, datagram: Reader): Buffer {
  if (datagram.left < TAG_BYTES) throw new Malformed("no tag");
  const head = datagram.buffer.subarray(0, datagram.at);
  const sealed = datagram.raw(datagram.left - TAG_BYTES);
  const cipher = crypto.createDecipheriv("chacha20-poly1305", key, nonce(counter), { authTagLength: TAG_BYTES });
  cipher.setAAD(head, { plaintextLength: sealed.length }).setAuthTag(datagram.raw(TAG_BYTES));
  const message = cipher.update(sealed);
  try {
    cipher.final();
  } catch {
    throw new Malformed("a bad tag");
  }
  return message;
}

export interface Certificate {
  node: string;
  roles: number[];
  cell: string;
  key: Buffer;
}

export function readCertificate(reader: Reader, clusterKey: Buffer): Certificate {
  const start = reader.at;
  const body = { node: reader.text(), roles: reader.list(() => reader.u8()), cell: reader.text(), key: reader.raw(32) };
  verify(clusterKey, "certificate", reader.buffer.subarray(start, reader.at), reader.raw(64));
  return body;
}

/** What a hello shows, and the secret that the server gets from it. A ticket is one too. */
export interface Share {
  share: Buffer;
  secret: Buffer;
}

/** RFC 9180's labelled HKDF for one suite. Every output here is one block long. */
function labelledKdf(suite: Buffer) {
  const prefix = (name: string) => Buffer.concat([Buffer.from("HPKE-v1"), suite, Buffer.from(name)]);
  return {
    extract: (salt: Buffer, name: string, input: Buffer) => hmac(salt, prefix(name), input),
    expand: (key: Buffer, name: string, info: Buffer) => hmac(key, Buffer.of(0, 32), prefix(name), info, Buffer.of(1)),
  };
}

const KEM = labelledKdf(Buffer.from("KEM\x00\x20", "latin1"));
const HPKE = labelledKdf(Buffer.from("HPKE\x00\x20\x00\x01\xff\xff", "latin1"));
const X25519_PKCS8 = Buffer.from("302e020100300506032b656e04220420", "hex");

/** HPKE in base mode, export only. */
export function encapsulate(exchangeKey: Buffer, ephemeralKey: Buffer = crypto.randomBytes(32)): Share {
  const privateKey = crypto.createPrivateKey({
    key: Buffer.concat([X25519_PKCS8, ephemeralKey]),
    format: "der",
    type: "pkcs8",
  });
  const share = crypto.createPublicKey(privateKey).export({ format: "der", type: "spki" }).subarray(-32);
  const agreed = crypto.diffieHellman({ privateKey, publicKey: publicKey("X25519", exchangeKey) });
  const shared = KEM.expand(
    KEM.extract(EMPTY, "eae_prk", agreed),
    "shared_secret",
    Buffer.concat([share, exchangeKey]),
  );
  const context = Buffer.concat([
    Buffer.of(0),
    HPKE.extract(EMPTY, "psk_id_hash", EMPTY),
    HPKE.extract(EMPTY, "info_hash", Buffer.from("stagecast session")),
  ]);
  const exporter = HPKE.expand(HPKE.extract(shared, "secret", EMPTY), "exp", context);
  return { share, secret: HPKE.expand(exporter, "sec", EMPTY) };
}
