import { ApiError, type Cluster, call, session } from "./api.js";
import { withoutStaleCanaries } from "./canaries.js";
import { showCluster } from "./cluster.js";
import { diagnose } from "./diagnosis.js";
import { dropQuestions, reviewFailure } from "./dialogs.js";
import { clearMark, markFresh, markStale } from "./freshness.js";
import { find, onSubmit, refreshNow, say } from "./page.js";
import { refreshQuality } from "./quality.js";
import { fetchRecordings, showRecordings } from "./recordings.js";
import { fetchRooms, showRooms } from "./rooms.js";
import { showTroubles } from "./troubles.js";

const REFRESH_MS = 1000;

const login = find<HTMLFormElement>("#login");

/** Set when the operator has changed something, so that an answer to the question before is not shown. */
let outdated = false;
let wake = () => {};

function showLogin(message: string): void {
  session.close();
  clearMark();
  dropQuestions();
  find("main").hidden = find("#log-out").hidden = true;
  login.hidden = false;
  find("#summary").textContent = "";
  say("#refused", message);
}

async function refresh(): Promise<void> {
  try {
    const [told, overview, recordings] = await Promise.all([
      call<Cluster>("GET", "/v1/cluster"),
      fetchRooms(),
      fetchRecordings(),
      diagnose(),
      refreshQuality(),
      reviewFailure(),
    ]);
    if (!session.isOpen()) return;
    const cluster = withoutStaleCanaries(told);
    showTroubles(cluster, overview, recordings);
    showCluster(cluster);
    if (!outdated) showRooms(overview, cluster);
    showRecordings(recordings);
    markFresh(cluster);
    find("main").hidden = find("#log-out").hidden = false;
    login.hidden = true;
  } catch (error) {
    if (error instanceof ApiError && [401, 403].includes(error.status)) showLogin(`Not logged in: ${error.message}`);
    else markStale((error as Error).message);
  }
}

onSubmit(login, (field) => {
  const token = field("token");
  login.reset();
  // The browser would refuse to send it, which looks like a node that does not answer.
  if (!/^[!-~]+$/.test(token))
    return showLogin("Not logged in: a token has no spaces or quotation marks. Paste it bare.");
  session.open(token);
  say("#refused", "");
  refreshNow();
});

find("#log-out").onclick = () => showLogin("");

addEventListener("refresh", () => {
  outdated = true;
  wake();
});

for (;;) {
  outdated = false;
  if (session.isOpen()) await refresh();
  await new Promise<void>((resolve) => {
    wake = resolve;
    setTimeout(resolve, outdated ? 0 : REFRESH_MS);
  });
}
