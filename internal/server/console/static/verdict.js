// Only what the ledger has logged under a job's ID says how the job stands. Any other
// reply, a refusal too, is about one request, and another copy may still be on its way.

import { call, currentToken, jobPath, notANode, replySeconds, sleep } from "./api.js";
import { remember, unwanted } from "./work.js";

export const retryMillis = 1000;

export const isDenial = (error) => error.reason?.code === "access_denied";

// whyUnreadable returns what to say if no later request about a job could fare better than one that failed.
export function whyUnreadable({ reason }) {
  if (reason?.code === "bad_id") return "You have no job with this ID.";
  if (reason?.code === "wrong_role") return "You are no longer an analyst, so you can't read your jobs. Those that were still waiting are cancelled, and pay nothing.";
}

// askLedger returns the job as it is logged, or throws: the outcome is then unknown.
// An answered job is withheld if its analyst may no longer read it. A PUT can be denied with no job behind it.
export async function askLedger(method, id, { body, maxCost, mark, signal, wait = 0 } = {}) {
  try {
    const job = await call(method, `${jobPath(id)}?${new URLSearchParams({ wait, ...(mark && { mark }), ...(body && maxCost && { max_cost: maxCost }) })}`, { body, signal, seconds: wait + replySeconds });
    if (job.id === id && job.state) return job;
  } catch (error) {
    if (error.id === id && error.status === 422) return { id, state: "refused", reason: error.reason };
    if (method !== "PUT" && isDenial(error)) return { id, state: "answered", withheld: true, reason: error.reason };
    throw error;
  }
  throw notANode();
}

// underWay has the token with which this page last set about cancelling each job.
const underWay = new Map();

export function resumeCancelling() {
  for (const id of unwanted().filter((id) => underWay.get(id) !== currentToken())) cancelJob(id, () => {});
}

// cancelJob returns the job once it has ended. It tells report of each failure, and goes on
// trying on other pages too, and after a reload, for as long as the user is signed in. It takes an ID or what ownCopiesOf
// gives, and in that case may return a waiting job that was sent from elsewhere.
export async function cancelJob(name, report) {
  const [token, [id, mark]] = [currentToken(), name.split("!")];
  remember({ unwanted: [...new Set([...unwanted(), name])] });
  underWay.set(name, token);
  while (currentToken() === token) {
    try {
      const job = await askLedger("DELETE", id, { mark });
      if (currentToken() === token) remember({ unwanted: unwanted().filter((other) => other !== name) });
      return job;
    } catch (error) {
      if (whyUnreadable(error)) {
        if (currentToken() === token) remember({ unwanted: unwanted().filter((other) => other !== name) });
        return void report(whyUnreadable(error));
      }
      report(`Job ${id} is not yet known to be cancelled, and may still be charged. This tab keeps trying to cancel it. ${error.message}`);
      await sleep(retryMillis);
    }
  }
}
