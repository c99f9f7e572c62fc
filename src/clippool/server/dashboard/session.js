// The sign-in. It lives in this page's memory, and ends when the reader leaves the page.
//
// Each node is a site of its own to a browser, so a sign-out on one cannot clear what another has stored. A stored
// token would come back with Back, with a copy of the tab or with a reopened tab. So only a reload hands it on.

const HANDED_KEY = "clippool-reload";
const RELOAD_MS = 10_000; // from one page's end to the next one's start

function handedOn() {
  const handed = JSON.parse(sessionStorage.getItem(HANDED_KEY));
  sessionStorage.clear();
  const isReload = performance.getEntriesByType("navigation")[0]?.type === "reload";
  return handed && isReload && Math.abs(Date.now() - handed.at) < RELOAD_MS ? handed.signIn : null;
}

let signIn = handedOn();

export const token = () => signIn?.token;
export const hasToken = () => signIn !== null;
// Differs for each sign-in, and is null between them.
export const signInId = () => signIn?.id ?? null;
export const setToken = (token) => (signIn = { token, id: Math.random() });
export const forgetToken = () => (signIn = null);

// Not every browser says where the tab goes. In one that does, nothing is stored unless it is a reload.
let mayReload = true;
addEventListener("pageswap", ({ activation }) => (mayReload = activation?.navigationType === "reload"));
addEventListener("pagehide", ({ persisted }) => {
  if (signIn && mayReload && !persisted) sessionStorage.setItem(HANDED_KEY, JSON.stringify({ signIn, at: Date.now() }));
});
