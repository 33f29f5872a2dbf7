// Calls to the node that served this page. The token lasts as long as the tab.

const tokenKey = "ration-token";

export const currentToken = () => sessionStorage.getItem(tokenKey);
export const signedIn = () => currentToken() !== null;
export const signIn = (token) => sessionStorage.setItem(tokenKey, token);
export const signOut = () => sessionStorage.removeItem(tokenKey);

// onRefusedToken names the function to call when any request finds the token revoked, expired or unknown.
let refusalWatcher;
export const onRefusedToken = (watcher) => (refusalWatcher = watcher);

// onSilence names the function to tell, after each request, whether the node failed to answer it.
let silenceWatcher;
export const onSilence = (watcher) => (silenceWatcher = watcher);

// inConsoleWords takes out of a node's message what only a program can do. The console has no environment, and chooses jobs' IDs itself.
export const inConsoleWords = (message) => message
  .replace("check RATION_TOKEN", "check that you pasted all of it")
  .replace(" with the same ID and a longer wait", "")
  .replace(" This ID stays refused, so try again under a new one.", "")
  .replace(/ with (the same|a new) ID/g, "");

// Failure is a refusal, or a cluster that is unavailable. Its status is 0 if the node didn't answer.
export class Failure extends Error {
  constructor(status, { id, reason, offer }) {
    super(inConsoleWords(reason.message));
    Object.assign(this, { status, id, reason, offer });
  }

  get retryable() {
    return this.status === 0 || this.status === 429 || this.status >= 500;
  }
}

// A node that is well is never silent for this long, apart from any wait that was asked for.
export const replySeconds = 12;
export const retryPauseMillis = 2000;

// send returns the body, as a Blob, of a success or of a job that is gone.
export async function send(method, path, { body, signal, seconds = replySeconds } = {}) {
  const silence = new AbortController();
  let timer;
  function awaitMore() {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), seconds * 1000);
  }
  awaitMore();
  try {
    const token = currentToken();
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    const either = AbortSignal.any(signal ? [signal, silence.signal] : [silence.signal]);
    const response = await fetch(path, { method, headers, signal: either, body: body && JSON.stringify(body) });
    function transform(chunk, stream) {
      awaitMore();
      stream.enqueue(chunk);
    }
    const raw = await new Response(response.body.pipeThrough(new TransformStream({ start: awaitMore, transform })), response).blob();
    const failure = response.ok || response.status === 410 ? undefined : new Failure(response.status, JSON.parse(await raw.text()));
    silenceWatcher(false);
    if (!failure) return raw;
    if (failure.status === 401 && token === currentToken()) refusalWatcher(failure);
    throw failure;
  } catch (error) {
    signal?.throwIfAborted(); // a body that is dropped halfway fails with another error
    if (error instanceof Failure) throw error;
    if (seconds >= replySeconds) silenceWatcher(true); // a shorter wait says nothing of the node
    throw new Failure(0, { reason: { message: "This node does not answer." } });
  } finally {
    clearTimeout(timer);
  }
}

// call returns a decoded reply, with the bytes that it came as in raw.
export async function call(method, path, options) {
  const raw = await send(method, path, options);
  const reply = await new Response(raw).json().catch(() => undefined);
  options?.signal?.throwIfAborted();
  if (!reply) throw notANode();
  return { ...reply, raw };
}

export const notANode = () => new Failure(0, { reason: { message: "The reply was not a node's." } });

export const get = (path, signal, seconds) => call("GET", path, { signal, seconds });

// listDatasets gives only those with loaded days while the catalog has no majority.
export const listDatasets = (signal) =>
  get("/v1/datasets", signal).catch((error) => (error.reason?.code === "catalog_unavailable" ? get("/v1/datasets?loaded=true", signal) : Promise.reject(error)));

export const jobPath = (id) => `/v1/jobs/${encodeURIComponent(id)}`;

export function newID() {
  const random = Array.from(crypto.getRandomValues(new Uint8Array(10)), (byte) => byte.toString(16).padStart(2, "0"));
  return `${new Date().toISOString().slice(0, 10).replaceAll("-", "")}-${random.join("")}`;
}

// changeViews applies some statements, all or none, to a project's views or else the user's own. It names the version that it saw, so that a copy which arrives late undoes nothing.
export async function changeViews([sql, ...then], project, signal) {
  const { version } = await get("/v1/catalog", signal);
  return call("PUT", `${jobPath(newID())}?seen=${version}`, { body: { sql, then: then.length > 0 ? then : undefined, project: project || undefined }, signal });
}

export async function sleep(millis, signal) {
  await new Promise((resolve) => setTimeout(resolve, millis));
  signal?.throwIfAborted();
}
