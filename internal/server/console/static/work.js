// What the query page remembers. It is in the tab's storage and not in the page's
// memory, so a reload keeps it, and a page that the browser brings back has none of its own.
//
//   owner   the user whom it belongs to, also while their token is refused
//   doubted is set from a sign-in until the node has said whose token it is
//   draft   the form
//   latest  the last job that the form sent, as { id, body, delivered, answered }, unless it ended uncharged
//   spared  the IDs of the earlier jobs that the user chose not to cancel
//   seen    for each series of job IDs, the number of the last whose end needs no showing
//   unwanted  the IDs of the jobs that the user has cancelled, until they are known to have ended.
//           One that had not been seen to arrive has its mark after a !
//   mark    the number that this tab sends with its jobs, until it cancels one that may yet arrive

const workKey = "ration-work";

export const recall = () => JSON.parse(sessionStorage.getItem(workKey)) ?? {};
export const remember = (changes) => sessionStorage.setItem(workKey, JSON.stringify({ ...recall(), ...changes }));
export const forget = () => sessionStorage.removeItem(workKey);

// keepOnlyFor forgets the work of anybody else.
export function keepOnlyFor(owner) {
  if (recall().owner !== owner) forget();
  remember({ owner, doubted: false });
}

export const unwanted = () => recall().unwanted ?? [];

export function currentMark() {
  if (!recall().mark) remember({ mark: crypto.getRandomValues(new Uint32Array(1))[0] % 0xfffffffe + 1 });
  return recall().mark;
}

// ownCopiesOf names the copies of a job that this tab has sent so far, and none that is sent later or from elsewhere.
export function ownCopiesOf(id) {
  const mark = currentMark();
  remember({ mark: undefined });
  return `${id}!${mark}`;
}

export const firstUnseen = (series) => (recall().seen?.[series] ?? 0) + 1;

export function seen(id) {
  const [, series, number] = /^(console-\w+)-(\d+)$/.exec(id) ?? [];
  if (series && Number(number) >= firstUnseen(series)) remember({ seen: { ...recall().seen, [series]: Number(number) } });
}
