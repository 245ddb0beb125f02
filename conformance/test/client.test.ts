/** The client, written from the documents, against real nodes. It asserts order and recovery, never a time. */
import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Api } from "../check/api.js";
import { Cluster, until } from "../check/cluster.js";
import { Report } from "../check/report.js";
import { Show } from "../check/show.js";
import { freePorts, NODES } from "./small-cluster.js";

const ROOM = "Finale été/決勝 100%";

test("a listener joins, hears the room, and comes through a hand-off and its server's death", async (t) => {
  const cluster = new Cluster(await mkdtemp(join(tmpdir(), "stagecast-conformance-")), NODES, await freePorts());
  t.after(() => cluster.stop());
  await cluster.create();
  const api = new Api(cluster, await cluster.token("backend", "admin"));
  await api.create(ROOM);
  const show = new Show(cluster, api, ROOM);
  t.after(() => show.close());
  await show.addSpeaker("ana", true);
  await show.addSpeaker("bo", false);
  const hearing = await show.addListener("fan", "resident", "cell-1");
  const fan = show.listeners.get("fan");
  const hearsMoreOf = (speaker: string, grant: number | undefined) => {
    const count = () =>
      show
        .tape(hearing)
        .arrivals()
        .filter((frame) => frame.verdict === "play" && frame.grant === grant).length;
    const before = count();
    return until(`${speaker} to be heard`, () => count() >= before + 25);
  };

  await hearsMoreOf("ana", (await api.grant(ROOM, "ana")).body.floor?.grant);
  await until("the receipt's assignment to be read back", async () => {
    return (await api.find(ROOM, "fan")).body.generation === hearing.joins.at(-1)?.generation;
  });

  const second = (await api.grant(ROOM, "bo")).body.floor?.grant;
  await hearsMoreOf("bo", second);

  await until("a standby", () => fan?.server && fan.standby);
  assert.ok(fan?.standbyTookVoucher);
  const dead = fan?.server ?? "";
  await cluster.kill([dead]);
  await until("another server", () => fan?.server && fan.server !== dead);
  await hearsMoreOf("bo", second);

  show.close();
  assert.ok(hearing.arrivals.length >= 75);
  const untimed = ["order", "bytes", "floor", "speaker fence", "durable"];
  assert.deepEqual(
    new Report(show.record).violations.filter(({ promise }) => untimed.includes(promise)),
    [],
  );
  await cluster.kill(NODES.map(({ name }) => name));
  await rm(cluster.dir, { recursive: true });
});
