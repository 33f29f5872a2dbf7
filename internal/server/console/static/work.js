// What the query page remembers. It is in the tab's storage and not in the page's
// memory, so a reload keeps it, and a page that the browser brings back has none of its own.
//
//   owner   the user whom it belongs to, also while their token is refused
//   draft   the form
//   latest  the last job that the form sent, as { id, body, answered }, unless it ended uncharged
//   open    the jobs that the form sent and whose end it has not shown, as { id, body, sql, from, to, state }.
//           state is the last that the cluster gave, if any. A job that was sent at another node has only { id, digest } at first.
//   unwanted  the IDs of the jobs that the user has cancelled, until they are known to have ended

const workKey = "ration-work";

export const recall = () => JSON.parse(sessionStorage.getItem(workKey)) ?? { open: [] };
export const remember = (changes) => sessionStorage.setItem(workKey, JSON.stringify({ ...recall(), ...changes }));
export const forget = () => sessionStorage.removeItem(workKey);

// keepOnlyFor forgets the work of anybody else.
export function keepOnlyFor(owner) {
  if (recall().owner !== owner) forget();
  remember({ owner });
}

export const opened = (job) => remember({ open: [...recall().open.filter(({ id }) => id !== job.id), job] });
export const learned = (id, facts) => remember({ open: recall().open.map((job) => (job.id === id ? { ...job, ...facts } : job)) });
export const unwanted = () => recall().unwanted ?? [];
export const closed = (id) => remember({ open: recall().open.filter((job) => job.id !== id) });
