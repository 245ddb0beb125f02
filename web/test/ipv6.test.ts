import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Cluster, eventually } from "./support/cluster.js";
import { HAS_OWN_NETWORK, openIpv6Phone, run, runInOwnNetwork } from "./support/phone.js";
import { Studio } from "./support/studio.js";

const CLUSTER_IP = "2001:db8::1";

if (HAS_OWN_NETWORK) {
  test("a stock player reaches its server and its standby at the IPv6 addresses of the SDP", async (t) => {
    run(`ip addr add ${CLUSTER_IP}/128 dev lo`);
    const cluster = await Cluster.startInBothFamilies(CLUSTER_IP);
    const studio = await Studio.around(cluster);
    t.after(() => studio.close());
    const room = await studio.room();
    const caster = cluster.speak(room, "ana", studio.ana.encodeAsOgg());
    t.after(() => caster.kill("SIGKILL"));
    const page = await openIpv6Phone(t, studio, CLUSTER_IP);
    const fan = {
      url: `https://[${CLUSTER_IP}]:${await cluster.port("cell-1-1")}`,
      token: await cluster.token(room, "fan"),
    };
    await eventually("the caster", () => cluster.metric("core-1", /frames_admitted_total/));

    const begunMs = Date.now();
    await page.evaluate(({ url, token }) => probe.playStock(url, token, true), fan);
    await eventually("a packet", () => page.evaluate(() => probe.packetsMs.length));
    t.diagnostic(`its first packet came within ${Date.now() - begunMs} ms`);
    await studio.hears(page, "ana");

    await cluster.signal("cell-1-1", "SIGKILL");
    await studio.hears(page, "ana");
  });
} else {
  test("a browser that has only IPv6 hears by WebRTC from nodes that talk IPv4", async () => {
    console.log(await runInOwnNetwork(fileURLToPath(import.meta.url)));
  });
}
