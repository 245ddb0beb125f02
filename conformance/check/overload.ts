/** More listeners than seats, and more audio than a link carries: docs/limits.md and protocol-listen.md. */
import { setTimeout as sleep } from "node:timers/promises";
import { nowMs } from "../client/clock.js";
import { Reply, writeJoin } from "../client/listen-wire.js";
import { Network } from "../client/network.js";
import { Role, Session } from "../client/session.js";
import { EMPTY } from "../client/wire.js";
import { type Action, CELLS, kill, type Plan, type Script, type Stage, seatedThere, voice } from "./faults.js";
import { expectGuest, guestName } from "./guests.js";
import { groupBy, type Hearing, type Knock, stayers } from "./record.js";

/** Few, so that this one process can fill them all and still read every frame in time. */
const SEATS = 12;
const RESIDENTS = 24;
const RUSH = 90;
const FILL_MS = 5000;
/** docs/protocol-listen.md: by then a join without an answer is whole or absent. */
const JOIN_MS = 10_000;
const CAP_MS = 6000;

/** Newcomers who ask a door, and go on asking while they are refused. */
async function withCrowd(stage: Stage, size: number, cells: string[], meanwhile: (crowd: Hearing[]) => Promise<void>) {
  const crowd: Hearing[] = [];
  while (crowd.length < size) {
    crowd.push(await stage.show.addListener(guestName(stage), "visitor", stage.random.pick(cells)));
    await sleep(5);
  }
  await meanwhile(crowd);
  for (const hearing of crowd) stage.show.removeListener(hearing, true);
}

/** A newcomer who was sent to a server just before that filled up. It counts even the audio that a client drops. */
async function knock({ cluster, show, room }: Stage, server: string): Promise<void> {
  const name = `knock-${show.record.knocks.length}`;
  const seen: Knock = { name, atMs: nowMs(), answer: "none", audio: 0 };
  show.record.knocks.push(seen);
  const token = await cluster.token(name, "listener", room);
  const network = new Network();
  const session: Session = new Session(network, {
    address: cluster.address(server),
    clusterKey: cluster.relay.key,
    role: Role.VOICE,
    body: () => writeJoin(token, EMPTY),
    onAudio: () => seen.audio++,
    onMessage: (message) => {
      const type = message.u8();
      if (seen.answer !== "none" || (type !== Reply.WELCOME && type !== Reply.END)) return;
      seen.answer = type === Reply.WELCOME ? "welcome" : message.reason();
      session.settle();
    },
  });
  await sleep(JOIN_MS);
  if (seen.answer === "none" && session.turnMs > 0) seen.answer = "busy";
  session.close();
  network.close();
}

const joinsOfStayers = ({ show }: Stage) => stayers(show.record).flatMap(({ joins }) => joins).length;

const rush: Action = async (stage) => {
  const { cluster, show } = stage;
  const servers = cluster.named("voice");
  const [startMs, joins] = [nowMs(), joinsOfStayers(stage)];
  await withCrowd(stage, RUSH, CELLS, async (crowd) => {
    await sleep(FILL_MS);
    await Promise.all([...servers, ...servers].map((server) => knock(stage, server)));
    const refused = crowd.filter(({ joins }) => joins.length === 0).length;
    show.expect(`some of a rush are refused (${refused} of ${RUSH})`, refused > 0, true);
  });
  const rosters = show.record.rosters.filter((roster) => roster.startMs > startMs);
  for (const server of servers) {
    const loads = rosters.map(({ listed }) => groupBy(listed, (entry) => entry.server).get(server)?.length ?? 0);
    const most = Math.max(...loads);
    // Its cell's canary may have one of the seats.
    show.expect(`a rush fills ${server} and no more (${most} of ${SEATS})`, [SEATS - 1, SEATS].includes(most), true);
  }
  show.expect("seated listeners who had to join again in a rush", joinsOfStayers(stage) - joins, 0);
  await expectGuest(stage, "a newcomer once the rush has left", "hears");
};

const whileFull =
  (action: Action): Action =>
  (stage, nodes) =>
    withCrowd(stage, RUSH, CELLS, async () => {
      await sleep(FILL_MS);
      await action(stage, nodes);
    });

/** The link gets half of what the server was sending. */
const capped =
  (queueMs: number, meanwhile: (stage: Stage) => Promise<unknown>): Action =>
  async (stage, [server = ""]) => {
    const { network, show } = stage;
    const before = await network.bytesSent(server);
    await sleep(1000);
    const kbitPerS = ((await network.bytesSent(server)) - before) / 125;
    await network.cap(server, Math.round(kbitPerS / 2), queueMs);
    await meanwhile(stage);
    show.expect("a cap that held packets back", (await network.uncap(server)) > 0, true);
  };

const newcomers = (stage: Stage) =>
  withCrowd(stage, SEATS, ["cell-1"], async (crowd) => {
    await sleep(CAP_MS);
    const unserved = crowd.filter((hearing) => {
      const heardMs = stage.show.tape(hearing).firstPlayedMs ?? nowMs();
      return heardMs - (hearing.joins[0]?.atMs ?? heardMs) > 1000;
    });
    stage.show.expect(
      "newcomers behind a capped link who were acknowledged and did not hear within 1 s",
      unserved.map(({ name }) => name),
      [],
    );
  });

/** Our own client does not leave a server whose audio is lossy or late, as the SDK does. */
const oursThere = async (stage: Stage, nodes: string[]) =>
  (await seatedThere(stage, nodes)).filter((name) => stage.show.listeners.has(name));

const PLANS: Plan[] = [
  { name: "a rush beyond the seats", target: () => [], action: rush, unheard: true },
  { name: "kill a voice server while all seats are taken", target: voice, action: whileFull(kill) },
  {
    name: "halve a voice server's link, as newcomers arrive",
    target: voice,
    action: capped(50, newcomers),
    exempt: oursThere,
  },
  {
    name: "halve a voice server's link, behind a queue of 1 s",
    target: voice,
    action: capped(1000, () => sleep(CAP_MS)),
    exempt: oursThere,
  },
];

export const OVERLOAD: Script = {
  handoff: "barrier",
  networked: true,
  seats: SEATS,
  residents: RESIDENTS,
  plans: (random) => random.shuffled(PLANS),
};
