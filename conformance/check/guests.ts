/** Single listeners who try something: docs/protocol-listen.md and api.md. */
import { setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "../client/clock.js";
import { writeJoin } from "../client/listen-wire.js";
import { Network } from "../client/network.js";
import { Role, Session } from "../client/session.js";
import { type Address, EMPTY, Type } from "../client/wire.js";
import { roomPath } from "./api.js";
import { until } from "./cluster.js";
import { type Action, CELLS, type Stage } from "./faults.js";
import type { Access } from "./show.js";

const LEEWAY_S = 60;
const JOIN_MS = 10_000;

export const guestName = ({ show }: Stage): string => `guest-${show.record.listeners.length}`;

export async function guest(stage: Stage, cell: string, access?: Access, name = guestName(stage)) {
  const { show } = stage;
  const hearing = await show.addListener(name, "visitor", cell, access);
  const listener = show.listeners.get(hearing.name);
  if (!listener) throw new Error(`${hearing.name} is gone`);
  await until(
    `${hearing.name} to hear or be refused`,
    () => show.tape(hearing).firstPlayedMs || listener.ended,
    JOIN_MS,
  );
  return { hearing, listener };
}

export async function expectGuest(
  stage: Stage,
  what: string,
  documented: string,
  access?: Access,
  name?: string,
): Promise<void> {
  const { hearing, listener } = await guest(stage, stage.random.pick(CELLS), access, name);
  stage.show.expect(what, listener.ended ?? "hears", documented);
  stage.show.removeListener(hearing, true);
}

export const fallSilent: Action = async (stage) => {
  const { hearing, listener } = await guest(stage, "cell-1");
  await sleep(1000);
  listener.fallSilent();
  hearing.endMs = nowMs();
  await sleep(12_000);
  listener.close(false);
};

/** A network in which hellos wait until they are let through. */
class SlowQueue extends Network {
  isOpen = false;

  override send(to: Address, datagram: Buffer): void {
    if (this.isOpen || datagram[0] !== Type.HELLO) super.send(to, datagram);
  }
}

/** A guest gives up on a join at each server of a cell and joins again. Only then do its first hellos arrive. */
export const abandonJoins: Action = async (stage) => {
  const { cluster, show, room } = stage;
  const name = guestName(stage);
  const token = await cluster.token(name, "listener", room);
  const queue = new SlowQueue();
  const abandoned = cluster.named("voice", "cell-1").map(
    (server) =>
      new Session(queue, {
        address: { host: "127.0.0.1", port: cluster.port(server) },
        clusterKey: cluster.relay.key,
        role: Role.VOICE,
        body: () => writeJoin(token, EMPTY),
        onMessage: () => {},
      }),
  );
  await until("an offer from each server", () => abandoned.every((session) => session.server), JOIN_MS);
  const { hearing, listener } = await guest(stage, "cell-1", { token }, name);
  const joins = hearing.joins.length;
  queue.isOpen = true;
  await until("an answer to each late hello", () => abandoned.every((session) => session.heardMs > 0), JOIN_MS);
  await sleep(2000);
  for (const session of abandoned) session.close();
  queue.close();
  show.expect("a listener after its abandoned joins", listener.ended ?? "seated", "seated");
  show.expect("its further joins", hearing.joins.length - joins, 0);
  const { body } = await stage.api.find(room, name);
  show.expect("its generation in the directory", body.generation, hearing.joins.at(-1)?.generation);
  show.removeListener(hearing, true);
};

export const barBeforehand: Action = async (stage) => {
  const { api, cluster, room } = stage;
  const name = "barred";
  const token = await cluster.token(name, "listener", room);
  await api.must("DELETE", `${roomPath(room)}/participants/${name}`);
  // `iat` counts whole seconds, and the cells hear of a removal after the registry.
  await sleep(2000);
  await expectGuest(stage, "a token from before a removal", "REMOVED", { token }, name);
  const later = await cluster.token(name, "listener", room, LEEWAY_S);
  await expectGuest(stage, "a token dated over a minute after it", "hears", { token: later }, name);
};
